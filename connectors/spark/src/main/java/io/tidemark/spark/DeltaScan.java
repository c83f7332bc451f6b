package io.tidemark.spark;

import io.tidemark.connector.Field;
import io.tidemark.connector.Filter;
import io.tidemark.connector.PlanRequest;
import io.tidemark.connector.Source;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.FileSourceMetadataAttribute;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.delta.DeltaColumnMapping;
import org.apache.spark.sql.delta.DeltaLog$;
import org.apache.spark.sql.delta.NoMapping$;
import org.apache.spark.sql.delta.OptimisticTransaction;
import org.apache.spark.sql.delta.actions.AddFile;
import org.apache.spark.sql.delta.files.TahoeBatchFileIndex;
import org.apache.spark.sql.delta.files.TahoeFileIndex;
import org.apache.spark.sql.delta.stats.PreparedDeltaFileIndex;
import org.apache.spark.sql.delta.util.FileNames;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

/** A query's scan of a Delta table, or one that MERGE, UPDATE or DELETE makes of the files that its transaction has noted as read. */
final class DeltaScan implements SourceScan<AddFile> {
    /** By Delta's snapshot, which its queries share. */
    private static final Map<Object, String> FINGERPRINTS = Collections.synchronizedMap(new WeakHashMap<>());

    private final LogicalRelation leaf;
    private final HadoopFsRelation relation;
    private final DeltaReading reading;
    private final Map<StructField, Boolean> plainPartitions = new HashMap<>();
    private List<AddFile> restored = List.of();

    DeltaScan(LogicalRelation leaf, HadoopFsRelation relation) {
        this.leaf = leaf;
        this.relation = relation;
        reading = new DeltaReading(relation);
    }

    @Override
    public LogicalPlan leaf() {
        return leaf;
    }

    private TahoeFileIndex index() {
        return (TahoeFileIndex) relation.location();
    }

    @Override
    public String name() {
        return leaf.catalogTable().isDefined()
                ? leaf.catalogTable().get().qualifiedName()
                : "delta.`" + relation.location().rootPaths().mkString(",") + "`";
    }

    @Override
    public Source source() {
        if (searchedTable().isEmpty()) {
            throw new NoIndex("this scan does not read the rows of one version");
        }
        if (leaf.conf().caseSensitiveAnalysis() && index().metadata().columnMappingMode() instanceof NoMapping$) {
            throw new NoIndex(
                    "with spark.sql.caseSensitive, Spark may not find a column that Tidemark finds in a file");
        }
        reading.requireKnownSettings();
        return searchedTable().orElseThrow();
    }

    @Override
    public Optional<Source> searchedTable() {
        return !leaf.isStreaming() && (relation.location() instanceof PreparedDeltaFileIndex || isOfTransaction())
                ? Optional.of(table())
                : Optional.empty();
    }

    private Source table() {
        return Source.delta(index().metadata().id(), index().path().toString());
    }

    boolean hasIndexes() {
        try {
            return !Settings.indexesOf(table(), leaf.conf()).list().isEmpty();
        } catch (NoIndex turnedOff) {
            return false;
        }
    }

    boolean isPartition(Attribute attribute) {
        return Arrays.stream(index().partitionSchema().fieldNames()).anyMatch(attribute.name()::equalsIgnoreCase);
    }

    /** Subclasses, and lists outside a transaction, may have files of other versions. */
    @SuppressWarnings("ReferenceEquality")
    private boolean isOfTransaction() {
        Option<OptimisticTransaction> active = OptimisticTransaction.getActive();
        return relation.location().getClass() == TahoeBatchFileIndex.class
                && active.isDefined()
                && active.get().snapshot() == ((TahoeBatchFileIndex) relation.location()).snapshot();
    }

    @Override
    public boolean hasAllRows() {
        return index() instanceof PreparedDeltaFileIndex prepared
                && prepared.preparedScan().allFilters().isEmpty();
    }

    @Override
    public PlanRequest request(Filter filter) {
        return PlanRequest.of(source(), index().version(), fingerprintOfCommit(), filter);
    }

    /** At Tidemark's endpoint, the same path may be a copy with the same id and other commits. */
    private String fingerprintOfCommit() {
        Object snapshot = index() instanceof PreparedDeltaFileIndex prepared
                ? prepared.preparedScan().scannedSnapshot()
                : ((TahoeBatchFileIndex) index()).snapshot();
        String known = FINGERPRINTS.get(snapshot);
        if (known != null) {
            return known;
        }
        Path commit = FileNames.unsafeDeltaFile(index().deltaLog().logPath(), index().version());
        try (CheckedInputStream bytes = new CheckedInputStream(
                commit.getFileSystem(index().deltaLog().newDeltaHadoopConf()).open(commit), new CRC32C())) {
            String fingerprint = bytes.transferTo(OutputStream.nullOutputStream()) + ":"
                    + bytes.getChecksum().getValue();
            FINGERPRINTS.put(snapshot, fingerprint);
            return fingerprint;
        } catch (IOException e) {
            throw new NoIndex("the commit of its version cannot be read: " + e.getMessage());
        }
    }

    private static Optional<StructField> fieldOf(StructType schema, Attribute attribute) {
        return Arrays.stream(schema.fields())
                .filter(field -> field.name().equals(attribute.name()))
                .findAny();
    }

    @Override
    public Optional<Object> change() {
        Option<OptimisticTransaction> active = OptimisticTransaction.getActive();
        return active.isDefined() ? Optional.of(active.get()) : Optional.empty();
    }

    @Override
    public boolean skipsBadFiles() {
        return reading.skipsBadFiles();
    }

    @Override
    public Optional<Column> column(Attribute attribute) {
        return fieldOf(index().metadata().schema(), attribute)
                .filter(field -> fieldOf(index().partitionSchema(), attribute).isEmpty()
                        || plainPartitions.computeIfAbsent(field, this::hasPlainPartitions))
                .map(field -> columnOf(List.of(), field, attribute.dataType()));
    }

    private boolean hasPlainPartitions(StructField field) {
        String name = storedName(field);
        return files().stream()
                .map(file -> file.partitionValues().get(name))
                .distinct()
                .allMatch(text -> text.isDefined() && DeltaReading.agreesOnPartition(field.dataType(), text.get()));
    }

    private String storedName(StructField field) {
        return index().metadata().columnMappingMode() instanceof NoMapping$
                ? field.name()
                : DeltaColumnMapping.getPhysicalName(field);
    }

    private Column columnOf(List<String> parents, StructField field, DataType seen) {
        Column column = columnOf(parents, storedName(field), field.dataType(), seen);
        return reading.agreesOn(field, storedName(field)) ? column : Column.unsupported(column.field(), seen);
    }

    /** @param seen is {@code whole} less the fields that the query does not read, or a struct of what it reads of a variant */
    private Column columnOf(List<String> parents, String name, DataType whole, DataType seen) {
        List<String> path = Stream.concat(parents.stream(), Stream.of(name)).toList();
        Field field = Field.delta(path.toArray(String[]::new));
        if ((seen instanceof StructType && !(whole instanceof StructType)) || !reading.agreesOn(seen)) {
            return Column.unsupported(field, seen);
        }
        List<Column> children = new ArrayList<>();
        if (seen instanceof StructType struct) {
            for (StructField read : struct.fields()) {
                children.add(columnOf(path, ((StructType) whole).apply(read.name()), read.dataType()));
            }
        } else if (seen instanceof ArrayType list) {
            children.add(columnOf(path, "element", ((ArrayType) whole).elementType(), list.elementType()));
        } else if (seen instanceof MapType map) {
            children.add(columnOf(path, "key", ((MapType) whole).keyType(), map.keyType()));
            children.add(columnOf(path, "value", ((MapType) whole).valueType(), map.valueType()));
        }
        return Column.of(field, seen, children);
    }

    @Override
    public Optional<Derived<AddFile>> derived(Attribute attribute) {
        StructType partition = index().partitionSchema();
        if (fieldOf(partition, attribute).isPresent()) {
            int at = partition.fieldIndex(attribute.name());
            return Optional.of(Derived.constant(file ->
                    index().getPartitionValuesRow(file.partitionValues()).get(at, attribute.dataType())));
        }
        return FileSourceMetadataAttribute.isValid(attribute.metadata())
                        && attribute.dataType() instanceof StructType struct
                ? metadata(struct)
                : Optional.empty();
    }

    private Optional<Derived<AddFile>> metadata(StructType struct) {
        List<Derived<AddFile>> fields = Arrays.stream(struct.fieldNames())
                .flatMap(name -> metadata(name).stream())
                .toList();
        if (fields.size() < struct.size()) {
            return Optional.empty();
        }
        return Optional.of((file, positions) -> {
            List<List<@Nullable Object>> columns =
                    fields.stream().map(field -> field.at(file, positions)).toList();
            return IntStream.range(0, positions.size())
                    .<@Nullable Object>mapToObj(row -> new GenericInternalRow(
                            columns.stream().map(column -> column.get(row)).toArray()))
                    .toList();
        });
    }

    private Optional<Derived<AddFile>> metadata(String field) {
        return switch (field) {
            case "row_index" -> Optional.of(Derived.position());
            case "file_path" ->
                Optional.of(Derived.constant(file ->
                        UTF8String.fromString(new Path(location(file)).toUri().toString())));
            default -> Optional.empty();
        };
    }

    @Override
    public List<AddFile> files() {
        List<AddFile> planned = Scala.list(
                index() instanceof PreparedDeltaFileIndex prepared
                        ? prepared.preparedScan().files()
                        : ((TahoeBatchFileIndex) index()).addFiles());
        return restored.isEmpty()
                ? planned
                : Stream.concat(planned.stream(), restored.stream()).toList();
    }

    /** A change has chosen its files before it plans a scan, and takes no others. */
    @Override
    public boolean restore(Set<String> names, IntPredicate doubted) {
        if (!(index() instanceof PreparedDeltaFileIndex prepared) || !goesByBoundsOf(doubted)) {
            return false;
        }
        org.apache.spark.sql.delta.stats.DeltaScan planned = prepared.preparedScan();
        Dataset<AddFile> all = planned.scannedSnapshot().allFiles();
        Set<String> known = files().stream().map(AddFile::path).collect(Collectors.toSet());
        // The log has URIs, in which a plus sign is itself.
        org.apache.spark.sql.Column name = functions.url_decode(functions.replace(
                functions.substring_index(all.col("path"), "/", -1), functions.lit("+"), functions.lit("%2B")));
        restored = DeltaLog$.MODULE$
                .filterFileList(
                        index().partitionSchema(),
                        all.where(name.isInCollection(names)).toDF(),
                        planned.partitionFilters().toSeq(),
                        Scala.seq(List.of()),
                        true)
                .as(all.encoder())
                .collectAsList()
                .stream()
                .filter(file -> !known.contains(file.path()))
                .toList();
        return !restored.isEmpty();
    }

    /** A change's scan does not show its conditions. */
    @Override
    public boolean goesByBoundsOf(IntPredicate doubted) {
        if (!(index() instanceof PreparedDeltaFileIndex prepared)) {
            return true;
        }
        org.apache.spark.sql.delta.stats.DeltaScan planned = prepared.preparedScan();
        return Scala.list(planned.allFilters()
                        .$minus$minus(planned.partitionFilters())
                        .toSeq())
                .stream()
                .flatMap(condition -> Scala.list(condition.references().toSeq()).stream())
                .flatMap(attribute -> column(attribute).stream())
                .anyMatch(column -> isDoubted(column, doubted));
    }

    private static boolean isDoubted(Column column, IntPredicate doubted) {
        return doubted.test(column.field().id())
                || column.children().stream().anyMatch(child -> isDoubted(child, doubted));
    }

    @Override
    public String location(AddFile file) {
        return index().absolutePath(file.path()).toString();
    }

    @Override
    public String inputName(AddFile file) {
        return index().absolutePath(file.path()).toUri().toString();
    }

    @Override
    public LogicalPlan of(List<AddFile> files, IntPredicate doubted) {
        TahoeFileIndex fewer = new TahoeBatchFileIndex(
                index().spark(), "batch", Scala.seq(files), index().deltaLog(), index().path(), index(), false);
        // Parquet's reader can only doubt the bounds of all columns. Its dictionaries still skip row groups.
        Map<String, String> options = new HashMap<>(CollectionConverters.asJava(relation.options()));
        options.put("parquet.filter.stats.enabled", "false");
        options.put("parquet.filter.columnindex.enabled", "false");
        HadoopFsRelation unbounded = relation.copy(
                fewer,
                relation.partitionSchema(),
                relation.dataSchema(),
                relation.bucketSpec(),
                relation.fileFormat(),
                scala.collection.immutable.Map.from(CollectionConverters.asScala(options)),
                relation.sparkSession());
        return leaf.copy(unbounded, leaf.output(), leaf.catalogTable(), leaf.isStreaming(), leaf.stream());
    }
}
