package io.tidemark.iceberg.metadata;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.SortOrderParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.jspecify.annotations.Nullable;

/**
 * Builds a table's metadata document. Iceberg's builder can only derive one from an earlier one, with sequence numbers
 * and times of its own, so this writes the JSON of the specification.
 */
public final class MetadataJson {
    /** As an object of Iceberg's, as text, in a tree and in the reply. */
    private static final long BYTES_PER_ENTRY = 2 << 10;

    private static final int FEW_ENTRIES = 256;
    /** In the summary of a snapshot that stands for no commit. */
    public static final String BARRIER = "tidemark.barrier";

    private static final int LAST_PARTITION_ID_WHEN_NONE = 999;

    /**
     * One snapshot. Its sequence number is its instant.
     *
     * @param loggedMillis from when on a read as of a time chooses it, or null for never
     */
    public record Listed(
            long id,
            @Nullable Long parentId,
            long instant,
            long timeMillis,
            Map<String, String> summary,
            String manifestList,
            @Nullable Long loggedMillis) {
        public Listed(
                long id,
                @Nullable Long parentId,
                long instant,
                long timeMillis,
                Map<String, String> summary,
                String manifestList) {
            this(id, parentId, instant, timeMillis, summary, manifestList, timeMillis);
        }
    }

    private MetadataJson() {}

    /**
     * Reserves memory for the metadata of one reply. That of most tables is small, and must not wait behind large plans.
     *
     * @param entries the fields of its schemas, and any long list of snapshots
     */
    public static void claim(LongConsumer memory, long entries) {
        if (entries > FEW_ENTRIES) {
            memory.accept(entries * BYTES_PER_ENTRY);
        }
    }

    /** The last snapshot is the current one. */
    public static ObjectNode of(
            String uuid,
            String location,
            IcebergView view,
            Map<String, String> properties,
            long updatedMillis,
            List<Listed> snapshots) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        json.put("format-version", Manifest.FORMAT_VERSION)
                .put("table-uuid", uuid)
                .put("location", location);
        json.put("last-updated-ms", updatedMillis);
        putSchemaAndSpecs(json, view);
        ObjectNode propertiesJson = json.putObject("properties");
        new TreeMap<>(properties).forEach(propertiesJson::put);
        propertiesJson.put(
                TableProperties.DEFAULT_NAME_MAPPING,
                NameMappingParser.toJson(MappingUtil.create(view.icebergSchema())));
        putSnapshots(json, snapshots, view.icebergSchema().schemaId());
        return json;
    }

    private static void putSchemaAndSpecs(ObjectNode json, IcebergView view) {
        json.put("last-column-id", view.schema().lastColumnId());
        json.put("current-schema-id", view.icebergSchema().schemaId());
        json.putArray("schemas").add(Json.parse(SchemaParser.toJson(view.icebergSchema())));
        json.put("default-spec-id", 0);
        ArrayNode specs = json.putArray("partition-specs");
        view.specs().forEach(spec -> specs.add(Json.parse(PartitionSpecParser.toJson(spec))));
        json.put(
                "last-partition-id",
                view.specs().stream()
                        .flatMap(spec -> spec.fields().stream())
                        .mapToInt(PartitionField::fieldId)
                        .max()
                        .orElse(LAST_PARTITION_ID_WHEN_NONE));
        json.put("default-sort-order-id", 0);
        json.putArray("sort-orders").add(Json.parse(SortOrderParser.toJson(SortOrder.unsorted())));
    }

    private static void putSnapshots(ObjectNode json, List<Listed> snapshots, int schemaId) {
        json.put("last-sequence-number", snapshots.isEmpty() ? 0 : snapshots.getLast().instant);
        ObjectNode refs = json.putObject("refs");
        if (!snapshots.isEmpty()) {
            json.put("current-snapshot-id", snapshots.getLast().id);
            refs.putObject("main").put("type", "branch").put("snapshot-id", snapshots.getLast().id);
        }
        ArrayNode list = json.putArray("snapshots");
        // Only the last snapshot of a millisecond, since Iceberg Java would travel to the first.
        Map<Long, Long> logged = new TreeMap<>();
        for (Listed snapshot : snapshots) {
            ObjectNode entry = list.addObject()
                    .put("snapshot-id", snapshot.id)
                    .put("sequence-number", snapshot.instant)
                    .put("timestamp-ms", snapshot.timeMillis)
                    .put("manifest-list", snapshot.manifestList)
                    .put("schema-id", schemaId);
            if (snapshot.parentId != null) {
                entry.put("parent-snapshot-id", snapshot.parentId);
            }
            new TreeMap<>(snapshot.summary).forEach(entry.putObject("summary")::put);
            if (snapshot.loggedMillis != null) {
                logged.put(snapshot.loggedMillis, snapshot.id);
            }
        }
        putLog(json, logged);
    }

    /**
     * Makes a read as of a time in the span fail, since the log then names a snapshot that does not exist.
     *
     * @param missingList for a client that may go by the snapshots' own times, a manifest list that does not exist
     */
    public static void hide(ObjectNode json, long fromMillis, long toMillis, @Nullable String missingList) {
        TreeMap<Long, Long> logged = new TreeMap<>();
        json.path("snapshot-log")
                .forEach(entry -> logged.put(
                        entry.path("timestamp-ms").asLong(),
                        entry.path("snapshot-id").asLong()));
        Map.Entry<Long, Long> before = logged.lowerEntry(fromMillis);
        if (before != null) {
            // A clock that was put back stamps later snapshots inside the span.
            long after = logged.floorEntry(toMillis).getValue();
            if (missingList != null) {
                repeat(json, before.getValue(), fromMillis).put("manifest-list", missingList);
                if (!logged.containsKey(toMillis)) {
                    repeat(json, after, toMillis);
                }
            }
            logged.subMap(fromMillis, toMillis).clear();
            logged.put(fromMillis, Long.MAX_VALUE);
            logged.put(toMillis, after);
            putLog(json, logged);
            json.put(
                    "last-updated-ms",
                    Math.max(toMillis, json.path("last-updated-ms").asLong()));
        }
    }

    /** Lists a snapshot once more, at a later time. It is nobody's parent, so no incremental read meets it. */
    private static ObjectNode repeat(ObjectNode json, long id, long timeMillis) {
        ObjectNode again = json.path("snapshots")
                .valueStream()
                .filter(snapshot -> snapshot.path("snapshot-id").asLong() == id)
                .findFirst()
                .orElseThrow()
                .deepCopy();
        again.put("snapshot-id", id ^ timeMillis).put("parent-snapshot-id", id).put("timestamp-ms", timeMillis);
        again.putObject("summary").put("operation", DataOperations.REPLACE).put(BARRIER, "true");
        json.withArray("snapshots").insert(0, again);
        return again;
    }

    private static void putLog(ObjectNode json, Map<Long, Long> logged) {
        ArrayNode log = json.putArray("snapshot-log");
        logged.forEach((millis, id) -> log.addObject().put("snapshot-id", id).put("timestamp-ms", millis));
    }
}
