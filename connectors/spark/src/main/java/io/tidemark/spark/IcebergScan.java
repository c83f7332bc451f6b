package io.tidemark.spark;

import io.tidemark.connector.Field;
import io.tidemark.connector.Filter;
import io.tidemark.connector.PlanRequest;
import io.tidemark.connector.Source;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Partitioning;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.common.DynFields;
import org.apache.iceberg.common.DynMethods;
import org.apache.iceberg.spark.SparkUtil;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.PartitionUtil;
import org.apache.iceberg.util.ThreadPools;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.connector.read.Batch;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.Statistics;
import org.apache.spark.sql.connector.read.SupportsReportStatistics;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructType;
import scala.Option;

/** Iceberg's scans are not public, so their snapshot and files are had by reflection. */
final class IcebergScan implements SourceScan<FileScanTask> {
    private static final String PACKAGE = "org.apache.iceberg.spark.source.";
    private static final String SCAN = "SparkScan";
    private static final String PLANNED_SCAN = "SparkPartitioningAwareScan";
    private static final String QUERY_SCAN = "SparkBatchQueryScan";
    private static final String CHANGES_SCAN = "SparkChangelogScan";

    private final DataSourceV2ScanRelation leaf;

    IcebergScan(DataSourceV2ScanRelation leaf) {
        this.leaf = leaf;
    }

    private DynMethods.BoundMethod method(String owner, String name, Class<?>... parameters) {
        return DynMethods.builder(name)
                .loader(leaf.scan().getClass().getClassLoader())
                .hiddenImpl(PACKAGE + owner, parameters)
                .build(leaf.scan());
    }

    private boolean is(String kind) {
        return leaf.scan().getClass().getSimpleName().equals(kind);
    }

    private <T> T field(String name) {
        return DynFields.builder()
                .hiddenImpl(leaf.scan().getClass(), name)
                .<T>build(leaf.scan())
                .get();
    }

    private Table table() {
        return is(CHANGES_SCAN) ? field("table") : method(SCAN, "table").invoke();
    }

    private Schema projection() {
        return method(SCAN, "projection").invoke();
    }

    private Types.NestedField fieldOf(Attribute attribute) {
        return projection().asStruct().field(attribute.name());
    }

    @Override
    public LogicalPlan leaf() {
        return leaf;
    }

    @Override
    public String name() {
        return leaf.relation().table().name();
    }

    @Override
    public Source source() {
        if (isRewritten()) {
            throw new NoIndex(
                    "this scan copies the files that have matches, or all if the statement may change any row");
        }
        return searchedTable()
                .filter(unused -> is(QUERY_SCAN))
                .orElseThrow(() -> new NoIndex("this scan does not read the rows of one snapshot"));
    }

    @Override
    public Optional<Source> searchedTable() {
        boolean searches = is(QUERY_SCAN) || isRewritten() || (is(CHANGES_SCAN) && field("startSnapshotId") == null);
        return searches && table() instanceof BaseTable
                ? Optional.of(Source.iceberg(table().uuid().toString(), table().location()))
                : Optional.empty();
    }

    @Override
    public boolean isRewritten() {
        return is("SparkCopyOnWriteScan");
    }

    @Override
    public boolean readsStoredFiles() {
        return is(CHANGES_SCAN) ? table().currentSnapshot() != null : SourceScan.super.readsStoredFiles();
    }

    @Override
    public boolean hasAllRows() {
        return method(SCAN, "filters").<List<?>>invoke().isEmpty();
    }

    @Override
    public PlanRequest request(Filter filter) {
        Long snapshot = method(QUERY_SCAN, "snapshotId").invoke();
        if (snapshot == null) {
            throw new NoIndex("the table is empty");
        }
        return PlanRequest.of(source(), snapshot, table().snapshot(snapshot).manifestListLocation(), filter)
                .withNameMapping(table().properties().getOrDefault(TableProperties.DEFAULT_NAME_MAPPING, ""));
    }

    @Override
    public Optional<Column> column(Attribute attribute) {
        return Optional.of(fieldOf(attribute))
                .filter(field -> !MetadataColumns.isMetadataColumn(field.fieldId()))
                .map(field -> columnOf(field, attribute.dataType()));
    }

    private static Column columnOf(Types.NestedField field, DataType seen) {
        Field id = Field.iceberg(field.fieldId());
        Type type = field.type();
        if (field.initialDefault() != null) {
            return Column.unsupported(id, seen);
        }
        return switch (type.typeId()) {
            case STRUCT ->
                Column.of(
                        id,
                        seen,
                        Arrays.stream(((StructType) seen).fields())
                                .map(inner -> columnOf(type.asStructType().field(inner.name()), inner.dataType()))
                                .toList());
            case LIST ->
                Column.of(
                        id,
                        seen,
                        List.of(columnOf(type.asListType().fields().get(0), ((ArrayType) seen).elementType())));
            case MAP ->
                Column.of(
                        id,
                        seen,
                        List.of(
                                columnOf(type.asMapType().fields().get(0), ((MapType) seen).keyType()),
                                columnOf(type.asMapType().fields().get(1), ((MapType) seen).valueType())));
            case UUID -> new Column(id, Column.UUID, seen, List.of());
            case BOOLEAN, INTEGER, LONG, FLOAT, DOUBLE, DATE, TIMESTAMP, STRING, FIXED, BINARY, DECIMAL ->
                Column.of(id, seen, List.of());
            default -> Column.unsupported(id, seen);
        };
    }

    @Override
    public Optional<Derived<FileScanTask>> derived(Attribute attribute) {
        Types.NestedField field = fieldOf(attribute);
        int id = field.fieldId();
        if (id == MetadataColumns.ROW_POSITION.fieldId()) {
            return Optional.of(Derived.position());
        }
        if (id == MetadataColumns.FILE_PATH.fieldId()
                || id == MetadataColumns.SPEC_ID.fieldId()
                || id == MetadataColumns.PARTITION_COLUMN_ID) {
            Types.StructType partition = Partitioning.partitionType(table());
            if (id == MetadataColumns.PARTITION_COLUMN_ID
                    && ((StructType) attribute.dataType()).size()
                            != partition.fields().size()) {
                return Optional.empty();
            }
            return Optional.of(
                    Derived.constant(task -> PartitionUtil.constantsMap(task, partition, SparkUtil::internalToSpark)
                            .get(id)));
        }
        if (id == MetadataColumns.ROW_ID.fieldId() || id == MetadataColumns.LAST_UPDATED_SEQUENCE_NUMBER.fieldId()) {
            return Optional.of(new RowLineage(table().io(), field));
        }
        if (id == MetadataColumns.IS_DELETED.fieldId()) {
            throw new NoIndex("the query also reads deleted rows");
        }
        return Optional.empty();
    }

    @Override
    public List<FileScanTask> files() {
        return method(PLANNED_SCAN, "tasks").invoke();
    }

    /** Iceberg's scan keeps them, since a write takes from it the files and the deletion vectors that it replaces. */
    @Override
    public boolean restore(Set<String> names, IntPredicate doubted) {
        // Its catalog has planned the scan, and Tidemark's goes by the same indexes.
        if (table().getClass().getSimpleName().equals("RESTTable")) {
            return false;
        }
        Set<String> planned = files().stream().map(this::location).collect(Collectors.toSet());
        List<FileScanTask> restored = bounds(doubted)
                .filesOf(
                        field("snapshot"),
                        path -> names.contains(FilesByLocation.name(path)) && !planned.contains(path));
        if (!restored.isEmpty()) {
            method(PLANNED_SCAN, "resetTasks", List.class)
                    .invoke(Stream.concat(files().stream(), restored.stream()).toList());
        }
        return !restored.isEmpty();
    }

    @Override
    public boolean goesByBoundsOf(IntPredicate doubted) {
        return !bounds(doubted).changesNothing();
    }

    private DoubtedBounds bounds(IntPredicate doubted) {
        return new DoubtedBounds(
                table(),
                method(SCAN, "schema").invoke(),
                method(SCAN, "filters").invoke(),
                method(SCAN, "caseSensitive").<Boolean>invoke(),
                doubted,
                isRewritten());
    }

    @Override
    public String location(FileScanTask task) {
        return task.file().location();
    }

    @Override
    public String inputName(FileScanTask task) {
        return location(task);
    }

    @Override
    public <T, R> List<R> inParallel(List<T> items, Function<T, R> work) {
        List<CompletableFuture<R>> started = items.stream()
                .map(item -> CompletableFuture.supplyAsync(() -> work.apply(item), ThreadPools.getWorkerPool()))
                .toList();
        return started.stream().map(CompletableFuture::join).toList();
    }

    @Override
    public LogicalPlan of(List<FileScanTask> files, IntPredicate doubted) {
        return relationOf(scanOf(files, doubted));
    }

    /** A change that merges on read asks for each row's file and position. */
    @Override
    public Optional<LogicalPlan> at(List<FileScanTask> files, IntPredicate doubted, Map<String, int[]> positions) {
        List<String> names = List.of(leaf.scan().readSchema().fieldNames());
        int file = names.indexOf(MetadataColumns.FILE_PATH.name());
        int position = names.indexOf(MetadataColumns.ROW_POSITION.name());
        return Stream.of(MetadataColumns.FILE_PATH, MetadataColumns.ROW_POSITION)
                        .allMatch(column -> projection().findField(column.fieldId()) != null)
                ? Optional.of(relationOf(
                        new PickedRows(scanOf(files, doubted), new PickedRows.Addresses(file, position, positions))))
                : Optional.empty();
    }

    private LogicalPlan relationOf(Scan scan) {
        return new DataSourceV2ScanRelation(leaf.relation(), scan, leaf.output(), Option.empty(), Option.empty());
    }

    /** Iceberg's scan gets its files back, since a write or another part of the plan may share it. */
    private FewerFiles scanOf(List<FileScanTask> files, IntPredicate doubted) {
        List<FileScanTask> all = files();
        DynMethods.BoundMethod reset = method(PLANNED_SCAN, "resetTasks", List.class);
        reset.invoke(bounds(doubted).withoutThem(files));
        try {
            return new FewerFiles(leaf.scan());
        } finally {
            reset.invoke(all);
        }
    }

    /** It equals only itself. Iceberg's scans of different files are equal, and Spark would take one's rows for the other's. */
    private static final class FewerFiles implements SupportsReportStatistics, Batch {
        private final Scan scan;
        private final Batch batch;
        private final Statistics statistics;

        FewerFiles(Scan scan) {
            this.scan = scan;
            batch = scan.toBatch();
            statistics = ((SupportsReportStatistics) scan).estimateStatistics();
        }

        @Override
        public StructType readSchema() {
            return scan.readSchema();
        }

        @Override
        public String description() {
            return scan.description();
        }

        @Override
        public Statistics estimateStatistics() {
            return statistics;
        }

        @Override
        public Batch toBatch() {
            return this;
        }

        @Override
        public InputPartition[] planInputPartitions() {
            return batch.planInputPartitions();
        }

        @Override
        public PartitionReaderFactory createReaderFactory() {
            return batch.createReaderFactory();
        }
    }
}
