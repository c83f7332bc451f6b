package io.tidemark.engine.follow;

import io.tidemark.engine.source.Difference;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * All that was read of one step from a snapshot to the next. It depends on no table's state, so reads and the follower share it,
 * and nobody may change it.
 *
 * @param footers of the added data files
 * @param keySets of the added files of equality deletes
 * @param positions what each file of position deletes holds, by the name of the data file, whether it is added, removed or standing
 */
record Evidence(
        Difference difference,
        Map<SourceFile.Key, ParquetSource> footers,
        Map<SourceFile.Key, KeySet> keySets,
        Map<SourceFile.Key, Map<String, RoaringBitmap>> positions) {
    private static final long BYTES_PER_ENTRY = 1000;

    /** A file's deleted keys, as a tail stores them. */
    @SuppressWarnings("ArrayRecordComponent")
    record KeySet(List<Column> columns, byte[] bytes, int count, boolean digested) {}

    long heapBytes() {
        return BYTES_PER_ENTRY * difference.size()
                + keySets.values().stream().mapToLong(keys -> keys.bytes.length).sum()
                + positions.values().stream().mapToLong(Evidence::bytesOf).sum();
    }

    static long bytesOf(Map<String, RoaringBitmap> byName) {
        return byName.entrySet().stream()
                .mapToLong(file -> file.getKey().length() + file.getValue().getLongSizeInBytes())
                .sum();
    }
}
