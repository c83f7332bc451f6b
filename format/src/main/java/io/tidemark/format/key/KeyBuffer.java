package io.tidemark.format.key;

import io.tidemark.core.Allowance;
import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.Micros;
import io.tidemark.format.schema.RawText;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Values;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A growing batch of keys, and the one place that knows their bytes. Unsigned byte order is value order, nulls first.
 *
 * <pre>
 * key      = {leading} last
 * leading  = 00 (null) | 01 fixed | 01 escaped 00
 * last     = nothing (null) | fixed | [00] bytes    the 00 only if the bytes are empty or start with 00
 * escaped  = bytes, with 00 as 01 01 and 01 as 01 02
 * fixed    = big-endian with the sign bit flipped; a negative float has all bits flipped; a UUID is its 16 bytes
 * </pre>
 *
 * So a one-column text key is nearly always the text itself, and a null one is empty.
 */
public final class KeyBuffer {
    static final byte NULL = 0;
    static final byte PRESENT = 1;
    static final byte UNREADABLE = 2;
    static final byte TERMINATOR = 0;
    static final byte ESCAPE = 1;
    static final int MAX_LONG_PRECISION = 18;
    private static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 16;
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int SHORT_BYTES = 2 * Long.BYTES;

    private byte[] bytes = new byte[64];
    private int[] offsets = new int[4];
    private int[] joinPlaces = {};
    private int size;
    private int count;
    private boolean signedZeros;
    private final Allowance memory;

    public KeyBuffer() {
        this(Allowance.CLAIMED);
    }

    /** @param memory is asked before the buffer grows */
    public KeyBuffer(Allowance memory) {
        this.memory = memory;
    }

    /** What helps to fill it asks the same. */
    public Allowance memory() {
        return memory;
    }

    /** For values that are to be read back, and not compared. */
    public static KeyBuffer keepingSignedZeros() {
        return keepingSignedZeros(Allowance.CLAIMED);
    }

    public static KeyBuffer keepingSignedZeros(Allowance memory) {
        KeyBuffer buffer = new KeyBuffer(memory);
        buffer.signedZeros = true;
        return buffer;
    }

    public static boolean hasFixedWidth(Type type) {
        return type != Type.Primitive.STRING && type != Type.Primitive.BINARY;
    }

    /** @param last whether this is the key's last column */
    public void put(Type type, @Nullable Object value, boolean last) {
        if (value == null) {
            putNull(last);
            return;
        }
        Values.check(type, value);
        if (type instanceof Type.Decimal decimal) {
            putUnscaled(decimal, Values.fit(decimal, (BigDecimal) value).unscaledValue(), last);
            return;
        }
        switch ((Type.Primitive) type) {
            case STRING -> putBytes(RawText.bytesOf(value), last);
            case BINARY -> putBytes((byte[]) value, last);
            case LONG -> putLong((Long) value, last);
            case INT -> putInt((Integer) value, last);
            case DOUBLE -> putDouble((Double) value, last);
            case FLOAT -> putFloat((Float) value, last);
            case BOOLEAN -> putBoolean((Boolean) value, last);
            case DATE -> putInt((int) ((LocalDate) value).toEpochDay(), last);
            case TIMESTAMP -> putLong(Micros.of((LocalDateTime) value), last);
            case TIMESTAMPTZ -> putLong(Micros.of((Instant) value), last);
            case UUID ->
                put128(((UUID) value).getMostSignificantBits(), ((UUID) value).getLeastSignificantBits(), last);
        }
    }

    public void putNull(boolean last) {
        if (!last) {
            reserve(1);
            bytes[size++] = NULL;
        }
    }

    /** In place of a value of fixed width that an entry carries, and that its type cannot hold. Only reading it back fails. */
    public void putUnreadable() {
        discardUnfinished();
        reserve(1);
        bytes[size++] = UNREADABLE;
    }

    public void putBoolean(boolean value, boolean last) {
        begin(1, last);
        bytes[size++] = (byte) (value ? 1 : 0);
    }

    public void putInt(int value, boolean last) {
        begin(Integer.BYTES, last);
        INTS.set(bytes, size, value ^ Integer.MIN_VALUE);
        size += Integer.BYTES;
    }

    public void putLong(long value, boolean last) {
        begin(Long.BYTES, last);
        LONGS.set(bytes, size, value ^ Long.MIN_VALUE);
        size += Long.BYTES;
    }

    public void putFloat(float value, boolean last) {
        // Adding zero turns -0 into 0, and floatToIntBits gives all NaNs one pattern, above infinity.
        int bits = Float.floatToIntBits(signedZeros ? value : value + 0.0f);
        putInt(bits < 0 ? bits ^ Integer.MAX_VALUE : bits, last);
    }

    public void putDouble(double value, boolean last) {
        long bits = Double.doubleToLongBits(signedZeros ? value : value + 0.0);
        putLong(bits < 0 ? bits ^ Long.MAX_VALUE : bits, last);
    }

    /** A UUID's halves, as they are. */
    public void put128(long high, long low, boolean last) {
        begin(2 * Long.BYTES, last);
        LONGS.set(bytes, size, high);
        LONGS.set(bytes, size + Long.BYTES, low);
        size += 2 * Long.BYTES;
    }

    /** A decimal's digits at the type's scale. */
    public void putUnscaled(Type.Decimal type, long unscaled, boolean last) {
        if (type.precision() <= MAX_LONG_PRECISION) {
            putLong(unscaled, last);
        } else {
            put128((unscaled >> (Long.SIZE - 1)) ^ Long.MIN_VALUE, unscaled, last);
        }
    }

    void putUnscaled(Type.Decimal type, BigInteger unscaled, boolean last) {
        if (unscaled.bitLength() < Long.SIZE) {
            putUnscaled(type, unscaled.longValue(), last);
        } else {
            put128(unscaled.shiftRight(Long.SIZE).longValue() ^ Long.MIN_VALUE, unscaled.longValue(), last);
        }
    }

    /** Binary, or text as UTF-8. */
    public void putBytes(byte[] source, int start, int length, boolean last) {
        if (last) {
            reserve(length + 1L);
            if (needsLeadingZero(source, start, start + length)) {
                bytes[size++] = 0;
            }
            size = copy(source, start, length, bytes, size);
        } else {
            putEscaped(source, start, length);
        }
    }

    /** Appends a key of another buffer, as a part of the current key. */
    public void putEncoded(KeyBatch source, int index) {
        int start = source.offsets()[index];
        int length = source.offsets()[index + 1] - start;
        reserve(length);
        size = copy(source.bytes(), start, length, bytes, size);
    }

    /** Replaces the contents with keys made of the same-numbered keys of each part. */
    public void join(List<KeyBatch> parts) {
        int[] places = layOut(parts, 0);
        parts.forEach(part -> copyEach(part, bytes, places));
    }

    /** The same, behind keys that become a leading column of bytes. Returns false, having done nothing, if one needs an escape. */
    boolean joinBehind(KeyBatch keys, List<KeyBatch> parts) {
        if (needsEscape(keys.bytes(), keys.offsets()[0], keys.offsets()[keys.count()])) {
            return false;
        }
        int[] places = layOut(Stream.concat(Stream.of(keys), parts.stream()).toList(), 2);
        putEach(PRESENT, bytes, places, count);
        copyEach(keys, bytes, places);
        putEach(TERMINATOR, bytes, places, count);
        parts.forEach(part -> copyEach(part, bytes, places));
        return true;
    }

    /** Makes room for joined keys that each have this many more bytes, and returns where they begin. */
    private int[] layOut(List<KeyBatch> parts, int more) {
        clear();
        int keys = parts.get(0).count();
        reserve((long) more * keys
                + parts.stream()
                        .mapToLong(part -> part.offsets()[keys] - part.offsets()[0])
                        .sum());
        reserveKeys(keys);
        int[] ends = offsets;
        for (int i = 0; i <= keys; i++) {
            ends[i] = more * i;
        }
        for (KeyBatch part : parts) {
            int[] its = part.offsets();
            int first = its[0];
            for (int i = 0; i <= keys; i++) {
                ends[i] += its[i] - first;
            }
        }
        size = ends[keys];
        count = keys;
        joinPlaces = joinPlaces.length < keys ? new int[offsets.length] : joinPlaces;
        System.arraycopy(ends, 0, joinPlaces, 0, keys);
        return joinPlaces;
    }

    /** A part at a time, since a loop over rows would look each part's arrays up anew. */
    private static void copyEach(KeyBatch part, byte[] target, int[] places) {
        byte[] source = part.bytes();
        int[] bounds = part.offsets();
        for (int i = 0, keys = part.count(); i < keys; i++) {
            int length = bounds[i + 1] - bounds[i];
            System.arraycopy(source, bounds[i], target, places[i], length);
            places[i] += length;
        }
    }

    private static void putEach(byte value, byte[] target, int[] places, int keys) {
        for (int i = 0; i < keys; i++) {
            target[places[i]++] = value;
        }
    }

    private static boolean needsEscape(byte[] source, int start, int end) {
        long borrows = 0;
        int at = start;
        for (; at <= end - Long.BYTES; at += Long.BYTES) {
            borrows |= borrowsOf((long) WORDS.get(source, at));
        }
        for (; at < end; at++) {
            borrows |= borrowsOf(source[at] | -1L << Byte.SIZE);
        }
        return borrows != 0;
    }

    /** Subtracting 2 from each byte of a word sets a top bit that was clear only if some byte is 0 or 1. */
    private static long borrowsOf(long word) {
        return (word - 0x0202020202020202L) & ~word & 0x8080808080808080L;
    }

    /** As the next, for a column that is not the last. */
    public void putAllLeading(byte[] source, int[] bounds, int gap, int from, int to) {
        reserveKeys(to - from);
        reserve(2L * (bounds[to] - bounds[from] + to - from) + Long.BYTES);
        byte[] target = bytes;
        int[] ends = offsets;
        int slot = count + 1 - from;
        int end = size;
        for (int i = from; i < to; i++) {
            int start = bounds[i] + gap;
            target[end] = PRESENT;
            end = escape(source, start, bounds[i + 1] - start, target, end + 1);
            ends[slot + i] = end;
        }
        size = end;
        count += to - from;
    }

    /** Appends whole keys of little-endian numbers that lie side by side, as {@link #putLong} and {@link #endKey} would. */
    public void putAllLongs(byte[] source, int start, int values, boolean last) {
        int width = last ? Long.BYTES : 1 + Long.BYTES;
        reserveKeys(values);
        reserve((long) width * values);
        byte[] target = bytes;
        int[] ends = offsets;
        int slot = count + 1;
        int end = size;
        for (int i = 0; i < values; i++) {
            target[end] = PRESENT;
            end += width;
            LONGS.set(target, end - Long.BYTES, (long) WORDS.get(source, start + Long.BYTES * i) ^ Long.MIN_VALUE);
            ends[slot + i] = end;
        }
        size = end;
        count += values;
    }

    /**
     * Appends whole one-column keys of binary or text, as {@link #putBytes} and {@link #endKey} would, but faster. Value
     * {@code i} is {@code source[bounds[i] + gap, bounds[i + 1])}.
     */
    public void putAll(byte[] source, int[] bounds, int gap, int from, int to) {
        reserveKeys(to - from);
        reserve((long) bounds[to] - bounds[from] + (to - from) + SHORT_BYTES);
        byte[] target = bytes;
        int[] ends = offsets;
        int slot = count + 1 - from;
        int end = size;
        for (int i = from; i < to; i++) {
            end = copyAsLast(source, bounds[i] + gap, bounds[i + 1], target, end);
            ends[slot + i] = end;
        }
        size = end;
        count += to - from;
    }

    /** As {@link #putAll(byte[], int[], int, int, int)}, for the values whose indexes are {@code indexes[from]} and so on. */
    public void putPicked(byte[] source, int[] bounds, int gap, int[] indexes, int from, int to) {
        reserveKeys(to - from);
        reserve(bytesOfPicked(bounds, indexes, from, to) + (to - from));
        byte[] target = bytes;
        int[] ends = offsets;
        int slot = count + 1 - from;
        int end = size;
        for (int i = from; i < to; i++) {
            end = copyAsLast(source, bounds[indexes[i]] + gap, bounds[indexes[i] + 1], target, end);
            ends[slot + i] = end;
        }
        size = end;
        count += to - from;
    }

    private static int copyAsLast(byte[] source, int start, int end, byte[] target, int offset) {
        int at = offset;
        if (needsLeadingZero(source, start, end)) {
            target[at++] = 0;
        }
        return copy(source, start, end - start, target, at);
    }

    private static boolean needsLeadingZero(byte[] source, int start, int end) {
        return start == end || source[start] == 0;
    }

    /** Whether {@link #putAll(byte[], int[], int, int, int)} would only copy these values. */
    public static boolean areOwnKeys(byte[] source, int[] bounds, int gap, int from, int to) {
        for (int i = from; i < to; i++) {
            if (needsLeadingZero(source, bounds[i] + gap, bounds[i + 1])) {
                return false;
            }
        }
        return true;
    }

    private static long bytesOfPicked(int[] bounds, int[] indexes, int from, int to) {
        long total = SHORT_BYTES;
        for (int i = from; i < to; i++) {
            total += bounds[indexes[i] + 1] - bounds[indexes[i]];
        }
        return total;
    }

    /** Appends keys of another buffer as whole keys: those whose indexes are {@code indexes[from]} and so on. */
    public void putAll(KeyBuffer source, int[] indexes, int from, int to) {
        reserveKeys(to - from);
        byte[] sourceBytes = source.bytes;
        int[] bounds = source.offsets;
        reserve(bytesOfPicked(bounds, indexes, from, to));
        byte[] target = bytes;
        int[] ends = offsets;
        int slot = count + 1 - from;
        int end = size;
        for (int i = from; i < to; i++) {
            int start = bounds[indexes[i]];
            end = copy(sourceBytes, start, bounds[indexes[i] + 1] - start, target, end);
            ends[slot + i] = end;
        }
        size = end;
        count += to - from;
    }

    private void reserveKeys(int more) {
        if (count + more >= offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * count + more + 1);
        }
    }

    public void endKey() {
        if (++count == offsets.length) {
            offsets = Arrays.copyOf(offsets, count * 2);
        }
        offsets[count] = size;
    }

    public int count() {
        return count;
    }

    public int sizeInBytes() {
        return size;
    }

    /** A view that lasts until the next change. */
    public KeyBatch batch() {
        return new KeyBatch(bytes, offsets, count);
    }

    public void clear() {
        size = 0;
        count = 0;
    }

    /** Forgets the columns put since the last {@link #endKey}. */
    void discardUnfinished() {
        size = offsets[count];
    }

    byte[] toByteArray() {
        return Arrays.copyOf(bytes, size);
    }

    private void putBytes(byte[] value, boolean last) {
        putBytes(value, 0, value.length, last);
    }

    private void putEscaped(byte[] source, int start, int length) {
        begin(2L * length + Long.BYTES, false);
        size = escape(source, start, length, bytes, size);
    }

    /** Returns the end in the target, after the terminator. */
    private static int escape(byte[] source, int start, int length, byte[] target, int offset) {
        int end = offset;
        if (start + length <= source.length - Long.BYTES && copiesUnescaped(source, start, length, target, end)) {
            end += length;
        } else {
            for (int i = start; i < start + length; i++) {
                byte next = source[i];
                if (next == TERMINATOR || next == ESCAPE) {
                    target[end++] = ESCAPE;
                    next++;
                }
                target[end++] = next;
            }
        }
        target[end] = TERMINATOR;
        return end + 1;
    }

    /** Copies whole words, and returns whether none of the value's bytes needs an escape. */
    private static boolean copiesUnescaped(byte[] source, int start, int length, byte[] target, int offset) {
        long borrows = 0;
        int done = 0;
        for (; length - done > Long.BYTES; done += Long.BYTES) {
            long word = (long) WORDS.get(source, start + done);
            WORDS.set(target, offset + done, word);
            borrows |= borrowsOf(word);
        }
        int halfBits = Byte.SIZE / 2 * (length - done);
        long last = (long) WORDS.get(source, start + done) | (-1L << halfBits << halfBits);
        WORDS.set(target, offset + done, last);
        return (borrows | borrowsOf(last)) == 0;
    }

    /** Returns the end in the target. Short keys move as two whole words, which spares a branch on their length. */
    private static int copy(byte[] source, int start, int length, byte[] target, int offset) {
        if (length <= SHORT_BYTES && start <= source.length - SHORT_BYTES && offset <= target.length - SHORT_BYTES) {
            WORDS.set(target, offset, (long) WORDS.get(source, start));
            WORDS.set(target, offset + Long.BYTES, (long) WORDS.get(source, start + Long.BYTES));
        } else {
            System.arraycopy(source, start, target, offset, length);
        }
        return offset + length;
    }

    private void begin(long valueBytes, boolean last) {
        reserve(valueBytes + 1);
        if (!last) {
            bytes[size++] = PRESENT;
        }
    }

    private void reserve(long more) {
        if (more > bytes.length - size) {
            grow(size + more);
        }
    }

    private void grow(long needed) {
        if (needed > MAX_ARRAY_LENGTH) {
            throw ErrorCode.TOO_LARGE.error("Cannot hold more than 2 GB of keys in one batch");
        }
        int length = (int) Math.min(MAX_ARRAY_LENGTH, Math.max(needed, 2L * bytes.length));
        bytes = memory.spend(length - bytes.length, () -> Arrays.copyOf(bytes, length));
    }
}
