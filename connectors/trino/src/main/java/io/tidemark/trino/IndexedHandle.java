package io.tidemark.trino;

import com.fasterxml.jackson.annotation.JsonCreator;
import io.tidemark.connector.Indexes;
import io.trino.plugin.iceberg.IcebergColumnHandle;
import io.trino.plugin.iceberg.IcebergTableHandle;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.predicate.TupleDomain;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Iceberg takes it for its own handle. What it adds stays on the coordinator, and {@code EXPLAIN} prints its text. */
public final class IndexedHandle extends IcebergTableHandle {
    private final OptimizerHints wishes;

    private final Prospect prospect;
    private volatile @Nullable String outcome;

    IndexedHandle(IcebergTableHandle stock, OptimizerHints wishes, Prospect prospect) {
        this(stock, stock.getUnenforcedPredicate(), wishes, prospect);
    }

    private IndexedHandle(
            IcebergTableHandle stock,
            TupleDomain<IcebergColumnHandle> unenforced,
            OptimizerHints wishes,
            Prospect prospect) {
        super(
                stock.getSchemaName(),
                stock.getTableName(),
                stock.getTableType(),
                stock.getSnapshotId(),
                stock.getTableSchemaJson(),
                stock.getSpecId(),
                stock.getPartitionSpecJsons(),
                stock.getFormatVersion(),
                unenforced,
                stock.getEnforcedPredicate(),
                stock.getLimit(),
                stock.getProjectedColumns(),
                stock.getNameMappingJson(),
                stock.getTableLocation(),
                stock.getStorageProperties(),
                stock.getTablePartitioning(),
                stock.isRecordScannedFiles(),
                stock.getMaxScannedFileSize(),
                stock.getConstraintColumns(),
                stock.getForAnalyze());
        this.wishes = wishes;
        this.prospect = prospect;
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static IndexedHandle onWorker(IcebergTableHandle stock) {
        return new IndexedHandle(stock, OptimizerHints.NONE, new Prospect.None("The coordinator plans"));
    }

    /** Without the conditions on these fields by which Iceberg would skip files and row groups. Trino tests those again. */
    static IcebergTableHandle doubting(IcebergTableHandle table, Set<Integer> fields) {
        return new IndexedHandle(
                table,
                table.getUnenforcedPredicate().filter((column, _) -> !fields.contains(column.getId())),
                OptimizerHints.NONE,
                new Prospect.None("It has a plan"));
    }

    static OptimizerHints wishesOf(ConnectorTableHandle table) {
        return table instanceof IndexedHandle indexed ? indexed.wishes : OptimizerHints.NONE;
    }

    Prospect prospect() {
        return prospect;
    }

    ScanFilter filterWith(TupleDomain<IcebergColumnHandle> dynamic) {
        return new ScanFilter(
                getEnforcedPredicate(),
                TupleDomain.intersect(List.of(getUnenforcedPredicate(), wishes.uuids(), dynamic)),
                wishes.clause(),
                dynamic.isAll() ? wishes.first() : null);
    }

    /** For {@code EXPLAIN ANALYZE}, which prints the handle after the scan. */
    ScanPlan noting(ScanPlan plan) {
        outcome = plan.text();
        return plan;
    }

    static String noIndex(String reason) {
        return "no index (" + reason + ")";
    }

    @Override
    public String toString() {
        return super.toString() + " tidemark: " + Objects.requireNonNullElseGet(outcome, this::forecast);
    }

    private String forecast() {
        return switch (prospect) {
            case Prospect.None none -> noIndex(none.reason());
            case Prospect.Indexed known -> {
                List<String> forFilter = filterWith(TupleDomain.all()).servedBy(known.indexes());
                yield forFilter.isEmpty()
                        ? noIndex(ScanFilter.UNSERVED) + forJoins(known)
                        : "index " + String.join(", ", forFilter);
            }
        };
    }

    /** A connector learns of a dynamic filter only when the scan starts. */
    private String forJoins(Prospect.Indexed known) {
        Set<Integer> read = getProjectedColumns().stream()
                .filter(ScanFilter::canCompare)
                .map(IcebergColumnHandle::getId)
                .collect(Collectors.toSet());
        List<String> names = known.indexes().list().stream()
                .filter(index -> read.contains(index.fields().getFirst().id()))
                .map(Indexes.Index::name)
                .toList();
        return names.isEmpty() ? "" : ", but a join can use " + String.join(", ", names);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof IndexedHandle handle && super.equals(other) && wishes.equals(handle.wishes);
    }

    @Override
    public int hashCode() {
        return Objects.hash(super.hashCode(), wishes);
    }
}
