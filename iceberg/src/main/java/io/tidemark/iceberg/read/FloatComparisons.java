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
    /** The one float's text that rounds to the next float if it is read as a double first. */
    private static final double ROUNDED_TWICE = 7.038531e-26;

    /** Whether a client that knows the column as a float means another number by it than Iceberg would read. */
    static boolean isMisread(Object literal) {
        return literal instanceof Double number && Math.abs(number) == ROUNDED_TWICE;
    }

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
            if (types.equals(FLOATING) && has(predicate, sign * ROUNDED_TWICE)) {
                mended = withFloatsAround(mended, predicate, sign * ROUNDED_TWICE);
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
                ? without(predicate, misjudged)
                : join("or", predicate, misjudged);
    }

    /** Likewise settles the two floats between which the literal lies. */
    private static JsonNode withFloatsAround(JsonNode filter, JsonNode predicate, double literal) {
        String name = predicate.get("term").asText();
        JsonNode mended = filter;
        for (float value : List.of(Float.parseFloat(Double.toString(literal)), (float) literal)) {
            JsonNode equal = join(
                    "and",
                    test("eq", name).put("value", (double) value),
                    test("eq", name).put("value", Math.nextUp((double) value)));
            mended = holdsFor(value, predicate) ? join("or", mended, equal) : without(mended, equal);
        }
        return mended;
    }

    private static boolean holdsFor(float value, JsonNode predicate) {
        List<Float> meant = PlanRequest.literalsOf(predicate)
                .map(literal -> Float.valueOf(literal.asText()))
                .toList();
        return switch (predicate.path("type").asText()) {
            case "lt" -> value < meant.getFirst();
            case "lt-eq" -> value <= meant.getFirst();
            case "gt" -> value > meant.getFirst();
            case "gt-eq" -> value >= meant.getFirst();
            case "eq", "in" -> meant.contains(value);
            default -> !meant.contains(value);
        };
    }

    private static JsonNode without(JsonNode filter, JsonNode excluded) {
        return join("and", filter, Json.object().put("type", "not").set("child", excluded));
    }
}
