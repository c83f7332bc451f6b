package io.tidemark.engine.merge;

import io.tidemark.format.key.HashFilter;

/** Numbers distinct keys from 0, by the two halves of their digests. */
public final class DigestTable {
    private final long[] halves;

    /** A key's number and one, or 0. */
    private final int[] slots;

    /** Rivals' keys nearly all miss, and this fits the processor's caches. */
    private final HashFilter filter;

    private int count;

    DigestTable(int mostKeys) {
        this.halves = new long[2 * mostKeys];
        this.slots = new int[mostKeys + mostKeys / 2 + 1];
        this.filter = new HashFilter(mostKeys, Long.SIZE);
    }

    /** Returns its number, which is {@link #count} less one if it is new. */
    int add(long high, long low) {
        int slot = slotOf(high, low);
        if (slots[slot] == 0) {
            halves[2 * count] = high;
            halves[2 * count + 1] = low;
            filter.add(high);
            slots[slot] = ++count;
        }
        return slots[slot] - 1;
    }

    /** Its number, or -1. */
    public int find(long high, long low) {
        return filter.mayContain(high) ? slots[slotOf(high, low)] - 1 : -1;
    }

    interface Pairs {
        void accept(int own, int other);
    }

    /** Gives both numbers of each key that both have, in a time that follows the smaller. */
    void forEachSharedWith(DigestTable other, Pairs shared) {
        if (other.count < count) {
            other.forEachSharedWith(this, (theirs, own) -> shared.accept(own, theirs));
            return;
        }
        for (int key = 0; key < count; key++) {
            int theirs = other.find(high(key), low(key));
            if (theirs >= 0) {
                shared.accept(key, theirs);
            }
        }
    }

    int count() {
        return count;
    }

    long high(int key) {
        return halves[2 * key];
    }

    long low(int key) {
        return halves[2 * key + 1];
    }

    private int slotOf(long high, long low) {
        int slot = (int) Math.unsignedMultiplyHigh(low, slots.length);
        while (slots[slot] != 0 && (high(slots[slot] - 1) != high || low(slots[slot] - 1) != low)) {
            slot = slot + 1 == slots.length ? 0 : slot + 1;
        }
        return slot;
    }
}
