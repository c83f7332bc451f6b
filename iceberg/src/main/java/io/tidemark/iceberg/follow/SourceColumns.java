package io.tidemark.iceberg.follow;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.format.schema.Column;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.iceberg.metadata.Json;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.iceberg.SchemaParser;

/**
 * A source's columns in our terms, without what only concerns writers: which are required, and their defaults for new rows.
 *
 * @param unreadable see {@link io.tidemark.engine.source.SourceHead#unreadable}
 */
record SourceColumns(List<Column> readable, Map<String, String> unreadable) {
    static SourceColumns of(org.apache.iceberg.Schema schema) {
        ObjectNode json = (ObjectNode) Json.parse(SchemaParser.toJson(schema));
        json.remove("identifier-field-ids");
        json.findParents("write-default").forEach(field -> ((ObjectNode) field).remove("write-default"));
        for (String flag : List.of("required", "element-required", "value-required")) {
            json.findParents(flag).forEach(field -> ((ObjectNode) field).put(flag, false));
        }
        Map<String, String> unreadable = new TreeMap<>();
        keepReadable(json, "", unreadable);
        return new SourceColumns(IcebergSchemas.columnsOf(SchemaParser.fromJson(json)), unreadable);
    }

    /** Returns false if that takes all of the struct's fields away. */
    private static boolean keepReadable(ObjectNode struct, String prefix, Map<String, String> unreadable) {
        ArrayNode fields = struct.withArray("fields");
        return fields.isEmpty()
                || !fields.removeIf(field -> {
                            String path = prefix + field.path("name").asText();
                            if (field.hasNonNull("initial-default")) {
                                unreadable.put(path, "a default value for old rows is not supported");
                                return true;
                            }
                            return !convert((ObjectNode) field, "type", path, unreadable);
                        })
                        .isEmpty();
    }

    /** Most types that tables of our own lack are read as what their files store. Returns false for one that cannot be. */
    private static boolean convert(ObjectNode holder, String role, String path, Map<String, String> unreadable) {
        if (holder.get(role) instanceof ObjectNode nested) {
            return nested.has("fields")
                    ? keepReadable(nested, path + ".", unreadable)
                    : Stream.of("element", "key", "value")
                            .filter(nested::has)
                            .allMatch(inner -> convert(nested, inner, path, unreadable));
        }
        String type = holder.path(role).asText();
        if (type.equals("variant")) {
            unreadable.put(path, "the type variant is not supported");
            return false;
        }
        holder.put(
                role,
                type.replaceFirst("^(time|timestamp(tz)?_ns)$", "long")
                        .replaceFirst("^(fixed|geometry|geography).*", "binary")
                        .replace("unknown", "string"));
        return true;
    }
}
