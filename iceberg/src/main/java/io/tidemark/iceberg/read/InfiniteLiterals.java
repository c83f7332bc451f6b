package io.tidemark.iceberg.read;

import static io.tidemark.iceberg.read.PlanRequest.join;
import static io.tidemark.iceberg.read.PlanRequest.test;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.iceberg.metadata.Json;
import java.util.Set;
import org.apache.iceberg.types.Type.TypeID;

/** JSON has no infinity. Iceberg Java spells it as text that it cannot read back, and PyIceberg as null. */
record InfiniteLiterals(ClientSchemas schemas) {
    private static final Set<String> SPELLINGS = Set.of("Infinity", "-Infinity");

    JsonNode replacedIn(JsonNode filter) {
        return PlanRequest.rewritten(filter, false, this::inPredicate);
    }

    private JsonNode inPredicate(ObjectNode predicate, boolean negated) {
        if (!(predicate.get("term").textValue() instanceof String name)) {
            return predicate;
        }
        if (PlanRequest.literalsOf(predicate).anyMatch(JsonNode::isNull)) {
            // The sign is lost. PyIceberg tests each row with its own copy of the filter, so this need only exclude
            // none.
            String junction = negated ? "and" : "or";
            JsonNode anyRow = join(junction, test("is-null", name), test("not-null", name));
            // The list's other values change nothing here, but the guard for zeros must see them.
            ObjectNode finite = test("in", name);
            PlanRequest.literalsOf(predicate)
                    .filter(literal -> !literal.isNull())
                    .forEach(finite.putArray("values")::add);
            return finite.get("values").isEmpty() ? anyRow : join(junction, anyRow, finite);
        }
        if (PlanRequest.literalsOf(predicate).noneMatch(InfiniteLiterals::isInfinite)) {
            return predicate;
        }
        TypeID type = schemas.storedTypeOf(name);
        return type == TypeID.FLOAT || type == TypeID.DOUBLE
                ? new Finite(name, type == TypeID.FLOAT ? Float.MAX_VALUE : Double.MAX_VALUE).of(predicate)
                : predicate;
    }

    /** Says the same with the column's greatest finite value, in an order that has NaN above infinity. */
    private record Finite(String name, double greatest) {
        JsonNode of(ObjectNode predicate) {
            boolean positive = predicate.path("value").asText().equals("Infinity");
            return switch (predicate.path("type").asText()) {
                case "lt" -> positive ? compare("lt-eq", greatest) : BooleanNode.FALSE;
                case "lt-eq" -> positive ? join("or", compare("lt-eq", greatest), is(true)) : is(false);
                case "gt" -> positive ? test("is-nan", name) : compare("gt-eq", -greatest);
                case "gt-eq" -> positive ? compare("gt", greatest) : test("not-null", name);
                case "eq", "in" -> isAnyOf(predicate);
                case "not-eq", "not-in" -> Json.object().put("type", "not").set("child", isAnyOf(predicate));
                default -> predicate;
            };
        }

        private JsonNode isAnyOf(JsonNode predicate) {
            ObjectNode finite = test("in", name);
            PlanRequest.literalsOf(predicate)
                    .filter(literal -> !isInfinite(literal))
                    .forEach(finite.putArray("values")::add);
            return PlanRequest.literalsOf(predicate)
                    .filter(InfiniteLiterals::isInfinite)
                    .map(literal -> is(literal.asText().equals("Infinity")))
                    .reduce(finite.get("values").isEmpty() ? BooleanNode.FALSE : finite, (a, b) -> join("or", a, b));
        }

        private JsonNode is(boolean positive) {
            return positive
                    ? join("and", compare("gt", greatest), test("not-nan", name))
                    : join("and", compare("lt", -greatest), test("not-null", name));
        }

        private JsonNode compare(String type, double value) {
            return test(type, name).put("value", value);
        }
    }

    private static boolean isInfinite(JsonNode literal) {
        return SPELLINGS.contains(literal.asText());
    }
}
