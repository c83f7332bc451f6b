package io.tidemark.flink;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.RawText;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Values;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.regex.Pattern;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.jspecify.annotations.Nullable;

/** Spells a key so that a lookup takes it, and so that two texts are equal just if Flink's {@code =} holds. Null equals nothing. */
final class KeyTexts {
    private static final Pattern UUID_AS_SHOWN = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

    private KeyTexts() {}

    static @Nullable String ofFlinks(Type type, @Nullable Object value) {
        if (value instanceof StringData string) {
            byte[] bytes = string.toBytes();
            if (!(RawText.orString(bytes, 0, bytes.length) instanceof String text)) {
                throw ErrorCode.INVALID.error("Cannot look up the key '" + Values.abbreviate(string.toString())
                        + "': it is not UTF-8. Leave such rows out of the join.");
            }
            // The server would refuse the whole batch for one text that is no UUID.
            return type != Type.Primitive.UUID || UUID_AS_SHOWN.matcher(text).matches() ? text : null;
        }
        if (value instanceof DecimalData decimal) {
            return ofOurs(type, decimal.toBigDecimal());
        }
        if (value instanceof TimestampData time) {
            return ofOurs(type, type == Type.Primitive.TIMESTAMP ? time.toLocalDateTime() : time.toInstant());
        }
        return ofOurs(
                type, type == Type.Primitive.DATE && value instanceof Integer day ? LocalDate.ofEpochDay(day) : value);
    }

    static @Nullable String ofOurs(Type type, @Nullable Object value) {
        if (value instanceof Double || value instanceof Float) {
            double number = ((Number) value).doubleValue();
            if (Double.isNaN(number)) {
                return null;
            }
            return number == 0 ? "0" : value.toString();
        }
        if (value instanceof BigDecimal decimal) {
            return decimal.stripTrailingZeros().toPlainString();
        }
        return value == null ? null : Values.text(type, value);
    }
}
