package io.tidemark.format.sort;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Copies and compares short byte strings a word at a time, several times faster than the JDK's general routines. The
 * price is that {@link #PADDING} bytes after each string are read, and after a copy's target overwritten.
 */
public final class PaddedBytes {
    public static final int PADDING = 2 * Long.BYTES;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private static final VarHandle NATIVE_WORDS =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private PaddedBytes() {}

    static long word(byte[] bytes, int at) {
        return (long) WORDS.get(bytes, at);
    }

    public static void copy(byte[] source, int from, byte[] target, int at, int length) {
        if (length > 3 * PADDING) {
            System.arraycopy(source, from, target, at, length);
            return;
        }
        copyTwoWords(source, from, target, at);
        if (length > PADDING) {
            copyTwoWords(source, from + PADDING, target, at + PADDING);
            if (length > 2 * PADDING) {
                copyTwoWords(source, from + 2 * PADDING, target, at + 2 * PADDING);
            }
        }
    }

    private static void copyTwoWords(byte[] source, int from, byte[] target, int at) {
        long first = (long) NATIVE_WORDS.get(source, from);
        long second = (long) NATIVE_WORDS.get(source, from + Long.BYTES);
        NATIVE_WORDS.set(target, at, first);
        NATIVE_WORDS.set(target, at + Long.BYTES, second);
    }

    /** How many leading bytes are equal, up to the limit. */
    public static int shared(byte[] bytes, int from, byte[] others, int othersFrom, int limit) {
        int equal = 0;
        long difference = word(bytes, from) ^ word(others, othersFrom);
        while (difference == 0 && equal + Long.BYTES < limit) {
            equal += Long.BYTES;
            difference = word(bytes, from + equal) ^ word(others, othersFrom + equal);
        }
        return Math.min(limit, equal + (Long.numberOfLeadingZeros(difference) >>> 3));
    }
}
