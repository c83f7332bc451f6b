package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.iceberg.metadata.Json;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.types.Types.NestedField;

/** Iceberg's planner loses the partitions of a dropped column, and with them equality deletes. */
final class DroppedSources {
    private DroppedSources() {}

    /** For planning only: each schema has those columns, under names that no filter uses. */
    static TableMetadata restoredIn(TableMetadata metadata) {
        List<NestedField> dropped = metadata.specs().stream()
                .flatMap(spec -> spec.fields().stream())
                .map(PartitionField::sourceId)
                .distinct()
                .filter(id -> metadata.schema().findField(id) == null)
                .flatMap(id -> metadata.schemas().reversed().stream()
                        .flatMap(schema -> Stream.ofNullable(schema.findType(id)))
                        .limit(1)
                        .map(type -> NestedField.optional(id, "dropped#" + id, type)))
                .toList();
        if (dropped.isEmpty()) {
            return metadata;
        }
        ObjectNode json = (ObjectNode) Json.parse(TableMetadataParser.toJson(metadata));
        ArrayNode schemas = json.putArray("schemas");
        metadata.schemas().forEach(schema -> schemas.add(with(schema, dropped)));
        return TableMetadataParser.fromJson(json);
    }

    private static JsonNode with(Schema schema, List<NestedField> dropped) {
        List<NestedField> columns = Stream.concat(
                        schema.columns().stream(),
                        dropped.stream().filter(column -> schema.findField(column.fieldId()) == null))
                .toList();
        return Json.parse(SchemaParser.toJson(new Schema(schema.schemaId(), columns)));
    }
}
