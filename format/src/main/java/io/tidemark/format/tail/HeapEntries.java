package io.tidemark.format.tail;

import java.util.Arrays;

/** Entries in an array. Their top bits are evenly spread, so a table of those leaves a search only a few steps. */
final class HeapEntries implements SortedEntries {
    private static final int ENTRIES_PER_BUCKET = 8;

    private final long[] entries;
    private final int bucketShift;
    private final int[] bucketStarts;

    HeapEntries(long[] sorted) {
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

    @Override
    public int size() {
        return entries.length;
    }

    @Override
    public long ceiling(long value) {
        int found = search(value);
        int index = found >= 0 ? found : -found - 1;
        return index < entries.length ? entries[index] : NONE;
    }

    @Override
    public long floor(long value) {
        int found = search(value);
        int index = found >= 0 ? found : -found - 2;
        return index >= 0 ? entries[index] : NONE;
    }

    @Override
    public long[] toArray() {
        return entries;
    }

    @Override
    public long memoryBytes() {
        return (long) entries.length * Long.BYTES + (long) bucketStarts.length * Integer.BYTES;
    }

    private int search(long value) {
        int bucket = (int) (value >>> bucketShift);
        return Arrays.binarySearch(entries, bucketStarts[bucket], bucketStarts[bucket + 1], value);
    }
}
