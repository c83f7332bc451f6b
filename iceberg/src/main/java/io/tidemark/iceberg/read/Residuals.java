package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.engine.plan.Planner;
import io.tidemark.iceberg.metadata.IcebergView;
import io.tidemark.iceberg.metadata.Json;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.expressions.UnboundPredicate;

/**
 * What is left of a filter for each file. Where a file's statistics prove a bound, only the test for null remains. Iceberg Java
 * would otherwise sort the column's dictionary to check it, which takes longer than reading the column.
 */
record Residuals(Planner planner, IcebergView view, Collection<Long> files) {
    private static final Set<String> BOUNDS = Set.of("lt", "lt-eq", "gt", "gt-eq");

    /** By file id. */
    LongFunction<JsonNode> of(JsonNode filter) {
        String type = filter.path("type").asText();
        if (type.equals("and")) {
            LongFunction<JsonNode> left = of(filter.path("left"));
            LongFunction<JsonNode> right = of(filter.path("right"));
            return file -> Json.object()
                    .put("type", type)
                    .setAll(Map.of("left", left.apply(file), "right", right.apply(file)));
        }
        Set<Long> proving = BOUNDS.contains(type) ? proving(filter) : Set.of();
        return file ->
                proving.contains(file) ? Json.object().put("type", "not-null").set("term", filter.get("term")) : filter;
    }

    private Set<Long> proving(JsonNode bound) {
        // A column filter matches too much for floats, but their statistics are never trusted.
        // A name in another letter case proves nothing, so the request's own rule for it is not needed.
        return Json.read("filter", () -> ExpressionParser.fromJson(bound)) instanceof UnboundPredicate<?> predicate
                ? Filters.onColumn(predicate, view, true)
                        .map(condition -> planner.proving(condition, files))
                        .orElse(Set.of())
                : Set.of();
    }
}
