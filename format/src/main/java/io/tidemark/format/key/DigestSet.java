package io.tidemark.format.key;

import io.tidemark.core.Allowance;
import io.tidemark.core.HighWater;

/** A set of keys of any length, at 16 bytes a slot. */
final class DigestSet {
    private static final int FIRST_SLOTS = 64;

    private final HighWater memory;
    /** Two numbers for each slot. A free one holds {@link KeyDigest#NONE}. */
    private long[] slots = new long[2 * FIRST_SLOTS];

    private int size;

    DigestSet(Allowance memory) {
        this.memory = new HighWater(memory);
    }

    int size() {
        return size;
    }

    /** Returns false if it had the key already. */
    boolean add(KeyDigest key) {
        if (size >= slots.length / 8 * 3) {
            grow();
        }
        boolean added = place(key.high(), key.low());
        size += added ? 1 : 0;
        return added;
    }

    void clear() {
        if (size > 0) {
            slots = new long[2 * FIRST_SLOTS];
            size = 0;
        }
    }

    private void grow() {
        long[] old = slots;
        slots = memory.reach(3L * Long.BYTES * old.length, () -> new long[2 * old.length]);
        for (int at = 0; at < old.length; at += 2) {
            if ((old[at] | old[at + 1]) != 0) {
                place(old[at], old[at + 1]);
            }
        }
    }

    private boolean place(long high, long low) {
        int mask = slots.length - 2;
        int at = (int) low & mask;
        for (; (slots[at] | slots[at + 1]) != 0; at = (at + 2) & mask) {
            if (slots[at] == high && slots[at + 1] == low) {
                return false;
            }
        }
        slots[at] = high;
        slots[at + 1] = low;
        return true;
    }
}
