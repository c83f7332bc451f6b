package io.tidemark.format.run;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;

/**
 * Packs unsigned numbers of up to 48 bits, lowest bit first. Every call may touch {@link #PADDING} bytes past its end.
 *
 * <pre>
 * packed(n, width) = n numbers of that many bits, then zeros up to a byte
 * stream(n)        = for every 64 numbers, or fewer at the end: width:u8 packed
 * </pre>
 */
final class Bits {
    static final int PADDING = Long.BYTES;
    static final int GROUP = 64;

    private static final int MAX_WIDTH = 48;
    private static final int WIDEST_PAIRED = 28;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Bits() {}

    static long getLong(byte[] bytes, int at) {
        return (long) LONG.get(bytes, at);
    }

    static void putLong(byte[] bytes, int at, long value) {
        LONG.set(bytes, at, value);
    }

    static int maxStreamBytes(int count) {
        return count * (MAX_WIDTH / Byte.SIZE) + count / GROUP + 1;
    }

    /** Returns the position after the stream. */
    static int writeStream(long[] values, int from, int to, byte[] target, int start) {
        int at = start;
        for (int first = from; first < to; first += GROUP) {
            at = writeGroup(values, first, Math.min(to, first + GROUP), target, at);
        }
        return at;
    }

    /** Returns the position after the stream. */
    static int readStream(byte[] source, int start, long[] values, int from, int to) {
        int at = start;
        for (int first = from; first < to; first += GROUP) {
            at = readGroup(source, at, values, first, Math.min(to, first + GROUP));
        }
        return at;
    }

    /** As {@link #readStream} for a stream of {@code count} numbers, but passes over the groups outside {@code [from, to)}. */
    static int readPart(byte[] source, int start, long[] values, int count, int from, int to) {
        int at = start;
        for (int first = 0; first < count; first += GROUP) {
            int end = Math.min(count, first + GROUP);
            at = first < to && from < end
                    ? readGroup(source, at, values, first, end)
                    : skipGroup(source, at, end - first);
        }
        return at;
    }

    /** The position after a stream of 1 to {@link #GROUP} numbers. */
    static int skipGroup(byte[] source, int start, int count) {
        return start + 1 + (count * width(source, start) + Byte.SIZE - 1) / Byte.SIZE;
    }

    /** One number of a group that begins at {@code start}. */
    static long get(byte[] source, int start, int index) {
        int width = source[start];
        int bit = index * width;
        return (getLong(source, start + 1 + (bit >>> 3)) >>> (bit & 7)) & ((1L << width) - 1);
    }

    private static int writeGroup(long[] values, int from, int to, byte[] target, int start) {
        long union = 0;
        for (int i = from; i < to; i++) {
            union |= values[i];
        }
        int width = Long.SIZE - Long.numberOfLeadingZeros(union);
        target[start] = (byte) width;
        int at = start + 1;
        if (width == 0) {
            return at;
        }
        if (width > WIDEST_PAIRED && width % Byte.SIZE == 0) {
            for (int i = from; i < to; i++, at += width / Byte.SIZE) {
                putLong(target, at, values[i]);
            }
            return at;
        }
        long pending = 0;
        int pendingBits = 0;
        int next = from;
        // Each step waits for the one before, so narrow numbers go two at a time.
        for (int pairsEnd = width <= WIDEST_PAIRED ? to - 1 : from; next < pairsEnd; next += 2) {
            pending |= (values[next] | values[next + 1] << width) << pendingBits;
            pendingBits += 2 * width;
            putLong(target, at, pending);
            at += pendingBits >>> 3;
            pending >>>= pendingBits & ~7;
            pendingBits &= 7;
        }
        for (; next < to; next++) {
            pending |= values[next] << pendingBits;
            pendingBits += width;
            putLong(target, at, pending);
            at += pendingBits >>> 3;
            pending >>>= pendingBits & ~7;
            pendingBits &= 7;
        }
        return pendingBits == 0 ? at : at + 1;
    }

    private static int readGroup(byte[] source, int start, long[] values, int from, int to) {
        int width = width(source, start);
        if (width == 0) {
            Arrays.fill(values, from, to, 0);
            return start + 1;
        }
        long mask = (1L << width) - 1;
        int bit = 0;
        int next = from;
        for (int pairsEnd = width <= WIDEST_PAIRED ? to - 1 : from; next < pairsEnd; next += 2) {
            long pair = getLong(source, start + 1 + (bit >>> 3)) >>> (bit & 7);
            values[next] = pair & mask;
            values[next + 1] = (pair >>> width) & mask;
            bit += 2 * width;
        }
        for (; next < to; next++) {
            values[next] = (getLong(source, start + 1 + (bit >>> 3)) >>> (bit & 7)) & mask;
            bit += width;
        }
        return skipGroup(source, start, to - from);
    }

    private static int width(byte[] source, int at) {
        return Objects.checkIndex(source[at], MAX_WIDTH + 1);
    }
}
