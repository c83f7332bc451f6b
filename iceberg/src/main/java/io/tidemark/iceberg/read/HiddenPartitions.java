package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * The files of a followed table that Iceberg Java gets under a spec with no fields. It cannot parse NaN or infinity in a
 * partition. It also tests a plan's filter against each partition by today's names, even when it reads an earlier snapshot.
 * With such a spec in the table, Spark leaves no condition to the partitions.
 */
record HiddenPartitions(boolean nonFinite, boolean all) {
    /** No source gets that far. */
    private static final int SPEC_ID = Integer.MAX_VALUE;

    static HiddenPartitions of(Dialect dialect, TableMetadata metadata, List<Schema> theirs, JsonNode filter) {
        boolean java = dialect == Dialect.JAVA;
        return new HiddenPartitions(
                java,
                java
                        && PlanRequest.namesIn(filter)
                                .anyMatch(name -> theirs.stream().anyMatch(then -> misleads(metadata, then, name))));
    }

    /** Adds that spec to a table's metadata, if a plan may need it. */
    static void addSpec(ObjectNode json, TableMetadata metadata) {
        boolean floating = metadata.specs().stream()
                .flatMap(spec -> spec.partitionType().fields().stream())
                .map(field -> field.type().typeId())
                .anyMatch(type -> type == TypeID.FLOAT || type == TypeID.DOUBLE);
        if (floating
                || metadata.schemas().stream()
                        .anyMatch(then ->
                                then.idToName().values().stream().anyMatch(name -> misleads(metadata, then, name)))) {
            json.withArray("partition-specs")
                    .addObject()
                    .put("spec-id", SPEC_ID)
                    .putArray("fields");
        }
    }

    boolean has(ContentFile<?> file) {
        return IntStream.range(0, file.partition().size())
                .mapToObj(i -> file.partition().get(i, Object.class))
                .anyMatch(value -> all || (nonFinite && isNonFinite(value)));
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
