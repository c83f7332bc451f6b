package io.tidemark.core;

/** The process's {@link ObjectPool} of byte arrays for bulk reads and writes. Giving one back is optional. */
public final class Buffers {
    private static final int SMALLEST_KEPT = 64 << 10;
    private static final int LARGEST_KEPT = 32 << 20;
    private static final int SIZES_PER_DOUBLING = 4;
    private static final ObjectPool<Integer, byte[]> SPARES = new ObjectPool<>();

    private Buffers() {}

    /** An array of at least this length, with whatever it last held. */
    public static byte[] take(int length) {
        if (!kept(length)) {
            return new byte[length];
        }
        int step = Integer.highestOneBit(length) / SIZES_PER_DOUBLING;
        int rounded = (length + step - 1) / step * step;
        return SPARES.take(rounded, () -> new byte[rounded]);
    }

    /** Exchanges a buffer for one of at least this length that starts with the same {@code used} bytes. */
    public static byte[] grow(byte[] buffer, int used, int length) {
        byte[] larger = take(length);
        System.arraycopy(buffer, 0, larger, 0, used);
        giveBack(buffer);
        return larger;
    }

    /** Takes back what {@link #take} gave, once. */
    public static void giveBack(byte[] buffer) {
        if (kept(buffer.length)) {
            SPARES.giveBack(buffer.length, buffer);
        }
    }

    private static boolean kept(int length) {
        return length >= SMALLEST_KEPT && length <= LARGEST_KEPT;
    }
}
