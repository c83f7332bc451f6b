package io.tidemark.node.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.RawText;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.format.schema.Values;
import io.tidemark.format.text.InputRules;
import io.tidemark.format.text.JsonValues;
import io.tidemark.node.http.Fields;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a lookup's condition, whose values take their types from the index's columns. */
final class Conditions {
    private static final List<String> SIMPLE_KINDS =
            List.of("equals", "in", "prefix", "is_null", "contains", "unbounded");
    private static final String RANGE = "from/to";

    /** A deletion takes neither {@code above} nor {@code through}. */
    private static final List<String> ENDS = List.of("from", "above", "to", "through");

    private static final Pattern DAY = Pattern.compile("[0-9]{4}-[0-9]{2}-[0-9]{2}");

    private interface Probes {
        @Nullable
        Object of(Column column, JsonNode value);
    }

    private Conditions() {}

    /** A day stands for its midnight in a timestamp with no zone, as in SQL. */
    static Condition ofLookup(Fields request, List<Column> columns, Supplier<InputRules> rules) {
        return parse(request, columns, rules, (column, value) -> probe(column, withTime(column, value)));
    }

    /** A day is refused for a timestamp, since whoever means to erase all of it would erase only its midnight. */
    static Condition ofDeletion(Fields request, List<Column> columns, Supplier<InputRules> rules) {
        return parse(request, columns, rules, Conditions::probe);
    }

    private static JsonNode withTime(Column column, JsonNode value) {
        return column.type() == Type.Primitive.TIMESTAMP
                        && value.isTextual()
                        && DAY.matcher(value.textValue()).matches()
                ? TextNode.valueOf(value.textValue() + "T00:00:00")
                : value;
    }

    private static Condition parse(Fields request, List<Column> columns, Supplier<InputRules> rules, Probes probes) {
        request.value("equals").ifPresent(value -> checkSpelling(value, columns, rules));
        request.value("in").ifPresent(values -> values.forEach(value -> checkSpelling(value, columns, rules)));
        List<String> kinds =
                new ArrayList<>(SIMPLE_KINDS.stream().filter(request::mentions).toList());
        if (ENDS.stream().anyMatch(request::mentions)) {
            kinds.add(RANGE);
        }
        if (kinds.size() > 1) {
            // Generated clients send null for every field that they leave unset.
            kinds.removeIf(kind -> (kind.equals(RANGE) ? ENDS : List.of(kind))
                    .stream().allMatch(field -> request.value(field).isEmpty()));
        }
        if (kinds.size() != 1) {
            throw ErrorCode.INVALID.error(
                    "Invalid condition: give exactly one of equals, in, prefix, contains, from/to, unbounded and is_null, not "
                            + kinds);
        }
        return switch (kinds.getFirst()) {
            case "equals" -> new Condition.In(List.<Object[]>of(leading(present(request, "equals"), columns, probes)));
            case "in" ->
                new Condition.In(request.array("in").stream()
                        .map(value -> leading(value, columns, probes))
                        .toList());
            case "prefix" -> new Condition.Prefix(leading(present(request, "prefix"), columns, probes));
            case "contains" -> {
                Column last = columns.getLast();
                if (last.type() != Type.Primitive.STRING
                        || !(probes.of(last, lastOf(present(request, "contains"))) instanceof String text)) {
                    throw ErrorCode.INVALID.error("Invalid contains: the column and the value must both be text. '"
                            + last.name() + "' is " + Types.name(last.type()));
                }
                Values.check(Type.Primitive.STRING, text);
                yield new Condition.Contains(text);
            }
            case "is_null" -> {
                if (!request.flag("is_null")) {
                    throw ErrorCode.INVALID.error(
                            "Invalid is_null: it can only be true. For every value but null, give \"unbounded\": true.");
                }
                yield new Condition.IsNull();
            }
            case "unbounded" -> {
                if (!request.flag("unbounded")) {
                    throw ErrorCode.INVALID.error("Invalid unbounded: it can only be true");
                }
                yield new Condition.Range(null, null);
            }
            default ->
                new Condition.Range(
                        end(request, "from", "above")
                                .map(end -> leading(end, columns, probes))
                                .orElse(null),
                        request.value("above").isEmpty(),
                        end(request, "to", "through")
                                .map(end -> leading(end, columns, probes))
                                .orElse(null),
                        request.value("through").isPresent());
        };
    }

    private static JsonNode lastOf(JsonNode value) {
        return value.isArray() && !value.isEmpty() ? value.get(value.size() - 1) : value;
    }

    private static Optional<JsonNode> end(Fields request, String usual, String other) {
        Optional<JsonNode> one = request.endOfRange(usual);
        Optional<JsonNode> another = request.endOfRange(other);
        if (one.isPresent() && another.isPresent()) {
            throw ErrorCode.INVALID.error("Invalid range: give " + usual + " or " + other + ", not both");
        }
        return one.or(() -> another);
    }

    private static void checkSpelling(JsonNode value, List<Column> columns, Supplier<InputRules> rules) {
        for (int i = 0; i < columns.size(); i++) {
            JsonNode element = value.isArray() || i > 0 ? value.path(i) : value;
            if (element.isTextual() && InputRules.isPadded(element.textValue())) {
                rules.get().checkSpelling(columns.get(i), element.textValue());
            }
        }
    }

    private static JsonNode present(Fields request, String name) {
        return request.value(name)
                .orElseThrow(() -> ErrorCode.INVALID.error(
                        "Invalid " + name + " null: no comparison matches null. Use \"is_null\": true."));
    }

    /** Values for the first few columns. */
    private static Object[] leading(JsonNode value, List<Column> columns, Probes probes) {
        List<JsonNode> elements = value.isArray() ? value.valueStream().toList() : List.of(value);
        if (elements.isEmpty() || elements.size() > columns.size()) {
            throw wrongLength(value, columns);
        }
        Object[] values = new Object[elements.size()];
        for (int i = 0; i < values.length; i++) {
            values[i] = probes.of(columns.get(i), elements.get(i));
        }
        return values;
    }

    private static @Nullable Object probe(Column column, JsonNode value) {
        if (value.size() == 1 && value.path("base64").isTextual()) {
            return ofBytes(column, (byte[])
                    Values.parseProbe(Type.Primitive.BINARY, value.get("base64").textValue()));
        }
        if (column.type() == Type.Primitive.STRING && !value.isTextual() && !value.isNull()) {
            throw ErrorCode.INVALID.error("Invalid value " + Fields.quote(value) + " for column '" + column.name()
                    + "': it holds text, so put the value in quotes");
        }
        // JSON has no NaN or infinity.
        boolean spelt = value.size() == 1 && value.path("number").isTextual() && InputRules.isNumber(column.type());
        return JsonValues.parseProbe(column.type(), spelt ? value.get("number") : value);
    }

    private static Object ofBytes(Column column, byte[] bytes) {
        if (column.type() == Type.Primitive.BINARY) {
            return bytes;
        }
        if (column.type() == Type.Primitive.STRING) {
            return RawText.orString(bytes, 0, bytes.length);
        }
        throw ErrorCode.INVALID.error(
                "Invalid value for column '" + column.name() + "': bytes stand only for binary or text");
    }

    private static TidemarkException wrongLength(JsonNode value, List<Column> columns) {
        return ErrorCode.INVALID.error("Invalid value " + Fields.quote(value) + ": the index is on "
                + columns.stream().map(Column::name).toList()
                + ", so give an array with a value for each, or for the first few");
    }
}
