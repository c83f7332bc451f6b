package io.tidemark.format.key;

import io.tidemark.format.schema.Micros;
import io.tidemark.format.schema.RawText;
import io.tidemark.format.schema.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads back, one at a time, the values that a {@link KeyBuffer} has made one key of. */
public final class KeyReader {
    private interface Maker {
        Object make(byte[] source, int start, int length);
    }

    private final byte[] bytes;
    private final ByteBuffer rest;

    /** The key runs from {@code start} to the end of the bytes. */
    public KeyReader(byte[] bytes, int start) {
        this.bytes = bytes;
        this.rest = ByteBuffer.wrap(bytes).position(start);
    }

    public @Nullable Object next(Type type, boolean last) {
        if (last ? !rest.hasRemaining() : rest.get() == KeyBuffer.NULL) {
            return null;
        }
        if (type instanceof Type.Decimal decimal) {
            return decimal(decimal);
        }
        return switch ((Type.Primitive) type) {
            case STRING -> variable(last, RawText::orString);
            case BINARY -> variable(last, (source, start, length) -> Arrays.copyOfRange(source, start, start + length));
            case LONG -> Long.valueOf(nextLong());
            case INT -> Integer.valueOf(nextInt());
            case DOUBLE -> {
                long bits = nextLong();
                yield Double.valueOf(Double.longBitsToDouble(bits < 0 ? bits ^ Long.MAX_VALUE : bits));
            }
            case FLOAT -> {
                int bits = nextInt();
                yield Float.valueOf(Float.intBitsToFloat(bits < 0 ? bits ^ Integer.MAX_VALUE : bits));
            }
            case BOOLEAN -> Boolean.valueOf(rest.get() != 0);
            case DATE -> LocalDate.ofEpochDay(nextInt());
            case TIMESTAMP -> Micros.toDateTime(nextLong());
            case TIMESTAMPTZ -> Micros.toInstant(nextLong());
            case UUID -> new UUID(rest.getLong(), rest.getLong());
        };
    }

    /** Passes the next value and returns true, if it was {@linkplain KeyBuffer#putUnreadable unreadable}. */
    public boolean skipsUnreadable(Type type, boolean last) {
        boolean marked = (!last || (rest.remaining() == 1 && KeyBuffer.hasFixedWidth(type)))
                && bytes[rest.position()] == KeyBuffer.UNREADABLE;
        rest.position(rest.position() + (marked ? 1 : 0));
        return marked;
    }

    /** After a value of fixed width, where it ends. */
    int position() {
        return rest.position();
    }

    private int nextInt() {
        return rest.getInt() ^ Integer.MIN_VALUE;
    }

    private long nextLong() {
        return rest.getLong() ^ Long.MIN_VALUE;
    }

    private BigDecimal decimal(Type.Decimal type) {
        if (type.precision() <= KeyBuffer.MAX_LONG_PRECISION) {
            return BigDecimal.valueOf(nextLong(), type.scale());
        }
        byte[] digits = new byte[2 * Long.BYTES];
        rest.get(digits);
        digits[0] ^= Byte.MIN_VALUE;
        return new BigDecimal(new BigInteger(digits), type.scale());
    }

    private Object variable(boolean last, Maker maker) {
        int start = rest.position();
        if (last) {
            int first = bytes[start] == 0 ? start + 1 : start;
            return maker.make(bytes, first, bytes.length - first);
        }
        int end = start;
        while ((bytes[end] & ~KeyBuffer.ESCAPE) != 0) {
            end++;
        }
        if (bytes[end] == KeyBuffer.TERMINATOR) {
            rest.position(end + 1);
            return maker.make(bytes, start, end - start);
        }
        end = CoveringKeys.endOfKey(bytes, end, bytes.length) - 1;
        rest.position(end + 1);
        byte[] value = new byte[end - start];
        int length = 0;
        for (int at = start; at < end; at++) {
            value[length++] = bytes[at] == KeyBuffer.ESCAPE ? (byte) (bytes[++at] - 1) : bytes[at];
        }
        return maker.make(value, 0, length);
    }
}
