package io.tidemark.engine.read;

/** A row's file id and position in one long. Answers come in this order, which no upkeep changes at an instant. */
final class Address {
    static final long BEFORE_ALL = -1;
    static final long AFTER_ALL = Long.MAX_VALUE;

    private static final int POSITION_BITS = Integer.SIZE - 1;

    private Address() {}

    static long of(long fileId, int position) {
        return Math.multiplyExact(fileId, 1L << POSITION_BITS) | position;
    }

    static long fileId(long address) {
        return address >> POSITION_BITS;
    }

    static int position(long address) {
        return (int) (address & Integer.MAX_VALUE);
    }
}
