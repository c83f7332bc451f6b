package io.tidemark.iceberg.write;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.ServedProperties;
import io.tidemark.timeline.state.TableHeader;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Release 0.5.0 gave Java's sessions the empty partition spec under numbered ids. A writer keeps its id while it runs, and Flink
 * also in its checkpoints, and neither can commit unless the table still lists that spec.
 */
public final class EarlierSpecs {
    private static final int BASE_ID = 1_000_000;
    private static final int MOST_LISTED = 1_000;
    /** That release's cookies have the numbers that a session was given. */
    private static final Pattern COOKIE =
            Pattern.compile(Cookies.PREFIX + "read\\.[0-9a-f]{8}\\.(?:load\\.)?([0-9]{1,9})\\..*");

    private EarlierSpecs() {}

    /** The first is always listed, since another session may commit the files of one that opened the empty table. */
    public static JsonNode addedTo(JsonNode metadata, TableHeader table, Cookies cookies) {
        if (!table.schema().keyed() && !"false".equals(table.properties().get(ServedProperties.REBASE_APPENDS))) {
            return metadata;
        }
        int last = cookies.names()
                .map(COOKIE::matcher)
                .filter(Matcher::matches)
                .mapToInt(name -> Integer.parseInt(name.group(1)))
                .reduce(1, Math::max);
        ObjectNode copy = Json.object().setAll((ObjectNode) metadata);
        ArrayNode specs = copy.putArray("partition-specs").addAll((ArrayNode) metadata.get("partition-specs"));
        for (int number = Math.max(1, last - MOST_LISTED); number <= last; number++) {
            specs.addObject().put("spec-id", BASE_ID + number).putArray("fields");
        }
        return copy;
    }

    static boolean include(int specId) {
        return specId > BASE_ID;
    }
}
