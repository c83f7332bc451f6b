package io.tidemark.iceberg.write;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.ServedProperties;
import io.tidemark.timeline.state.TableHeader;

/**
 * Makes a statement's files tell which load it began from. An engine takes the table's default partition spec when it plans
 * a write, and its manifests name that spec. So a session that has scanned gets the empty spec under a new id.
 */
public final class LoadMark {
    /** Above the ids of the specs for values in paths. */
    private static final int BASE_SPEC_ID = 1_000_000;
    /** A statement that outlasts so many marks of its session no longer finds its spec, and fails. */
    private static final int MOST_LISTED = 1_000;

    private LoadMark() {}

    /** Only where an old read can refuse a commit. A server before level 4 takes no other spec than 0. */
    public static boolean isServedFor(TableHeader table) {
        return table.level() > FeatureLevel.LEAST
                && (table.schema().keyed() || "false".equals(table.properties().get(ServedProperties.REBASE_APPENDS)));
    }

    /** The first is always listed: a writer that opened the empty table gets it, and another process may commit its files. */
    public static JsonNode addedTo(JsonNode metadata, int mark) {
        ObjectNode marked = Json.object().setAll((ObjectNode) metadata);
        ArrayNode specs = marked.putArray("partition-specs").addAll((ArrayNode) metadata.get("partition-specs"));
        for (int listed = Math.max(1, mark - MOST_LISTED); listed <= Math.max(1, mark); listed++) {
            specs.addObject().put("spec-id", BASE_SPEC_ID + listed).putArray("fields");
        }
        return marked.put("default-spec-id", mark == 0 ? 0 : BASE_SPEC_ID + mark);
    }

    static boolean isUnpartitioned(int specId) {
        return specId == 0 || specId > BASE_SPEC_ID;
    }

    static int of(int specId) {
        return Math.max(0, specId - BASE_SPEC_ID);
    }
}
