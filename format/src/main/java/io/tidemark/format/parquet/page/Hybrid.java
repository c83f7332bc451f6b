package io.tidemark.format.parquet.page;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;

/**
 * Parquet's encoding of levels and dictionary ids.
 *
 * <pre>run = varint(count * 2) value | varint(groups * 2 + 1) bit-packed groups of 8 values</pre>
 */
public final class Hybrid {
    private Hybrid() {}

    public static int bitWidth(int maxValue) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(maxValue);
    }

    /** Whether the first run already gives {@code count} times the level, as in a page with no nulls. */
    static boolean isOneRun(ByteBuffer data, int level, int count) {
        if (count == 0) {
            return true;
        }
        ByteBuffer peek = data.duplicate();
        int header = varint(peek);
        return (header & 1) == 0 && header >>> 1 >= count && peek.get() == level;
    }

    /** Throws if the data is short or holds a value above {@code maxValue}. */
    static void decode(ByteBuffer data, int bitWidth, int[] target, int count, int maxValue) {
        checkWidth(bitWidth);
        for (int done = 0; done < count; ) {
            int header = varint(data);
            boolean packed = (header & 1) == 1;
            int length = (int) Math.min(count - done, (header >>> 1) * (packed ? 8L : 1L));
            if (packed) {
                unpack(data, bitWidth, target, done, length);
            } else {
                Arrays.fill(target, done, done + length, repeatedValue(data, bitWidth));
            }
            done += length;
        }
        int outOfRange = 0;
        for (int i = 0; i < count; i++) {
            outOfRange |= target[i] | (maxValue - target[i]);
        }
        checkRange(outOfRange, maxValue);
    }

    /** One value, found by stepping over the runs before it. Throws as {@link #decode} does. */
    static int valueAt(ByteBuffer encoded, int bitWidth, int index, int maxValue) {
        checkWidth(bitWidth);
        ByteBuffer data = encoded.duplicate();
        for (long left = index; ; ) {
            int header = varint(data);
            boolean packed = (header & 1) == 1;
            long length = (header >>> 1) * (packed ? 8L : 1L);
            if (left < length) {
                int value = packed ? packedValue(data, bitWidth, left) : repeatedValue(data, bitWidth);
                checkRange(value | (maxValue - value), maxValue);
                return value;
            }
            data.position(Math.toIntExact(data.position() + (packed ? length * bitWidth / 8 : (bitWidth + 7) / 8)));
            left -= length;
        }
    }

    private static int packedValue(ByteBuffer data, int bitWidth, long index) {
        long bit = index * bitWidth;
        int at = Math.toIntExact(data.position() + (bit >>> 3));
        Objects.checkFromIndexSize(at, ((bit & 7) + bitWidth + 7) / 8, data.limit());
        return (int) ((LittleEndian.getUpTo8(data.array(), at, Long.BYTES) >>> (bit & 7)) & ((1L << bitWidth) - 1));
    }

    private static void checkWidth(int bitWidth) {
        if (bitWidth < 0 || bitWidth > Integer.SIZE) {
            throw new IllegalArgumentException("values cannot be " + bitWidth + " bits wide");
        }
    }

    private static void checkRange(int negativeIfOutside, int maxValue) {
        if (negativeIfOutside < 0) {
            throw new IllegalArgumentException("a level or dictionary id is above " + maxValue);
        }
    }

    private static void unpack(ByteBuffer data, int bitWidth, int[] target, int offset, int count) {
        byte[] bytes = data.array();
        int start = data.position();
        // Some writers leave out the padding of the last group, so only the bytes in use must be there.
        data.position(Math.toIntExact(start + ((long) count * bitWidth + 7) / 8));
        long mask = (1L << bitWidth) - 1;
        long bit = 0;
        for (int i = 0; i < count; i++, bit += bitWidth) {
            int at = start + (int) (bit >>> 3);
            long word = LittleEndian.getUpTo8(bytes, at, Long.BYTES);
            target[offset + i] = (int) ((word >>> (bit & 7)) & mask);
        }
    }

    private static int repeatedValue(ByteBuffer data, int bitWidth) {
        int value = 0;
        for (int shift = 0; shift < bitWidth; shift += 8) {
            value |= (data.get() & 0xFF) << shift;
        }
        return value;
    }

    private static int varint(ByteBuffer data) {
        int value = 0;
        for (int shift = 0; shift < Integer.SIZE; shift += 7) {
            byte next = data.get();
            value |= (next & 0x7F) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new IllegalArgumentException("a run's length does not end");
    }
}
