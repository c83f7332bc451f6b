package io.tidemark.iceberg.read;

import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.iceberg.metadata.IcebergView;
import io.tidemark.iceberg.metadata.MetadataFolder;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.StructLike;
import org.roaringbitmap.RoaringBitmap;

/**
 * Delete files that only PyIceberg's manifests have. It finds the rows to delete, overwrite or upsert from manifests even
 * if it lets the server plan its scans, and opens a file's deletes before the file.
 *
 * @param quirks those of the files that are handed out
 */
record PythonGuards(IcebergView view, MetadataFolder folder, Map<ParquetSource, String> quirks) {
    private static final String LOST_VALUE =
            "pyiceberg-would-take-a-zero-false-or-empty-value-in-a-path-for-null--use-another-client.parquet";

    Optional<DeleteFile> of(SnapshotFiles.Described file) {
        if (losesValue(file)) {
            return Optional.of(view.deleteFile(file.data(), folder.path(LOST_VALUE), 1, 1));
        }
        ParquetSource source = file.source().source();
        if (file.deletes() == null
                && quirks.get(source) instanceof String quirk
                && HiddenNaN.misleadsOnlyFilters(source, quirk)) {
            return Optional.of(againstStatistics(file, folder));
        }
        return Optional.empty();
    }

    /** It uses no statistics of a file that has deletes, and this position is past the last row. */
    static DeleteFile againstStatistics(SnapshotFiles.Described file, MetadataFolder folder) {
        return folder.deletes(
                file.data(),
                file.source().id(),
                RoaringBitmap.bitmapOf(file.source().source().rows()));
    }

    static boolean losesValue(SnapshotFiles.Described file) {
        StructLike partition = file.data().partition();
        return IntStream.range(0, partition.size()).anyMatch(i -> isFalsy(partition.get(i, Object.class)));
    }

    private static boolean isFalsy(Object value) {
        return switch (value) {
            case CharSequence text -> text.isEmpty();
            case ByteBuffer bytes -> !bytes.hasRemaining();
            case Boolean truth -> !truth;
            case BigDecimal decimal -> decimal.signum() == 0;
            case Number number -> number.doubleValue() == 0;
            case null, default -> false;
        };
    }
}
