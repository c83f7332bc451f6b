package io.tidemark.format.text;

import com.google.flatbuffers.FlatBufferBuilder;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Micros;
import io.tidemark.format.schema.RawText;
import io.tidemark.format.schema.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.KeyValue;
import org.jspecify.annotations.Nullable;

/** One column's values for the next batch, laid out as Arrow's buffers. */
final class ArrowColumn {
    private static final int DECIMAL_BYTES = 16;
    private static final Map<String, String> UUID_NOTES =
            Map.of("ARROW:extension:name", "arrow.uuid", "ARROW:extension:metadata", "");

    private final String name;
    private final Type type;
    private final boolean required;
    private final List<ArrowColumn> children;
    /** Of each value in bytes, or 0 if it has none or they differ. */
    private final int width;

    private final BitSet nulls = new BitSet();
    private final BitSet truths = new BitSet();
    private ByteBuffer offsets = buffer(0);
    private ByteBuffer values = buffer(0);
    private int count;

    ArrowColumn(Column column) {
        this(column.name(), column.type(), column.required());
    }

    private ArrowColumn(String name, Type type, boolean required) {
        this.name = name;
        this.type = type;
        this.required = required;
        this.children = childrenOf(type);
        this.width = widthOf(type);
        clear();
    }

    /** Returns about how many bytes it took. */
    long add(@Nullable Object value) {
        long bytes = Integer.BYTES + width;
        if (value == null) {
            nulls.set(count);
        }
        if (width > 0) {
            values = withRoom(values, width);
            putFixed(value);
        } else if (type == Type.Primitive.BOOLEAN) {
            truths.set(count, Boolean.TRUE.equals(value));
        } else if (type.nested()) {
            bytes += addParts(value);
        } else {
            if (value != null) {
                byte[] stored = value instanceof String text
                        ? text.getBytes(StandardCharsets.UTF_8)
                        : value instanceof byte[] binary ? binary : RawText.bytesOf(value);
                values = withRoom(values, stored.length).put(stored);
                bytes += stored.length;
            }
            offsets = withRoom(offsets, Integer.BYTES).putInt(values.position());
        }
        count++;
        return bytes;
    }

    /** This column and all within it, in the order in which a batch lists them. */
    Stream<ArrowColumn> flattened() {
        return Stream.concat(Stream.of(this), children.stream().flatMap(ArrowColumn::flattened));
    }

    int count() {
        return count;
    }

    int nullCount() {
        return nulls.cardinality();
    }

    /** They last until the next value is added. */
    void listBuffers(List<ByteBuffer> buffers) {
        BitSet valid = (BitSet) nulls.clone();
        valid.flip(0, count);
        buffers.add(nulls.isEmpty() ? buffer(0) : bits(valid));
        if (type == Type.Primitive.BOOLEAN) {
            buffers.add(bits(truths));
            return;
        }
        if (width == 0 && !(type instanceof Type.Struct)) {
            buffers.add(offsets.duplicate().flip());
        }
        if (!type.nested()) {
            buffers.add(values.duplicate().flip());
        }
    }

    /** Leaves the columns within it as they are. */
    void clear() {
        count = 0;
        nulls.clear();
        truths.clear();
        offsets = withRoom(offsets.clear(), Integer.BYTES).putInt(0);
        // Or each column would keep the room of its largest value.
        values = values.capacity() > 4L * values.position() ? buffer(0) : values.clear();
    }

    int describe(FlatBufferBuilder out) {
        int nameAt = out.createString(name);
        int childrenAt = Field.createChildrenVector(
                out, children.stream().mapToInt(child -> child.describe(out)).toArray());
        int notesAt = describeNotes(out, type == Type.Primitive.UUID ? UUID_NOTES : Map.of());
        ArrowType described = ArrowType.of(type, out);
        return Field.createField(out, nameAt, !required, described.kind(), described.at(), 0, childrenAt, notesAt);
    }

    static int describeNotes(FlatBufferBuilder out, Map<String, String> notes) {
        return notes.isEmpty()
                ? 0
                : out.createVectorOfTables(new TreeMap<>(notes)
                        .entrySet().stream()
                                .mapToInt(note -> KeyValue.createKeyValue(
                                        out, out.createString(note.getKey()), out.createString(note.getValue())))
                                .toArray());
    }

    private long addParts(@Nullable Object value) {
        long bytes = 0;
        if (type instanceof Type.Struct) {
            for (ArrowColumn field : children) {
                bytes += field.add(
                        value instanceof Map.Entry<?, ?> entry
                                ? (field.required ? entry.getKey() : entry.getValue())
                                : value == null ? null : ((Map<?, ?>) value).get(field.name));
            }
            return bytes;
        }
        ArrowColumn elements = children.get(0);
        if (value != null) {
            for (Object element : value instanceof Map<?, ?> map ? map.entrySet() : (List<?>) value) {
                bytes += elements.add(element);
            }
        }
        offsets = withRoom(offsets, Integer.BYTES).putInt(elements.count);
        return bytes;
    }

    private void putFixed(@Nullable Object value) {
        if (value == null) {
            values.put(new byte[width]);
        } else if (type instanceof Type.Primitive primitive) {
            switch (primitive) {
                case INT -> values.putInt((Integer) value);
                case LONG -> values.putLong((Long) value);
                case FLOAT -> values.putFloat((Float) value);
                case DOUBLE -> values.putDouble((Double) value);
                case DATE -> values.putInt(Math.toIntExact(((LocalDate) value).toEpochDay()));
                case TIMESTAMP -> values.putLong(Micros.of((LocalDateTime) value));
                case TIMESTAMPTZ -> values.putLong(Micros.of((Instant) value));
                case UUID ->
                    values.putLong(Long.reverseBytes(((UUID) value).getMostSignificantBits()))
                            .putLong(Long.reverseBytes(((UUID) value).getLeastSignificantBits()));
                case BOOLEAN, STRING, BINARY -> throw new IllegalStateException(type + " has no width");
            }
        } else {
            BigInteger unscaled =
                    ((BigDecimal) value).setScale(((Type.Decimal) type).scale()).unscaledValue();
            values.putLong(unscaled.longValue())
                    .putLong(unscaled.shiftRight(Long.SIZE).longValue());
        }
    }

    /** A null struct has nulls in all its fields, so only a map's entries and keys are required. */
    private static List<ArrowColumn> childrenOf(Type type) {
        if (type instanceof Type.ListOf list) {
            return List.of(new ArrowColumn("element", list.element().type(), false));
        }
        if (type instanceof Type.MapOf map) {
            ArrowColumn entries = new ArrowColumn("entries", new Type.Struct(List.of()), true);
            entries.children.add(new ArrowColumn("key", map.key().type(), true));
            entries.children.add(new ArrowColumn("value", map.value().type(), false));
            return List.of(entries);
        }
        List<ArrowColumn> fields = new ArrayList<>();
        if (type instanceof Type.Struct struct) {
            struct.fields().forEach(field -> fields.add(new ArrowColumn(field.name(), field.type(), false)));
        }
        return fields;
    }

    private static int widthOf(Type type) {
        if (type instanceof Type.Primitive primitive) {
            return switch (primitive) {
                case INT, FLOAT, DATE -> Integer.BYTES;
                case LONG, DOUBLE, TIMESTAMP, TIMESTAMPTZ -> Long.BYTES;
                case UUID -> 2 * Long.BYTES;
                case BOOLEAN, STRING, BINARY -> 0;
            };
        }
        return type.nested() ? 0 : DECIMAL_BYTES;
    }

    private ByteBuffer bits(BitSet set) {
        return ByteBuffer.wrap(Arrays.copyOf(set.toByteArray(), (count + 7) / 8));
    }

    private static ByteBuffer withRoom(ByteBuffer buffer, int bytes) {
        return buffer.remaining() >= bytes
                ? buffer
                : buffer(Math.addExact(buffer.position() + buffer.position() / 2, bytes))
                        .put(buffer.flip());
    }

    private static ByteBuffer buffer(int bytes) {
        return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
