package io.tidemark.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.tidemark.client.http.Json;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Values;
import java.util.Arrays;
import java.util.Collection;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a lookup or a {@link Filter} asks for. A value is of its column's Java class, or is its text; on several columns it is a
 * {@link List}. No comparison matches null. A hash index answers only {@link #equalTo} and {@link #in}.
 */
public final class Match {
    private final ObjectNode json;

    private Match(ObjectNode json) {
        this.json = json;
    }

    public static Match equalTo(Object value) {
        return new Match(Json.object().set("equals", jsonOf(value)));
    }

    public static Match in(Collection<?> values) {
        return new Match(Json.object().set("in", jsonOf(values)));
    }

    /** Text or binary that starts so; on several columns, leading values. */
    public static Match prefix(Object start) {
        return new Match(Json.object().set("prefix", jsonOf(start)));
    }

    /** {@code from} is inclusive and {@code to} exclusive. No end of any range may be null. */
    public static Match range(Object from, Object to) {
        return new Match(atLeast(from).json.setAll(below(to).json));
    }

    /** Both ends are inclusive. */
    public static Match through(Object from, Object through) {
        return new Match(atLeast(from).json.setAll(atMost(through).json));
    }

    public static Match atLeast(Object value) {
        return endingAt("from", value);
    }

    /** Greater than the value. */
    public static Match above(Object value) {
        return endingAt("above", value);
    }

    public static Match below(Object value) {
        return endingAt("to", value);
    }

    public static Match atMost(Object value) {
        return endingAt("through", value);
    }

    /** Every value but null. */
    public static Match unbounded() {
        return new Match(Json.object().put("unbounded", true));
    }

    /** As an open end, a value that went missing would widen the range, and a deletion with it. */
    private static Match endingAt(String end, Object value) {
        Objects.requireNonNull(
                value, "A range cannot end at null. For an open end use atLeast, above, below, atMost or unbounded.");
        return new Match(Json.object().set(end, jsonOf(value)));
    }

    /** Text that has this anywhere in it. A lookup needs an index on trigrams, and takes values for its earlier terms first. */
    public static Match contains(Object part) {
        return new Match(Json.object().set("contains", jsonOf(part)));
    }

    public static Match isNull() {
        return new Match(Json.object().put("is_null", true));
    }

    ObjectNode json() {
        return Json.object().setAll(json);
    }

    private static JsonNode jsonOf(@Nullable Object value) {
        if (value instanceof Collection<?> values) {
            return Json.MAPPER
                    .createArrayNode()
                    .addAll(values.stream().map(Match::jsonOf).toList());
        }
        if (value instanceof Object[] values) {
            return jsonOf(Arrays.asList(values));
        }
        // As plain text, their Base64 would be taken for the value of any column but a binary one.
        if (value instanceof byte[] bytes) {
            return Json.object().put("base64", Values.text(Type.Primitive.BINARY, bytes));
        }
        if (value instanceof RawValue json) {
            return Json.object().rawValueNode(json);
        }
        // The server reads text as a value of the column's type.
        return value == null
                ? Json.MAPPER.nullNode()
                : Json.object().textNode(Values.text(Type.Primitive.STRING, value));
    }

    @Override
    public String toString() {
        return json.toString();
    }
}
