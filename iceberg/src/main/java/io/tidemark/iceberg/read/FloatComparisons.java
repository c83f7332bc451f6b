package io.tidemark.iceberg.read;

import static io.tidemark.iceberg.read.PlanRequest.join;
import static io.tidemark.iceberg.read.PlanRequest.test;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.iceberg.metadata.Json;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.types.Type.TypeID;

/** Spells the comparisons in a task's filter so that Iceberg Java evaluates them as they were meant. */
record FloatComparisons(ClientSchemas schemas) {
    private static final Set<TypeID> FLOATING = Set.of(TypeID.FLOAT, TypeID.DOUBLE);
    /** The greatest float's text, which as a double lies beyond all floats. */
    private static final double GREATEST_AS_TEXT = Double.parseDouble(Float.toString(Float.MAX_VALUE));

    JsonNode mendedIn(JsonNode filter) {
        return PlanRequest.rewritten(filter, false, (predicate, _) -> mended(predicate));
    }

    private JsonNode mended(ObjectNode predicate) {
        String name = predicate.get("term").asText();
        Set<TypeID> types = name.isEmpty()
                ? Set.of()
                : schemas.meaningsOf(name).map(field -> field.type().typeId()).collect(Collectors.toSet());
        if (types.isEmpty() || !FLOATING.containsAll(types)) {
            return predicate;
        }
        JsonNode mended = has(predicate, 0) ? withBothZeros(predicate.deepCopy()) : predicate;
        for (int sign : List.of(1, -1)) {
            if (types.equals(FLOATING) && has(predicate, sign * GREATEST_AS_TEXT)) {
                mended = withGreatestFloat(mended, predicate.path("type").asText(), name, sign);
            }
        }
        return mended;
    }

    private static boolean has(JsonNode predicate, double value) {
        return PlanRequest.literalsOf(predicate)
                .anyMatch(literal -> literal.isNumber() && literal.doubleValue() == value);
    }

    /** Java puts -0.0 before 0.0. Engines and lookups take them for equal. */
    private static JsonNode withBothZeros(ObjectNode predicate) {
        String type = predicate.path("type").asText();
        switch (type) {
            case "lt", "gt-eq" -> predicate.put("value", -0.0);
            case "gt", "lt-eq" -> predicate.put("value", 0.0);
            case "eq", "not-eq", "in", "not-in" -> {
                List<JsonNode> literals = PlanRequest.literalsOf(predicate).toList();
                predicate.put("type", type.replace("eq", "in")).remove("value");
                predicate.putArray("values").addAll(literals).add(0.0).add(-0.0);
            }
            default -> {}
        }
        return predicate;
    }

    /**
     * A client that knows a widened column as a float folds the predicate to a constant, and one that knows it as a double is right.
     * So this adds conditions that no double meets, by literals which differ only as doubles.
     */
    private static JsonNode withGreatestFloat(JsonNode predicate, String type, String name, int sign) {
        double greatest = sign * (double) Float.MAX_VALUE;
        String outward = sign > 0 ? "gt" : "lt";
        String inward = sign > 0 ? "lt" : "gt";
        JsonNode equal = join(
                "and",
                test("eq", name).put("value", greatest),
                test("eq", name).put("value", Math.nextAfter(greatest, 0)));
        JsonNode beyond = join(
                "and",
                test(outward, name).put("value", greatest),
                test(inward, name).put("value", Math.nextAfter(greatest, 2 * greatest)));
        JsonNode misjudged = equal;
        if (type.equals(outward) || type.equals(inward + "-eq")) {
            misjudged = beyond;
        } else if (type.equals(inward) || type.equals(outward + "-eq")) {
            misjudged = join("or", equal, beyond);
        }
        return type.startsWith(inward) || type.startsWith("not-")
                ? join("and", predicate, Json.object().put("type", "not").set("child", misjudged))
                : join("or", predicate, misjudged);
    }
}
