package io.tidemark.format.key;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.LongPredicate;

/** The 48-bit hash of an encoded key. It is stored, so it must never change. Equal hashes prove nothing. */
public final class KeyHash {
    public static final int BITS = 48;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long FIRST_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final long SECOND_MULTIPLIER = 0xD6E8FEB86659FD93L;

    private KeyHash() {}

    public static long of(byte[] key) {
        return of(key, 0, key.length);
    }

    public static long of(byte[] bytes, int start, int end) {
        long state = (end - start + 1) * SECOND_MULTIPLIER;
        int next = start;
        for (; next + Long.BYTES <= end; next += Long.BYTES) {
            state = fold(state ^ (long) WORDS.get(bytes, next), FIRST_MULTIPLIER);
        }
        long rest = 0;
        if (end - start >= Long.BYTES) {
            long lastWord = Long.reverseBytes((long) WORDS.get(bytes, end - Long.BYTES));
            rest = lastWord & ~(-1L << Byte.SIZE * (end - next));
        } else {
            for (; next < end; next++) {
                rest = rest << Byte.SIZE | (bytes[next] & 0xFF);
            }
        }
        return fold(fold(state ^ rest, FIRST_MULTIPLIER), SECOND_MULTIPLIER) >>> (Long.SIZE - BITS);
    }

    /**
     * The numbers of the keys whose hash passes a filter. Each probe of that misses the processor's caches, and in a short
     * loop with no branch the misses overlap.
     */
    public static int[] passing(KeyBatch keys, LongPredicate filter) {
        long[] hashes = ofAll(keys);
        int[] passed = new int[hashes.length];
        int count = 0;
        for (int i = 0; i < hashes.length; i++) {
            passed[count] = i;
            count += filter.test(hashes[i]) ? 1 : 0;
        }
        return Arrays.copyOf(passed, count);
    }

    public static long[] ofAll(KeyBatch keys) {
        int[] offsets = keys.offsets();
        long[] hashes = new long[keys.count()];
        Arrays.setAll(hashes, i -> of(keys.bytes(), offsets[i], offsets[i + 1]));
        return hashes;
    }

    private static long fold(long value, long multiplier) {
        return value * multiplier ^ Math.multiplyHigh(value, multiplier);
    }
}
