package io.tidemark.format.schema;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.parquet.variant.Variant;
import org.jspecify.annotations.Nullable;

/** A variant is read as the text of its JSON, with the fields of each object in the order of their names. */
public final class Variants {
    private static final int MOST_DEPTH = 500;

    /** Offsets can name one value many times, so a few bytes could stand for a tree of any size. */
    private static final long MOST_BYTES_PER_STORED_BYTE = 256;

    private static final long BYTES_OF_A_NODE = 16;
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
    private static final JsonFactory JSON = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .build())
            .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
            .build();
    private static final ObjectMapper WRITER = new ObjectMapper(JSON);

    private final byte[] metadata;
    private long room;

    private Variants(byte[] metadata) {
        this.metadata = metadata;
        this.room = MOST_BYTES_PER_STORED_BYTE * metadata.length;
    }

    /** Takes the struct that a file stores, shredded or not. Throws a runtime exception if that is malformed. */
    public static String json(Map<?, ?> stored) {
        try {
            return WRITER.writeValueAsString(Objects.requireNonNullElse(
                    new Variants((byte[]) Objects.requireNonNull(stored.get("metadata"))).joined(stored),
                    NODES.nullNode()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** An object's field: text as it is, any other value as JSON, and null if it is null or missing. */
    public static @Nullable String field(String json, String name) {
        try (JsonParser parser = JSON.createParser(json)) {
            boolean isObject = parser.nextToken() == JsonToken.START_OBJECT;
            for (; isObject && parser.nextValue() != JsonToken.END_OBJECT; parser.skipChildren()) {
                if (parser.currentName().equals(name)) {
                    if (parser.currentToken().isScalarValue()) {
                        return parser.hasToken(JsonToken.VALUE_NULL) ? null : parser.getText();
                    }
                    int start = (int) parser.currentTokenLocation().getCharOffset();
                    parser.skipChildren();
                    return json.substring(
                            start, (int) parser.currentTokenLocation().getCharOffset() + 1);
                }
            }
            return null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Null if it has neither part, as for a field that an object lacks. */
    private @Nullable JsonNode joined(@Nullable Object group) {
        if (!(group instanceof Map<?, ?> parts)) {
            return null;
        }
        JsonNode rest = null;
        if (parts.get("value") instanceof byte[] encoded) {
            room += MOST_BYTES_PER_STORED_BYTE * encoded.length;
            rest = decoded(new Variant(encoded, metadata), 0);
        }
        Object typed = parts.get("typed_value");
        if (typed instanceof Map<?, ?> shredded) {
            Map<String, JsonNode> fields = new TreeMap<>();
            if (rest != null) {
                rest.forEachEntry(fields::put);
            }
            shredded.forEach((name, field) -> fields.compute((String) name, (same, unshredded) -> joined(field)));
            return new ObjectNode(NODES, fields);
        }
        if (typed instanceof List<?> elements) {
            ArrayNode array = NODES.arrayNode();
            elements.forEach(element -> array.add(Objects.requireNonNullElse(joined(element), NODES.nullNode())));
            return array;
        }
        return typed == null ? rest : flat(typed);
    }

    private JsonNode decoded(Variant value, int depth) {
        spend(BYTES_OF_A_NODE);
        if (depth > MOST_DEPTH) {
            throw new IllegalArgumentException("a variant has over " + MOST_DEPTH + " levels");
        }
        if (value.getType() == Variant.Type.OBJECT) {
            Map<String, JsonNode> fields = new TreeMap<>();
            for (int i = 0; i < value.numObjectElements(); i++) {
                Variant.ObjectField field = value.getFieldAtIndex(i);
                spend(field.key.length());
                fields.put(field.key, decoded(field.value, depth + 1));
            }
            return new ObjectNode(NODES, fields);
        }
        if (value.getType() == Variant.Type.ARRAY) {
            ArrayNode array = NODES.arrayNode();
            for (int i = 0; i < value.numArrayElements(); i++) {
                array.add(decoded(value.getElementAtIndex(i), depth + 1));
            }
            return array;
        }
        Object boxed = boxed(value);
        spend(RowSize.ofValue(boxed));
        return boxed == null ? NODES.nullNode() : flat(boxed);
    }

    private static @Nullable Object boxed(Variant value) {
        return switch (value.getType()) {
            case NULL, OBJECT, ARRAY -> null;
            case BOOLEAN -> value.getBoolean();
            case BYTE, SHORT, INT, LONG -> value.getLong();
            case FLOAT -> value.getFloat();
            case DOUBLE -> value.getDouble();
            case DECIMAL4, DECIMAL8, DECIMAL16 -> value.getDecimal();
            case STRING -> value.getString();
            case UUID -> value.getUUID();
            case DATE -> LocalDate.ofEpochDay(value.getInt());
            case TIME -> timeOfDay(value.getLong());
            case TIMESTAMP_TZ -> Micros.toInstant(value.getLong());
            case TIMESTAMP_NTZ -> Micros.toDateTime(value.getLong());
            case TIMESTAMP_NANOS_TZ -> ofNanos(value.getLong(), true);
            case TIMESTAMP_NANOS_NTZ -> ofNanos(value.getLong(), false);
            case BINARY -> {
                ByteBuffer buffer = value.getBinary();
                byte[] bytes = new byte[buffer.remaining()];
                buffer.get(bytes);
                yield bytes;
            }
        };
    }

    public static Object timeOfDay(long micros) {
        return DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.ofNanoOfDay(Math.multiplyExact(micros, 1000)));
    }

    public static Object ofNanos(long nanos, boolean zoned) {
        Instant time = Instant.EPOCH.plusNanos(nanos);
        return zoned ? time : LocalDateTime.ofInstant(time, ZoneOffset.UTC);
    }

    private static JsonNode flat(Object value) {
        if (value instanceof Boolean flag) {
            return NODES.booleanNode(flag);
        }
        if (value instanceof BigDecimal decimal) {
            // Shredding gives all of a field's numbers one scale.
            return DecimalNode.valueOf(decimal.stripTrailingZeros());
        }
        if (value instanceof Float single) {
            return NODES.numberNode(single.floatValue());
        }
        if (value instanceof Double number) {
            return NODES.numberNode(number.doubleValue());
        }
        return value instanceof Number whole
                ? NODES.numberNode(whole.longValue())
                : NODES.textNode(Values.text(Type.Primitive.STRING, value));
    }

    private void spend(long bytes) {
        room -= bytes;
        if (room < 0) {
            throw new IllegalArgumentException(
                    "a variant stands for over " + MOST_BYTES_PER_STORED_BYTE + " times its bytes");
        }
    }
}
