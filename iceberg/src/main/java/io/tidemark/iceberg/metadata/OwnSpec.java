package io.tidemark.iceberg.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.format.partition.FieldTransform;
import io.tidemark.format.partition.PartitionBy;
import io.tidemark.format.schema.Partition;
import io.tidemark.format.schema.PartitionField;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Transform;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;

/** Converts between a table's {@code partition_by} and Iceberg's partition spec. */
public final class OwnSpec {
    public static final int ID = 1;

    private static final int FIRST_FIELD_ID = 1000;
    private static final Pattern TRANSFORM = Pattern.compile("(?s)(.*?)(?:\\[([0-9]{1,9})])?");

    private OwnSpec() {}

    /** @param requested the schema whose ids the spec has. The fields' names are not kept. */
    public static List<PartitionField> fieldsOf(JsonNode spec, org.apache.iceberg.Schema requested, Schema table) {
        List<PartitionField> fields = new ArrayList<>();
        for (JsonNode field : spec.path("fields")) {
            String text = field.path("transform").asText();
            Matcher transform = TRANSFORM.matcher(text);
            String column = requested.findColumnName(field.path("source-id").asInt());
            if (!transform.matches()
                    || table.columns().stream().noneMatch(flat -> flat.name().equals(column))) {
                throw ErrorCode.INVALID.error(
                        "Cannot partition by '" + field.path("name").asText()
                                + "': it must come from one of the table's columns, and not from a nested field");
            }
            Transform kind = PartitionBy.transformNamed(transform.group(1), text);
            fields.add(new PartitionField(
                    table.column(column).id(),
                    kind,
                    kind.takesNumber() && transform.group(2) != null ? Integer.parseInt(transform.group(2)) : 0));
        }
        return fields;
    }

    static PartitionSpec of(Schema schema, org.apache.iceberg.Schema icebergSchema) {
        ObjectNode json = Json.object().put("spec-id", ID);
        ArrayNode fields = json.putArray("fields");
        for (PartitionField field : schema.partitionFields()) {
            Transform transform = field.transform();
            int id = FIRST_FIELD_ID + fields.size();
            fields.addObject()
                    .put("name", nameOf(field, schema))
                    .put("transform", transform.word() + (transform.takesNumber() ? "[" + field.number() + "]" : ""))
                    .put("source-id", field.column())
                    .put("field-id", id);
        }
        return PartitionSpecParser.fromJson(icebergSchema, json);
    }

    /** The id of the partition field that has a column's own values, in whichever spec has one. */
    static int idOfIdentity(Schema schema, int columnId) {
        int own = schema.partitionFields().indexOf(new PartitionField(columnId, Transform.IDENTITY, 0));
        return FIRST_FIELD_ID
                + (own >= 0
                        ? own
                        : schema.partitionFields().size() + schema.columns().indexOf(schema.column(columnId)));
    }

    static PartitionData valuesOf(Partition partition, Schema schema, PartitionSpec spec) {
        PartitionData data = new PartitionData(spec.partitionType());
        List<FieldTransform> fields = FieldTransform.allOf(schema);
        for (int i = 0; i < fields.size(); i++) {
            if (partition.values().get(i) instanceof String text) {
                data.set(i, IcebergSchemas.toInternal(fields.get(i).valueOf(text)));
            }
        }
        return data;
    }

    /** As Iceberg Java would name it. Only an identity may have a column's name. */
    private static String nameOf(PartitionField field, Schema schema) {
        String column = schema.column(field.column()).name();
        if (field.transform() == Transform.IDENTITY) {
            return column;
        }
        String suffix = field.transform() == Transform.TRUNCATE
                ? "trunc"
                : field.transform().word();
        return Stream.iterate(column + "_" + suffix, taken -> taken + "_")
                .filter(name -> schema.columns().stream()
                        .noneMatch(other -> other.name().equalsIgnoreCase(name)))
                .findFirst()
                .orElseThrow();
    }
}
