package io.tidemark.iceberg.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.schema.Values;
import java.util.Map;
import java.util.Set;

/** The specification prefers predicates with {@code left}, {@code right} and {@code child}. Iceberg's parser knows only the older form. */
final class PreferredPredicates {
    private static final Map<String, String> MIRRORED =
            Map.of("lt", "gt", "gt", "lt", "lt-eq", "gt-eq", "gt-eq", "lt-eq", "eq", "eq", "not-eq", "not-eq");

    private PreferredPredicates() {}

    /** Changes the request's filter in place. */
    static JsonNode inOlderForm(JsonNode request) {
        rewrite(request.path("filter"));
        return request;
    }

    private static void rewrite(JsonNode filter) {
        if (!(filter instanceof ObjectNode predicate) || predicate.has("term")) {
            return;
        }
        String type = predicate.path("type").asText();
        if (Set.of("and", "or", "not").contains(type)) {
            predicate.forEach(PreferredPredicates::rewrite);
        } else if (predicate.remove("child") instanceof JsonNode child) {
            predicate.set("term", termOf(child));
            JsonNode given = predicate.path("values");
            if ((given.isArray() ? given : given.path("values")) instanceof ArrayNode values) {
                predicate
                        .putArray("values")
                        .addAll(values.valueStream()
                                .map(PreferredPredicates::valueOf)
                                .toList());
            }
        } else if (predicate.remove("left") instanceof JsonNode left
                && predicate.remove("right") instanceof JsonNode right) {
            boolean mirrored = isTerm(right) && MIRRORED.containsKey(type);
            predicate.put("type", mirrored ? MIRRORED.get(type) : type);
            predicate.set("term", termOf(mirrored ? right : left));
            predicate.set("value", valueOf(mirrored ? left : right));
        }
    }

    private static boolean isTerm(JsonNode operand) {
        return Set.of("reference", "transform").contains(operand.path("type").asText());
    }

    private static JsonNode termOf(JsonNode operand) {
        if (!isTerm(operand)) {
            throw unsupported(operand);
        }
        return operand.has("name") ? operand.get("name") : operand;
    }

    private static JsonNode valueOf(JsonNode operand) {
        JsonNode value = operand.path("type").asText().equals("literal") ? operand.path("value") : operand;
        if (!value.isValueNode()) {
            throw unsupported(operand);
        }
        return value;
    }

    private static TidemarkException unsupported(JsonNode operand) {
        return ErrorCode.INVALID.error("Cannot plan a filter with " + Values.abbreviate(operand.toString())
                + ": a predicate must compare a column, or a transform of one, with literals");
    }
}
