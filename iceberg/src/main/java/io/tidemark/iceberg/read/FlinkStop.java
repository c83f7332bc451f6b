package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.iceberg.metadata.Json;
import java.math.BigDecimal;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A condition that every row meets, and on which only Flink fails. It holds a number that Java parses as infinity. Flink
 * sends tasks to its readers as JSON, which turns that into text, and other clients keep the number.
 *
 * @param column one of floating-point numbers that the filter uses, or null for no such condition
 */
record FlinkStop(@Nullable String column) {
    static final FlinkStop NONE = new FlinkStop(null);

    private static final String IN_TOKEN = "flink-stop";
    private static final BigDecimal INFINITE = new BigDecimal("1e999");

    static FlinkStop of(JsonNode token) {
        return new FlinkStop(token.path(IN_TOKEN).textValue());
    }

    /** The condition itself would not survive our own parser either. */
    void writeTo(ObjectNode token) {
        if (column != null) {
            token.put(IN_TOKEN, column);
        }
    }

    JsonNode addTo(JsonNode filter) {
        return column == null ? filter : join("and", filter, join("or", test("in"), test("not-in")));
    }

    /** The finite value keeps Java from folding the test of a float away, and the transform from skipping by it. */
    private JsonNode test(String type) {
        ObjectNode test = Json.object().put("type", type);
        test.putObject("term")
                .put("type", "transform")
                .put("transform", "identity")
                .put("term", column);
        test.putArray("values").add(INFINITE).add(1.0);
        return test;
    }

    private static JsonNode join(String type, JsonNode left, JsonNode right) {
        return Json.object().put("type", type).setAll(Map.of("left", left, "right", right));
    }
}
