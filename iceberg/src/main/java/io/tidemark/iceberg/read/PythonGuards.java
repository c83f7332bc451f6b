package io.tidemark.iceberg.read;

import io.tidemark.engine.Storage;
import io.tidemark.engine.plan.OddValues;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.iceberg.metadata.IcebergView;
import io.tidemark.iceberg.metadata.MetadataFolder;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.StructLike;
import org.roaringbitmap.RoaringBitmap;

/**
 * Delete files for the manifests of a client that may be PyIceberg. It finds the rows to delete, overwrite or upsert from manifests even
 * if it lets the server plan its scans, and opens a file's deletes before the file.
 * The files that they guard are those with no {@link Substitutes substitute}.
 *
 * @param quirks those of the files that are handed out
 */
record PythonGuards(
        Storage context, Dialect dialect, IcebergView view, MetadataFolder folder, Map<ParquetSource, String> quirks) {
    private static final String LOST_VALUE =
            "pyiceberg-would-take-a-zero-false-or-empty-value-in-a-path-for-null--other-clients-can-set-warehouse-to-plain.parquet";

    Optional<DeleteFile> of(SnapshotFiles.Described file) {
        if (losesValue(dialect, file)) {
            return Optional.of(view.deleteFile(file.data(), folder.path(LOST_VALUE), 1, 1));
        }
        ParquetSource source = file.source().source();
        if (file.deletes() == null
                && ((quirks.get(source) instanceof String quirk && HiddenNaN.misleadsOnlyFilters(source, quirk))
                        || (dialect.mayScanByManifestsInPython() && mayMisleadArrow(source)))) {
            return Optional.of(againstStatistics(file, folder));
        }
        return Optional.empty();
    }

    /** As {@link Dialect#skipsZerosFor} and {@link Dialect#skipsNaNFor} say, for any filter. */
    private boolean mayMisleadArrow(ParquetSource source) {
        return OddValues.floatingColumnsOf(view.schema()).stream()
                .anyMatch(column ->
                        OddValues.isForeign(source) || new OddValues(context).hasGroupOfZeros(source, column));
    }

    /** It uses no statistics of a file that has deletes, and this position is past the last row. */
    static DeleteFile againstStatistics(SnapshotFiles.Described file, MetadataFolder folder) {
        return folder.deletes(
                file.data(),
                file.source().id(),
                RoaringBitmap.bitmapOf(file.source().source().rows()));
    }

    static boolean losesValue(Dialect dialect, SnapshotFiles.Described file) {
        StructLike partition = file.data().partition();
        return !file.source().source().binding().constants().isEmpty()
                && IntStream.range(0, partition.size())
                        .anyMatch(i -> dialect.takesForNull(partition.get(i, Object.class)));
    }
}
