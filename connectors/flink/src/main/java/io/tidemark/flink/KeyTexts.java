package io.tidemark.flink;

import io.tidemark.format.schema.RawText;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Values;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.flink.table.data.ArrayData;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.MapData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.jspecify.annotations.Nullable;

/** Spells a key so that a lookup takes it, and so that two texts are equal just if Flink's {@code =} holds. Null equals nothing. */
final class KeyTexts {
    private static final Pattern UUID_AS_SHOWN = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

    private KeyTexts() {}

    /** A {@link String}, or {@link RawText} if it has text that is not UTF-8. */
    static @Nullable Object ofFlinks(Type type, @Nullable Object value) {
        if (value != null && type.nested()) {
            return textOf(spelled(type, value).getBytes(StandardCharsets.ISO_8859_1));
        }
        if (value instanceof StringData string) {
            Object text = textOf(string.toBytes());
            // The server would refuse the whole batch for one text that is no UUID.
            return type != Type.Primitive.UUID
                            || UUID_AS_SHOWN.matcher(text.toString()).matches()
                    ? text
                    : null;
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

    static @Nullable Object ofOurs(Type type, @Nullable Object value) {
        if (value != null && type.nested()) {
            return ofFlinks(type, FlinkValues.valueOf(type, value));
        }
        if (value instanceof RawText) {
            return value;
        }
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

    private static Object textOf(byte[] bytes) {
        return RawText.orString(bytes, 0, bytes.length);
    }

    /** With a character for each byte. Inside an array Flink takes null and NaN to equal themselves, and tells -0.0 from 0.0. */
    private static String spelled(Type type, @Nullable Object value) {
        if (type instanceof Type.ListOf list && value instanceof ArrayData elements) {
            return spelledElements(list.element().type(), elements).toString();
        }
        if (type instanceof Type.MapOf map && value instanceof MapData entries) {
            List<String> keys = spelledElements(map.key().type(), entries.keyArray());
            List<String> values = spelledElements(map.value().type(), entries.valueArray());
            return IntStream.range(0, keys.size())
                    .mapToObj(i -> keys.get(i) + "=" + values.get(i))
                    .sorted()
                    .toList()
                    .toString();
        }
        if (type instanceof Type.Struct struct && value instanceof RowData row) {
            return IntStream.range(0, struct.fields().size())
                    .mapToObj(i -> {
                        Type field = struct.fields().get(i).type();
                        return spelled(
                                field,
                                RowData.createFieldGetter(
                                                FlinkValues.typeOf(field).getLogicalType(), i)
                                        .getFieldOrNull(row));
                    })
                    .toList()
                    .toString();
        }
        if (value instanceof StringData text) {
            return "'" + new String(text.toBytes(), StandardCharsets.ISO_8859_1).replace("'", "''") + "'";
        }
        return String.valueOf(value instanceof Double || value instanceof Float ? value : ofFlinks(type, value));
    }

    private static List<String> spelledElements(Type type, ArrayData elements) {
        ArrayData.ElementGetter getter =
                ArrayData.createElementGetter(FlinkValues.typeOf(type).getLogicalType());
        return IntStream.range(0, elements.size())
                .mapToObj(i -> spelled(type, getter.getElementOrNull(elements, i)))
                .toList();
    }
}
