package io.tidemark.format.text;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.RawText;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.format.schema.Values;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Values as JSON. Numbers and booleans are JSON's own; every other flat value is its {@link Values#text}. Structs and
 * maps are objects, except that a map with nested keys is an array of [key, value] pairs.
 *
 * <p>In an {@linkplain MediaType#EXACT_JSON exact} reply {@link RawText} is {@code {"base64": ...}}, and a map with such a key
 * is pairs too.
 */
public final class JsonValues {
    static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .disable(StreamWriteFeature.AUTO_CLOSE_CONTENT)
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    static final LongConsumer UNMETERED = bytes -> {};

    private static final String BYTES = "base64";
    private static final int LIST_BYTES = 56;
    private static final int MAP_BYTES = 112;
    private static final int FIELD_BYTES = 48;

    private JsonValues() {}

    public static @Nullable Object parse(Type type, JsonNode json) {
        try (JsonParser parser = json.traverse()) {
            parser.nextToken();
            return read(type, parser, new TextReading(InputRules.NONE, UNMETERED));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A flat value to look up; see {@link Values#parseProbe}. */
    public static @Nullable Object parseProbe(Type type, JsonNode json) {
        // A tree has 10.0 as 1E+1.
        if (isWhole(type) && json.isBigDecimal() && json.canConvertToLong() && json.canConvertToExactIntegral()) {
            return Values.parseProbe(type, Long.toString(json.longValue()));
        }
        try (JsonParser parser = json.traverse()) {
            return parser.nextToken() == JsonToken.VALUE_NULL
                    ? null
                    : Values.parseProbe(type, withoutZeroFraction(type, flatText(type, parser)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Reads the value at the parser's current token.  */
    private static @Nullable Object read(Type type, JsonParser json, TextReading reading) throws IOException {
        JsonToken token = json.currentToken();
        if (token == JsonToken.VALUE_NULL) {
            return null;
        }
        if (type instanceof Type.ListOf list && token == JsonToken.START_ARRAY) {
            reading.charge(LIST_BYTES);
            List<@Nullable Object> elements = new ArrayList<>();
            while (json.nextToken() != JsonToken.END_ARRAY) {
                elements.add(readField(list.element(), json, reading));
            }
            return elements;
        }
        if (type instanceof Type.MapOf map
                && (token == (map.key().type().nested() ? JsonToken.START_ARRAY : JsonToken.START_OBJECT)
                        || (token == JsonToken.START_ARRAY && reading.isOfReply()))) {
            reading.charge(MAP_BYTES);
            return readMap(map, json, reading);
        }
        if (type instanceof Type.Struct struct && token == JsonToken.START_OBJECT) {
            // It has every field, however few the text gives.
            reading.charge(MAP_BYTES + (long) FIELD_BYTES * struct.fields().size());
            Object[] values = readObject(struct.fields(), new ColumnNames(struct.fields()), json, reading, field -> {});
            Map<String, @Nullable Object> fields = new LinkedHashMap<>();
            for (int i = 0; i < values.length; i++) {
                fields.put(struct.fields().get(i).name(), values[i]);
            }
            return fields;
        }
        if (type == Type.Primitive.STRING && token == JsonToken.START_OBJECT && reading.isOfReply()) {
            json.nextValue();
            byte[] bytes = json.getBinaryValue();
            json.nextToken();
            return RawText.orString(bytes, 0, bytes.length);
        }
        return parseFlat(type, flatText(type, json));
    }

    private static String flatText(Type type, JsonParser json) throws IOException {
        JsonToken token = json.currentToken();
        if ((token == JsonToken.VALUE_STRING && !type.nested())
                || (token.isNumeric() && InputRules.isNumber(type))
                || (token.isBoolean() && type == Type.Primitive.BOOLEAN)) {
            return json.getText();
        }
        throw ErrorCode.INVALID.error("Invalid " + Types.name(type) + ": found " + describe(json));
    }

    static void write(Type type, @Nullable Object value, JsonGenerator json, boolean exact) throws IOException {
        if (value == null) {
            json.writeNull();
        } else if (value instanceof String text) {
            json.writeString(text);
        } else if (value instanceof Long || value instanceof Integer) {
            json.writeNumber(((Number) value).longValue());
        } else if (value instanceof Double number) {
            json.writeNumber(number);
        } else if (value instanceof Float number) {
            json.writeNumber(number);
        } else if (value instanceof Boolean truth) {
            json.writeBoolean(truth);
        } else if (value instanceof RawText && exact) {
            json.writeStartObject();
            json.writeBinaryField(BYTES, RawText.bytesOf(value));
            json.writeEndObject();
        } else if (type instanceof Type.ListOf list) {
            json.writeStartArray();
            for (Object element : (List<?>) value) {
                write(list.element().type(), element, json, exact);
            }
            json.writeEndArray();
        } else if (type instanceof Type.MapOf map) {
            writeMap(map, (Map<?, ?>) value, json, exact);
        } else if (type instanceof Type.Struct struct) {
            json.writeStartObject();
            for (Column field : struct.fields()) {
                json.writeFieldName(field.name());
                write(field.type(), ((Map<?, ?>) value).get(field.name()), json, exact);
            }
            json.writeEndObject();
        } else {
            json.writeString(Values.text(type, value));
        }
    }

    /** A value as the text of one cell: JSON if it is nested. */
    public static String cellText(Type type, Object value) {
        if (!type.nested()) {
            return Values.text(type, value);
        }
        StringWriter text = new StringWriter();
        try (JsonGenerator json = FACTORY.createGenerator(text)) {
            write(type, value, json, false);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString();
    }

    static @Nullable Object parseCell(Type type, String text, TextReading reading) {
        if (!type.nested()) {
            return parseFlat(type, text);
        }
        String invalid = "Invalid " + Types.name(type) + " '" + Values.abbreviate(text) + "'. Write it as JSON.";
        try (JsonParser json = FACTORY.createParser(text)) {
            json.nextToken();
            Object value = read(type, json, reading);
            if (json.nextToken() != null) {
                throw ErrorCode.INVALID.error(invalid);
            }
            return value;
        } catch (IOException e) {
            throw ErrorCode.INVALID.error(invalid, e);
        }
    }

    /** @param entering is told each field before its value is read */
    static Object[] readObject(
            List<Column> columns, ColumnNames names, JsonParser json, TextReading reading, Consumer<Column> entering)
            throws IOException {
        Object[] values = new Object[columns.size()];
        BitSet seen = new BitSet(values.length);
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            int position = names.claim(name, seen);
            json.nextToken();
            entering.accept(columns.get(position));
            values[position] = readField(columns.get(position), json, reading);
        }
        names.requireAll(seen);
        reading.endObject(columns, seen);
        return values;
    }

    static String describe(JsonParser json) throws IOException {
        return switch (json.currentToken()) {
            case START_ARRAY -> "an array";
            case START_OBJECT -> "an object";
            case VALUE_STRING -> "the text '" + Values.abbreviate(json.getText()) + "'";
            default -> Values.abbreviate(json.getText()) + ", with no quotes";
        };
    }

    private static @Nullable Object readField(Column column, JsonParser json, TextReading reading) throws IOException {
        try {
            if (InputRules.isNumber(column.type()) && json.currentToken().isScalarValue()) {
                reading.checkSpelling(column, json.getText().strip());
            }
            Object value = read(column.type(), json, reading);
            if (value == null && column.required()) {
                throw ErrorCode.INVALID.error("A value is required");
            }
            return value;
        } catch (TidemarkException e) {
            throw InputErrors.inColumn(column, e);
        }
    }

    private static Map<?, ?> readMap(Type.MapOf map, JsonParser json, TextReading reading) throws IOException {
        Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
        Set<@Nullable Object> keys = new HashSet<>();
        boolean pairs = json.isExpectedStartArrayToken();
        while (!json.nextToken().isStructEnd()) {
            if (pairs
                    && (json.currentToken() != JsonToken.START_ARRAY
                            || json.nextToken().isStructEnd())) {
                throw ErrorCode.INVALID.error("Invalid map entry: write it as [key, value]");
            }
            if (!pairs) {
                reading.checkSpelling(map.key(), json.currentName().strip());
            }
            Object key = pairs
                    ? readField(map.key(), json, reading)
                    : Values.parse(map.key().type(), json.currentName());
            if (!keys.add(Values.comparable(key))) {
                throw ErrorCode.INVALID.error("Invalid map: the key '"
                        + (key instanceof byte[] ? json.currentName() : key) + "' is given twice");
            }
            json.nextToken();
            entries.put(key, readField(map.value(), json, reading));
            if (pairs && json.nextToken() != JsonToken.END_ARRAY) {
                throw ErrorCode.INVALID.error("Invalid map entry: write it as [key, value]");
            }
        }
        return entries;
    }

    private static void writeMap(Type.MapOf map, Map<?, ?> entries, JsonGenerator json, boolean exact)
            throws IOException {
        if (map.key().type().nested() || (exact && entries.keySet().stream().anyMatch(RawText.class::isInstance))) {
            json.writeStartArray();
            for (Map.Entry<?, ?> entry : entries.entrySet()) {
                json.writeStartArray();
                write(map.key().type(), entry.getKey(), json, exact);
                write(map.value().type(), entry.getValue(), json, exact);
                json.writeEndArray();
            }
            json.writeEndArray();
        } else {
            json.writeStartObject();
            for (Map.Entry<?, ?> entry : entries.entrySet()) {
                String name = Values.text(map.key().type(), entry.getKey());
                // Two such keys may show as one text, and a parser would drop an entry.
                json.writeFieldName(
                        entry.getKey() instanceof RawText && entries.size() > 1
                                ? name + " (" + HexFormat.of().formatHex(RawText.bytesOf(entry.getKey())) + ")"
                                : name);
                write(map.value().type(), entry.getValue(), json, exact);
            }
            json.writeEndObject();
        }
    }

    /** As {@link Values#parse}, for what a user wrote. */
    public static Object parseFlat(Type type, String text) {
        return Values.parse(type, withoutZeroFraction(type, text));
    }

    /** Data frames write a column of whole numbers as 1.0 once it has a null. */
    private static String withoutZeroFraction(Type type, String text) {
        return isWhole(type) && text.endsWith(".0") ? text.substring(0, text.length() - 2) : text;
    }

    private static boolean isWhole(Type type) {
        return type == Type.Primitive.LONG || type == Type.Primitive.INT;
    }
}
