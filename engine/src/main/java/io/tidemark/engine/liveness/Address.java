package io.tidemark.engine.liveness;

/** A row's file id and position in one long. Answers come in this order, which no upkeep changes at an instant. */
public final class Address {
    public static final long BEFORE_ALL = -1;
    public static final long AFTER_ALL = Long.MAX_VALUE;

    private static final int POSITION_BITS = Integer.SIZE - 1;

    private Address() {}

    public static long of(long fileId, int position) {
        return Math.multiplyExact(fileId, 1L << POSITION_BITS) | position;
    }

    public static long fileId(long address) {
        return address >> POSITION_BITS;
    }

    public static int position(long address) {
        return (int) (address & Integer.MAX_VALUE);
    }
}
