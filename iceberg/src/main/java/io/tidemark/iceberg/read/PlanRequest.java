package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.format.schema.Column;
import io.tidemark.iceberg.metadata.Json;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionParser;

/** Which columns a request for a plan uses. */
record PlanRequest(JsonNode json) {
    JsonNode filter() {
        return json.hasNonNull("filter") ? json.get("filter") : BooleanNode.TRUE;
    }

    Expression expression() {
        return Json.read("filter", () -> ExpressionParser.fromJson(filter()));
    }

    boolean selects(String column) {
        return !json.hasNonNull("select")
                || json.get("select")
                        .valueStream()
                        .map(JsonNode::asText)
                        .anyMatch(name -> name.equals("*") || name.equalsIgnoreCase(column));
    }

    /** Whether it selects or tests the column, or a field in it. */
    boolean uses(String column) {
        String start = column + ".";
        return selects(column)
                || names().anyMatch(name -> (name + ".").regionMatches(true, 0, start, 0, start.length()));
    }

    /** Those that it selects or tests. */
    Stream<String> names() {
        return Stream.concat(json.path("select").valueStream().map(JsonNode::asText), namesIn(json.path("filter")))
                .filter(name -> !name.equals("*"));
    }

    boolean usesMetadataColumns() {
        return names().anyMatch(MetadataColumns::isMetadataColumn);
    }

    /** For a metadata column, which no wildcard selects. */
    boolean names(String column) {
        return json.path("select").valueStream().anyMatch(name -> name.asText().startsWith(column));
    }

    /** Spark then also gives the rows that are deleted, of which an index says nothing. */
    boolean wantsDeadRows(Schema table) {
        String column = MetadataColumns.IS_DELETED.name();
        return table.findField(column) == null
                && json.path("select")
                        .valueStream()
                        .anyMatch(name -> name.asText().equals(column));
    }

    boolean filtersOn(Column column) {
        return filtersOn(column.name());
    }

    boolean filtersOn(String column) {
        return namesIn(filter()).anyMatch(column::equalsIgnoreCase);
    }

    boolean hasRangeOn(Column column) {
        return operationsOn(column.name())
                .anyMatch(operation -> operation.startsWith("lt") || operation.startsWith("gt"));
    }

    boolean testsNotNull(Column column) {
        return operationsOn(column.name()).anyMatch("not-null"::equals);
    }

    static Stream<JsonNode> literalsOf(JsonNode predicate) {
        return Stream.concat(
                Stream.ofNullable(predicate.get("value")),
                predicate.path("values").valueStream());
    }

    static Stream<String> namesIn(JsonNode filter) {
        return filter.findParents("term").stream().map(PlanRequest::nameIn);
    }

    /** The column that a predicate tests, perhaps through a transform. */
    private static String nameIn(JsonNode predicate) {
        JsonNode term = predicate.path("term");
        return (term.isObject() ? term.path("term") : term).asText();
    }

    /** The predicates that test a column's own values, and no transform of them. */
    static Stream<JsonNode> onColumnsIn(JsonNode filter) {
        return filter.findParents("term").stream()
                .filter(predicate -> predicate.get("term").isTextual());
    }

    private Stream<String> operationsOn(String column) {
        return onColumnsIn(filter())
                .filter(predicate -> predicate.get("term").asText().equalsIgnoreCase(column))
                .map(predicate -> predicate.path("type").asText());
    }

    boolean caseSensitive() {
        return json.path("case-sensitive").asBoolean(true);
    }

    /** The filter, with each of the chosen columns inside an identity transform. */
    static JsonNode wrapping(JsonNode sent, Predicate<String> chosen) {
        JsonNode filter = sent.deepCopy();
        for (JsonNode predicate : filter.findParents("term")) {
            JsonNode term = predicate.get("term");
            if (term.isTextual() && chosen.test(term.asText())) {
                ObjectNode wrapped = Json.object().put("type", "transform").put("transform", "identity");
                ((ObjectNode) predicate).set("term", wrapped.set("term", term));
            }
        }
        return filter;
    }

    /** The function gets each predicate, and whether it is negated. */
    static JsonNode rewritten(JsonNode filter, boolean negated, BiFunction<ObjectNode, Boolean, JsonNode> predicates) {
        if (!(filter instanceof ObjectNode parent)) {
            return filter;
        }
        if (filter.has("term")) {
            return predicates.apply(parent, negated);
        }
        ObjectNode copy = Json.object().setAll(parent);
        for (String part : List.of("left", "right", "child")) {
            if (parent.has(part)) {
                copy.set(part, rewritten(parent.get(part), negated != part.equals("child"), predicates));
            }
        }
        return copy;
    }

    static boolean isBound(JsonNode predicate) {
        String type = predicate.path("type").asText();
        return type.startsWith("lt") || type.startsWith("gt");
    }

    static ObjectNode test(String type, String name) {
        return Json.object().put("type", type).put("term", name);
    }

    static JsonNode join(String type, JsonNode left, JsonNode right) {
        return Json.object().put("type", type).<ObjectNode>set("left", left).set("right", right);
    }
}
