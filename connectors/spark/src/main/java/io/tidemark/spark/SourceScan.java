package io.tidemark.spark;

import io.tidemark.connector.Filter;
import io.tidemark.connector.Locations;
import io.tidemark.connector.PlanRequest;
import io.tidemark.connector.Source;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation;
import org.jspecify.annotations.Nullable;

/**
 * A scan as its source has planned it.
 *
 * @param <F> the source's own description of a data file
 */
interface SourceScan<F> {
    /** Fetching one row costs the servers about what scanning this much costs a few dozen of Spark's cores. */
    double SCAN_BYTES_PER_ROW = 256 << 10;

    /** A column that the source knows without the data, given a file and ascending positions in it. */
    interface Derived<F> {
        List<@Nullable Object> at(F file, List<Long> positions);

        static <F> Derived<F> constant(Function<F, @Nullable Object> value) {
            return (file, positions) -> Collections.nCopies(positions.size(), value.apply(file));
        }

        static <F> Derived<F> position() {
            return (file, positions) -> new ArrayList<>(positions);
        }
    }

    /** Goes by names, so that the classes of a format that is not installed are never loaded. */
    static Optional<SourceScan<?>> of(LogicalPlan leaf) {
        if (leaf instanceof DataSourceV2ScanRelation relation
                && relation.scan().getClass().getName().startsWith("org.apache.iceberg.")) {
            return Optional.of(new IcebergScan(relation));
        }
        if (leaf instanceof LogicalRelation relation
                && relation.relation() instanceof HadoopFsRelation files
                && files.location().getClass().getName().startsWith("org.apache.spark.sql.delta.")
                && files.fileFormat().getClass().getSimpleName().equals("DeltaParquetFileFormat")) {
            return Optional.of(new DeltaScan(relation, files));
        }
        return Optional.empty();
    }

    LogicalPlan leaf();

    String name();

    /** @throws NoIndex if this is not a plain read of one snapshot */
    Source source();

    /** The table in which it looks for rows, whether or not an index could help. Empty for a stream, metadata, a range of commits, or a procedure's files. */
    Optional<Source> searchedTable();

    /** Whether a change replaces each file that it reads. */
    default boolean isRewritten() {
        return false;
    }

    /** False if it has no file, or if Tidemark's catalog has planned it through an index, and so made copies of rows. */
    default boolean readsStoredFiles() {
        return !files().isEmpty() && files().stream().map(this::location).noneMatch(Locations::isCopy);
    }

    /** False if the source has taken over a condition, which Spark then need not keep in the plan. */
    boolean hasAllRows();

    PlanRequest request(Filter filter);

    /** Empty if Tidemark does not know the column, or might have other values for it. */
    Optional<Column> column(Attribute attribute);

    Optional<Derived<F>> derived(Attribute attribute);

    /** No row of another file may come back: the source may have met a condition by leaving that file out. */
    List<F> files();

    /**
     * Adds to {@link #files} those of these names that only their bounds have left out, since a writer's bounds may be false.
     *
     * @param doubted the ids of the fields whose bounds do not count
     * @return whether there were any
     */
    boolean restore(Set<String> names, IntPredicate doubted);

    /** Whether it would skip files, or parts of them, by the bounds of such a field. */
    boolean goesByBoundsOf(IntPredicate doubted);

    String location(F file);

    /** What {@code input_file_name()} gives. */
    String inputName(F file);

    /** The same scan of only these of its files, which skips no part of one by the bounds of a doubted field. */
    LogicalPlan of(List<F> files, IntPredicate doubted);

    /** Likewise, of only the rows at these positions of each {@link #location}, if the scan can tell them. */
    default Optional<LogicalPlan> at(List<F> files, IntPredicate doubted, Map<String, int[]> positions) {
        return Optional.empty();
    }

    /** The source's transaction, if it is making a change in this thread. */
    default Optional<Object> change() {
        return Optional.empty();
    }

    /** Whether the scan passes over a file that it cannot read. */
    default boolean skipsBadFiles() {
        return false;
    }

    /** For work on each file, where deriving a column may read it. */
    default <T, R> List<R> inParallel(List<T> items, Function<T, R> work) {
        return items.stream().map(work).toList();
    }

    default double bytes() {
        return leaf().stats().sizeInBytes().toDouble();
    }

    /** A side with more rows than this is not small. */
    default int maxKeys() {
        return (int) Math.max(10_000, Math.min(100_000, bytes() / SCAN_BYTES_PER_ROW));
    }
}
