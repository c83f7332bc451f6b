package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.types.Types.StructType;
import org.jspecify.annotations.Nullable;

/**
 * The files of a followed table that a client gets under a spec with no fields, so that it reads their own columns. With
 * such a spec in the table, Spark leaves no condition to the partitions.
 *
 * <p>Iceberg Java cannot parse NaN or infinity in a partition. It also binds each spec to today's schema, even to read an
 * earlier snapshot. It then tests the filter by today's names, and takes a widened or dropped column's value in today's
 * type, which for a dropped one is null.
 *
 * @param renamed the filter has a name that means something else today
 * @param wanted the ids of the columns that the client reads, or by which it deletes rows
 */
record HiddenPartitions(Dialect dialect, TableMetadata metadata, boolean renamed, Set<Integer> wanted) {
    /** No source gets that far. */
    private static final int SPEC_ID = Integer.MAX_VALUE;

    /**
     * @param theirs each schema that the client may be using
     * @param pinned it named a snapshot. One that did not has specs of the schema that it reads by.
     */
    static HiddenPartitions of(
            Dialect dialect,
            TableMetadata metadata,
            List<Schema> theirs,
            boolean pinned,
            PlanRequest request,
            Stream<DeleteFile> deletes) {
        boolean renamed = pinned
                && PlanRequest.namesIn(request.json().path("filter"))
                        .anyMatch(name -> theirs.stream().anyMatch(then -> misleads(metadata, then, name)));
        Stream<Integer> read = theirs.stream()
                .flatMap(schema -> schema.columns().stream())
                .filter(column -> request.uses(column.name()))
                .flatMap(column -> TypeUtil.indexById(StructType.of(column)).keySet().stream());
        Stream<Integer> deleting = deletes.flatMap(file -> Stream.ofNullable(file.equalityFieldIds()))
                .flatMap(List::stream);
        return new HiddenPartitions(
                dialect, metadata, renamed, Stream.concat(read, deleting).collect(Collectors.toSet()));
    }

    /** Adds that spec to a table's metadata, if a plan may need it. */
    static void addSpec(ObjectNode json, TableMetadata metadata) {
        boolean oddSource = metadata.specs().stream()
                .flatMap(spec -> spec.fields().stream())
                .anyMatch(field -> isOdd(metadata, field.sourceId()));
        if (oddSource
                || metadata.schemas().stream()
                        .anyMatch(then ->
                                then.idToName().values().stream().anyMatch(name -> misleads(metadata, then, name)))) {
            json.withArray("partition-specs")
                    .addObject()
                    .put("spec-id", SPEC_ID)
                    .putArray("fields");
        }
    }

    /** Whether the column is dropped, widened or of floating-point numbers. */
    private static boolean isOdd(TableMetadata metadata, int columnId) {
        Type today = metadata.schema().findType(columnId);
        return today == null
                || today.typeId() == TypeID.FLOAT
                || today.typeId() == TypeID.DOUBLE
                || metadata.schemas().stream()
                        .anyMatch(then ->
                                then.findType(columnId) instanceof Type type && type.typeId() != today.typeId());
    }

    boolean has(ContentFile<?> file) {
        PartitionSpec spec = metadata.spec(file.specId());
        return !dialect.isPython()
                && IntStream.range(
                                0,
                                Math.min(file.partition().size(), spec.fields().size()))
                        .anyMatch(i -> isMisread(spec, i, file.partition().get(i, Object.class)));
    }

    private boolean isMisread(PartitionSpec spec, int place, @Nullable Object value) {
        PartitionField field = spec.fields().get(place);
        if (field.transform().isIdentity()
                && wanted.contains(field.sourceId())
                && metadata.schema().findField(field.sourceId()) == null) {
            return true;
        }
        return dialect == Dialect.JAVA
                && (renamed
                        || isNonFinite(value)
                        || PlannedPartition.isNarrower(
                                value, spec.partitionType().fields().get(place)));
    }

    JsonNode describe(ContentFile<?> file, JsonNode json) {
        if (has(file)) {
            ((ObjectNode) json).put("spec-id", SPEC_ID).putArray("partition");
        }
        return json;
    }

    /** Whether the name meant a column then that it does not mean today, in a table with partitions. */
    private static boolean misleads(TableMetadata metadata, Schema then, String name) {
        NestedField meant = find(then, name);
        NestedField today = find(metadata.schema(), name);
        return meant != null
                && (today == null || today.fieldId() != meant.fieldId())
                && metadata.specs().stream().anyMatch(PartitionSpec::isPartitioned);
    }

    private static @Nullable NestedField find(Schema schema, String name) {
        return schema.findField(name) instanceof NestedField exact
                ? exact
                : schema.idToName().values().stream()
                        .filter(name::equalsIgnoreCase)
                        .findFirst()
                        .map(schema::findField)
                        .orElse(null);
    }

    private static boolean isNonFinite(@Nullable Object value) {
        return (value instanceof Double number && !Double.isFinite(number))
                || (value instanceof Float small && !Float.isFinite(small));
    }
}
