package io.tidemark.iceberg.read;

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
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.types.Types.StructType;
import org.jspecify.annotations.Nullable;

/**
 * The files of a followed table that a client gets under a spec with no fields, so that it reads their own columns. With
 * such a spec in the table, Spark leaves no condition to the partitions.
 *
 * <p>PyIceberg cannot parse null in a partition. Iceberg Java cannot parse NaN or infinity there. It also binds each spec to today's schema, even to read an
 * earlier snapshot. It then tests the filter by today's names and types, and takes a widened, retyped or dropped column's value in
 * today's type, which for a dropped one is null.
 *
 * @param misleading the filter has a name that means something else today
 * @param retyped the ids of the columns that the client may know by another type than today's
 * @param wanted the ids of the columns that the client reads, or by which it deletes rows
 */
record HiddenPartitions(
        Dialect dialect, TableMetadata metadata, boolean misleading, Set<Integer> retyped, Set<Integer> wanted) {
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
        boolean misleading = PlanRequest.namesIn(request.json().path("filter"))
                .anyMatch(name -> theirs.stream()
                        .anyMatch(then -> misleads(metadata, then, name)
                                && (pinned || leavesPartitionsInDoubt(metadata, then, name))));
        Set<Integer> retyped = theirs.stream()
                .filter(_ -> pinned)
                .flatMap(then -> TypeUtil.indexById(then.asStruct()).values().stream())
                .filter(column -> isRetyped(metadata, column))
                .map(NestedField::fieldId)
                .collect(Collectors.toSet());
        Stream<Integer> read = theirs.stream()
                .flatMap(schema -> schema.columns().stream())
                .filter(column -> request.uses(column.name()))
                .flatMap(column -> TypeUtil.indexById(StructType.of(column)).keySet().stream());
        Stream<Integer> deleting = deletes.flatMap(file -> Stream.ofNullable(file.equalityFieldIds()))
                .flatMap(List::stream);
        return new HiddenPartitions(
                dialect,
                metadata,
                misleading,
                retyped,
                Stream.concat(read, deleting).collect(Collectors.toSet()));
    }

    /**
     * Adds that spec to the metadata of a table with partitions. Clients keep what they have loaded, so they must have it
     * before the change that calls for it.
     */
    static void addSpec(ObjectNode json, TableMetadata metadata) {
        if (hasPartitions(metadata) && !metadata.specsById().containsKey(SPEC_ID)) {
            json.withArray("partition-specs")
                    .addObject()
                    .put("spec-id", SPEC_ID)
                    .putArray("fields");
        }
    }

    static int specWithNoFields(TableMetadata metadata) {
        return hasPartitions(metadata) ? SPEC_ID : metadata.defaultSpecId();
    }

    private static boolean hasPartitions(TableMetadata metadata) {
        return metadata.specs().stream().anyMatch(spec -> !spec.fields().isEmpty());
    }

    boolean hasAll() {
        return dialect.mayBeJava() && misleading;
    }

    boolean has(ContentFile<?> file) {
        PartitionSpec spec = metadata.spec(file.specId());
        return IntStream.range(
                        0, Math.min(file.partition().size(), spec.fields().size()))
                .anyMatch(i -> isMisread(spec, i, file.partition().get(i, Object.class)));
    }

    private boolean isMisread(PartitionSpec spec, int place, @Nullable Object value) {
        PartitionField field = spec.fields().get(place);
        if (value == null
                && dialect.mayBePython()
                && dialect != Dialect.PYICEBERG_0_11
                && (field.transform().isIdentity() || !dialect.isPython())) {
            return true;
        }
        if (dialect.isPython()) {
            return false;
        }
        if (field.transform().isIdentity()
                && wanted.contains(field.sourceId())
                && metadata.schema().findField(field.sourceId()) == null) {
            return true;
        }
        return dialect.mayBeJava()
                && (misleading
                        || retyped.contains(field.sourceId())
                        || isNonFinite(value)
                        || PlannedPartition.isOfAnotherType(
                                value, spec.partitionType().fields().get(place)));
    }

    /** Whether the name meant a column or a type then that it does not mean today. */
    private static boolean misleads(TableMetadata metadata, Schema then, String name) {
        NestedField meant = find(then, name);
        NestedField today = find(metadata.schema(), name);
        return meant != null && (today == null || today.fieldId() != meant.fieldId() || isRetyped(metadata, meant));
    }

    /** The plan cannot apply a condition on a name with two meanings, so the client must. */
    private static boolean leavesPartitionsInDoubt(TableMetadata metadata, Schema then, String name) {
        return find(metadata.schema(), name) instanceof NestedField today
                && Stream.concat(Stream.of(today), Stream.ofNullable(find(then, name)))
                        .anyMatch(column -> SourceFilter.mayBeLeftToPartitions(metadata, column));
    }

    /** A replacement keeps a column's id, and may give it any type. */
    static boolean isRetyped(TableMetadata metadata, NestedField then) {
        return metadata.schema().findType(then.fieldId()) instanceof Type today
                && (today.isPrimitiveType()
                        ? !TypeUtil.isPromotionAllowed(then.type(), today.asPrimitiveType())
                        : today.typeId() != then.type().typeId());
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
