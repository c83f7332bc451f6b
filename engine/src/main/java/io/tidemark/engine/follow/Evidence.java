package io.tidemark.engine.follow;

import io.tidemark.engine.source.Difference;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.schema.Column;
import io.tidemark.store.Slice;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * All that was read of one step from a snapshot to the next. It depends on no table's state, so reads and the follower share it,
 * and nobody may change it.
 *
 * @param footers of the added data files
 * @param keySets of the equality deletes that the step {@linkplain EqualityDeletes#toRecord records}
 * @param positions what each file of position deletes holds, by the name of the data file, whether it is added, removed or standing, unless
 *     it goes with its one data file.
 *     Both go by the whole entry, since two data files may have the very same inline vector.
 */
record Evidence(
        Difference difference,
        Map<SourceFile.Key, ParquetSource> footers,
        Map<SourceFile, KeySet> keySets,
        Map<SourceFile, Map<String, RoaringBitmap>> positions) {
    private static final long BYTES_PER_ENTRY = 1000;

    /** A file's deleted keys, as a tail stores them. */
    @SuppressWarnings("ArrayRecordComponent")
    record KeySet(List<Column> columns, byte[] bytes, int count, boolean digested) {
        /** Joins them into one object, and returns where each lies. */
        static Map<KeySet, KeysRef> pack(List<KeySet> sets, String location, BiConsumer<String, byte[]> store) {
            ByteBuffer all = ByteBuffer.allocate(
                    sets.stream().mapToInt(keys -> keys.bytes.length).reduce(0, Math::addExact));
            Map<KeySet, KeysRef> places = new HashMap<>();
            for (KeySet keys : sets) {
                places.put(
                        keys,
                        new KeysRef(new Slice(location, all.position(), keys.bytes.length), keys.count, keys.digested));
                all.put(keys.bytes);
            }
            store.accept(location, all.array());
            return places;
        }
    }

    Evidence adding(List<SourceFile> files) {
        return new Evidence(difference.adding(files), footers, keySets, positions);
    }

    /** Without those that only get another deletion vector. */
    Stream<ParquetSource> newFiles() {
        return Difference.minus(difference.added(), difference.removed(), SourceFile::location).stream()
                .flatMap(file -> Stream.ofNullable(footers.get(file.key())));
    }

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
