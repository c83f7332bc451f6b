package io.tidemark.format.parquet.write;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.format.parquet.footer.Physical;
import io.tidemark.format.parquet.value.Int96;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Micros;
import io.tidemark.format.schema.RawText;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.format.schema.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Checks one field of a row and takes it apart into the entries of its stored columns. */
final class FieldWriter {
    private final Column column;
    private final FileField field;
    private final String name;
    private final FieldWriter[] children;
    private final LeafWriter leaf;

    FieldWriter(Column column, FileField field, String parent, List<LeafWriter> leaves) {
        this.column = column;
        this.field = field;
        this.name = parent + column.name();
        List<Column> inner = Types.children(column.type());
        this.children = new FieldWriter[inner.size()];
        Arrays.setAll(
                children, i -> new FieldWriter(inner.get(i), field.children().get(i), name + ".", leaves));
        this.leaf = leaves.get(field.firstLeaf().index());
    }

    void write(@Nullable Object value, int repetition) {
        if (value == null) {
            if (field.required()) {
                throw invalid("it is required, so it cannot be null");
            }
            writeAbsent(repetition, field.definition() - 1);
        } else if (children.length == 0) {
            writeFlat(value, repetition);
        } else if (column.type() instanceof Type.ListOf && value instanceof List<?> list) {
            writeList(list, repetition);
        } else if (column.type() instanceof Type.MapOf && value instanceof Map<?, ?> map) {
            writeMap(map, repetition);
        } else if (column.type() instanceof Type.Struct && value instanceof Map<?, ?> struct) {
            writeStruct(struct, repetition);
        } else {
            throw wrongClass(value);
        }
    }

    private void writeFlat(Object value, int repetition) {
        try {
            if (column.type() instanceof Type.Decimal decimal) {
                writeDecimal(Values.fit(decimal, (BigDecimal) value).unscaledValue(), repetition);
                return;
            }
            if (field.firstLeaf().physical() == Physical.INT96) {
                leaf.writeBytes(Int96.encode(value), repetition);
                return;
            }
            switch ((Type.Primitive) column.type()) {
                case STRING -> {
                    leaf.writeBytes(RawText.bytesOf(value), repetition);
                    if (value instanceof RawText) {
                        leaf.omitBounds();
                    }
                }
                case BINARY -> leaf.writeBytes((byte[]) value, repetition);
                case BOOLEAN -> leaf.writeNumber((Boolean) value ? 1 : 0, repetition);
                case INT -> leaf.writeNumber((Integer) value, repetition);
                case LONG -> leaf.writeNumber((Long) value, repetition);
                case FLOAT -> leaf.writeNumber(Float.floatToRawIntBits((Float) value), repetition);
                case DOUBLE -> leaf.writeNumber(Double.doubleToRawLongBits((Double) value), repetition);
                case DATE -> leaf.writeNumber(Math.toIntExact(((LocalDate) value).toEpochDay()), repetition);
                case TIMESTAMP -> leaf.writeNumber(Micros.of((LocalDateTime) value), repetition);
                case TIMESTAMPTZ -> leaf.writeNumber(Micros.of((Instant) value), repetition);
                case UUID -> leaf.writeBytes(bytes((UUID) value), repetition);
            }
        } catch (ClassCastException e) {
            throw wrongClass(value);
        } catch (ArithmeticException e) {
            throw invalid(value + " is out of range, or finer than a microsecond");
        } catch (TidemarkException e) {
            throw e.code().error("In column '" + name + "': " + e.getMessage(), e);
        }
    }

    private void writeDecimal(BigInteger unscaled, int repetition) {
        if (field.firstLeaf().physical() != Physical.FIXED_LEN_BYTE_ARRAY) {
            leaf.writeNumber(unscaled.longValueExact(), repetition);
            return;
        }
        byte[] shortest = unscaled.toByteArray();
        byte[] padded = new byte[field.firstLeaf().width()];
        Arrays.fill(padded, (byte) (unscaled.signum() < 0 ? -1 : 0));
        System.arraycopy(shortest, 0, padded, padded.length - shortest.length, shortest.length);
        leaf.writeBytes(padded, repetition);
    }

    private void writeList(List<?> list, int repetition) {
        if (list.isEmpty()) {
            writeAbsent(repetition, field.definition());
        }
        int level = repetition;
        for (Object element : list) {
            children[0].write(element, level);
            level = field.repetition() + 1;
        }
    }

    private void writeMap(Map<?, ?> map, int repetition) {
        if (map.isEmpty()) {
            writeAbsent(repetition, field.definition());
        }
        int level = repetition;
        for (Map.Entry<?, ?> entry : map.entrySet()) {
            children[0].write(entry.getKey(), level);
            children[1].write(entry.getValue(), level);
            level = field.repetition() + 1;
        }
    }

    private void writeStruct(Map<?, ?> struct, int repetition) {
        int known = 0;
        for (FieldWriter child : children) {
            known += struct.containsKey(child.column.name()) ? 1 : 0;
            child.write(struct.get(child.column.name()), repetition);
        }
        if (known < struct.size()) {
            throw invalid("some of the fields " + struct.keySet() + " are not in " + Types.name(column.type()));
        }
    }

    private void writeAbsent(int repetition, int definition) {
        if (children.length == 0) {
            leaf.writeNull(repetition, definition);
        }
        for (FieldWriter child : children) {
            child.writeAbsent(repetition, definition);
        }
    }

    private static byte[] bytes(UUID value) {
        return ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(value.getMostSignificantBits())
                .putLong(value.getLeastSignificantBits())
                .array();
    }

    private TidemarkException wrongClass(Object value) {
        return invalid("its type is " + Types.name(column.type()) + ", so its class must be "
                + Values.javaClass(column.type()).getSimpleName() + ", not "
                + value.getClass().getSimpleName());
    }

    private TidemarkException invalid(String problem) {
        return ErrorCode.INVALID.error("Invalid value for column '" + name + "': " + problem);
    }
}
