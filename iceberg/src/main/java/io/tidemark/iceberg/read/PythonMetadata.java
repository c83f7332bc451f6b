package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.iceberg.metadata.Json;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.TableProperties;

/** What a load tells PyIceberg beside the table's metadata, to make up for what it leaves out of plans. */
public final class PythonMetadata {
    /** No table has these ids. */
    private static final int NO_SCHEMA = -2;

    private static final int NO_COLUMN = Integer.MAX_VALUE - 1000;

    /** In an empty table it has each flat column, so that Polars fails on a file with no such partition. Later it has none. */
    static final int SPEC_AGAINST_EMPTY_HANDLES = 999_999;

    private PythonMetadata() {}

    static ObjectNode addedTo(ObjectNode metadata, Dialect dialect) {
        if (dialect.isPython()) {
            boolean empty = lastWriteIn(metadata) == -1;
            ArrayNode fields = metadata.withArray("partition-specs")
                    .addObject()
                    .put("spec-id", SPEC_AGAINST_EMPTY_HANDLES)
                    .putArray("fields");
            metadata.at("/schemas/0/fields")
                    .valueStream()
                    .filter(column -> empty && column.path("type").isTextual())
                    .map(column -> column.path("id").asInt())
                    .forEach(id -> fields.addObject()
                            .put("source-id", id)
                            .put("field-id", SPEC_AGAINST_EMPTY_HANDLES + id)
                            .put("name", "column-" + id)
                            .put("transform", "identity"));
        }
        return addedToFollowed(metadata, dialect);
    }

    static ObjectNode addedToFollowed(ObjectNode metadata, Dialect dialect) {
        if (dialect.isPython()) {
            addIdentity(metadata);
            addSchemaWithNoBounds(metadata);
        }
        return metadata;
    }

    /** A name that only this table's mapping has. See {@link OldHandles}. */
    static String identityOf(String tableUuid) {
        return "the-table-was-made-again--load-it-again--" + tableUuid;
    }

    /** A name that only the mappings of handles with the same rows have. */
    static String markOf(long lastWriteId) {
        return "another-handle-has-loaded-a-later-snapshot--refresh-this-one--" + lastWriteId;
    }

    /** The id of the snapshot whose rows the current one has, or -1 for an empty table. */
    public static long lastWriteIn(JsonNode metadata) {
        Map<Long, Long> compacted = new HashMap<>();
        metadata.path("snapshots")
                .valueStream()
                .filter(snapshot -> snapshot.at("/summary/operation").asText().equals(DataOperations.REPLACE)
                        && snapshot.has("parent-snapshot-id"))
                .forEach(snapshot -> compacted.put(
                        snapshot.path("snapshot-id").asLong(),
                        snapshot.path("parent-snapshot-id").asLong()));
        long id = metadata.path("current-snapshot-id").asLong(-1);
        while (compacted.remove(id) instanceof Long parent) {
            id = parent;
        }
        return id;
    }

    /** The ids by which a plan may ask for these rows. With no cookie it knows only that of the current snapshot. */
    static LongStream idsOfRowsIn(JsonNode metadata) {
        return LongStream.of(
                        lastWriteIn(metadata),
                        metadata.path("current-snapshot-id").asLong(-1))
                .distinct();
    }

    private static void addIdentity(ObjectNode metadata) {
        ObjectNode properties = metadata.withObjectProperty("properties");
        if (Json.parse(properties.path(TableProperties.DEFAULT_NAME_MAPPING).asText("[]"))
                instanceof ArrayNode mapping) {
            ArrayNode names = mapping.addObject()
                    .put("field-id", NO_COLUMN)
                    .putArray("names")
                    .add(identityOf(metadata.path("table-uuid").asText()));
            idsOfRowsIn(metadata).forEach(id -> names.add(markOf(id)));
            properties.put(TableProperties.DEFAULT_NAME_MAPPING, mapping.toString());
        }
    }

    /**
     * PyIceberg drops a plan's bounds, and Polars fails on their absence unless the column once had a type with none. It
     * would then refuse a partition's values for the column, so those columns are left out.
     */
    private static void addSchemaWithNoBounds(ObjectNode metadata) {
        Set<Integer> ids = new TreeSet<>();
        metadata.path("schemas")
                .forEach(schema -> schema.path("fields")
                        .forEach(field -> ids.add(field.path("id").asInt())));
        metadata.path("partition-specs").findParents("transform").stream()
                .filter(field -> field.path("transform").asText().equals("identity"))
                .forEach(field -> ids.remove(field.path("source-id").asInt()));
        ArrayNode fields = metadata.withArray("schemas")
                .insertObject(0)
                .put("type", "struct")
                .put("schema-id", NO_SCHEMA)
                .putArray("fields");
        ids.forEach(id -> fields.addObject()
                .put("id", id)
                .put("name", "column-" + id)
                .put("required", false)
                .put("type", "double"));
    }
}
