package io.tidemark.node.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.schema.Values;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** The fields of one JSON object in a request. Nothing is coerced, except that 1000.0 is an integer, and null means absent. */
public final class Fields {

    private final JsonNode object;

    public Fields(JsonNode object, List<String> known) {
        if (!object.isObject()) {
            throw ErrorCode.INVALID.error(
                    "Invalid value " + quote(object) + ": expected an object with fields among " + known);
        }
        for (Map.Entry<String, JsonNode> field : object.properties()) {
            if (!known.contains(field.getKey())) {
                throw ErrorCode.INVALID.error("Unknown field '" + field.getKey() + "'. The fields here are " + known);
            }
        }
        this.object = object;
    }

    /** Whether the field is there, even as null. */
    public boolean mentions(String name) {
        return object.has(name);
    }

    public Optional<JsonNode> value(String name) {
        return Optional.ofNullable(object.get(name)).filter(value -> !value.isNull());
    }

    /** Here null is refused. As an open end, a value that went missing would widen the range. */
    public Optional<JsonNode> endOfRange(String name) {
        if (mentions(name) && value(name).isEmpty()) {
            throw ErrorCode.INVALID.error(
                    "Invalid " + name
                            + " null: no comparison matches null. For an open end leave the field out, as clients do after 0.6.0.");
        }
        return value(name);
    }

    public String text(String name) {
        return optionalText(name).orElseThrow(() -> missing(name));
    }

    public Optional<String> optionalText(String name) {
        return checked(name, JsonNode::isTextual, "text").map(JsonNode::textValue);
    }

    public Optional<Long> integer(String name, long least) {
        if (!mentions(name)) {
            return Optional.empty();
        }
        return checked(
                        name,
                        value -> value.canConvertToExactIntegral()
                                && value.canConvertToLong()
                                && value.longValue() >= least,
                        "an integer of at least " + least)
                .map(JsonNode::longValue);
    }

    public boolean flag(String name) {
        return checked(name, JsonNode::isBoolean, "true or false")
                .map(JsonNode::booleanValue)
                .orElse(false);
    }

    public List<JsonNode> array(String name) {
        return checked(name, JsonNode::isArray, "an array")
                .orElseThrow(() -> missing(name))
                .valueStream()
                .toList();
    }

    public List<String> texts(String name) {
        return optionalTexts(name).orElseThrow(() -> missing(name));
    }

    public Optional<List<String>> optionalTexts(String name) {
        return checked(
                        name,
                        value -> value.isArray() && value.valueStream().allMatch(JsonNode::isTextual),
                        "an array of text")
                .map(array -> array.valueStream().map(JsonNode::textValue).toList());
    }

    /** The value as an error message shows it. */
    public static String quote(JsonNode value) {
        return Values.abbreviate(value.toString());
    }

    private Optional<JsonNode> checked(String name, Predicate<JsonNode> valid, String expected) {
        Optional<JsonNode> value = value(name);
        if (value.isPresent() && !valid.test(value.get())) {
            throw ErrorCode.INVALID.error("Invalid " + name + " " + quote(value.get()) + ": expected " + expected);
        }
        return value;
    }

    private static TidemarkException missing(String name) {
        return ErrorCode.INVALID.error("Missing field '" + name + "'");
    }
}
