package io.tidemark.format.tail;

import java.util.Arrays;

/** Distinct longs that are not negative, in order. Their top bits are evenly spread, so a table of those leaves a search only a few steps. */
final class SortedEntries {
    static final long NONE = -1;

    private static final int ENTRIES_PER_BUCKET = 8;

    private final long[] entries;
    private final int bucketShift;
    private final int[] bucketStarts;

    SortedEntries(long[] sorted) {
        this.entries = sorted;
        int bucketBits = Integer.SIZE - Integer.numberOfLeadingZeros(entries.length / (2 * ENTRIES_PER_BUCKET));
        this.bucketShift = Long.SIZE - 1 - bucketBits;
        this.bucketStarts = new int[(1 << bucketBits) + 1];
        for (long entry : entries) {
            bucketStarts[(int) (entry >>> bucketShift) + 1]++;
        }
        for (int i = 1; i < bucketStarts.length; i++) {
            bucketStarts[i] += bucketStarts[i - 1];
        }
    }

    int size() {
        return entries.length;
    }

    long ceiling(long value) {
        int found = search(value);
        int index = found >= 0 ? found : -found - 1;
        return index < entries.length ? entries[index] : NONE;
    }

    long floor(long value) {
        int found = search(value);
        int index = found >= 0 ? found : -found - 2;
        return index >= 0 ? entries[index] : NONE;
    }

    long[] toArray() {
        return entries;
    }

    long memoryBytes() {
        return (long) entries.length * Long.BYTES + (long) bucketStarts.length * Integer.BYTES;
    }

    private int search(long value) {
        int bucket = (int) (value >>> bucketShift);
        return Arrays.binarySearch(entries, bucketStarts[bucket], bucketStarts[bucket + 1], value);
    }
}
