package io.tidemark.format.run;

import io.tidemark.format.sort.RecordSort;
import java.util.Arrays;

/**
 * Sorts hash entries that come with their ordinals, as those of a merge's window do. Such hashes share their top bits, so
 * they are dealt into partitions by their distance from the lowest. Each partition is then sorted inside the CPU's cache.
 */
final class HashWindow {
    private static final int PARTITION_SIZE_BITS = 13;

    private final RecordSort sort;
    private long[] hashes = {};
    private long[] ordinals = {};
    private int size;

    // By partition: the rest of a hash's distance, and then a payload. That is the ordinal if it fits, which it does
    // unless
    // the window is sparse for its run, and otherwise the entry's index.
    private long[] records = {};
    private int payloadBits;
    private boolean ordinalsFit;

    HashWindow(RecordSort sort) {
        this.sort = sort;
    }

    long heldBytes() {
        return (long) Long.BYTES * (hashes.length + ordinals.length + records.length);
    }

    void add(HashBlock block, int from, int to) {
        int count = to - from;
        if (hashes.length < size + count) {
            hashes = Arrays.copyOf(hashes, size + size / 2 + count);
            ordinals = Arrays.copyOf(ordinals, hashes.length);
            records = new long[hashes.length];
        }
        System.arraycopy(block.hashes, from, hashes, size, count);
        System.arraycopy(block.ordinals, from, ordinals, size, count);
        size += count;
    }

    void drainTo(HashEncoder encoder) {
        if (size == 0) {
            return;
        }
        long lowest = Long.MAX_VALUE;
        long highest = 0;
        long anyOrdinal = 0;
        for (int i = 0; i < size; i++) {
            lowest = Math.min(lowest, hashes[i]);
            highest = Math.max(highest, hashes[i]);
            anyOrdinal |= ordinals[i];
        }
        int partitionBits = Math.max(0, RecordSort.width(size) - PARTITION_SIZE_BITS);
        int restBits = Math.max(0, RecordSort.width(highest - lowest) - partitionBits);
        ordinalsFit = restBits + RecordSort.width(anyOrdinal) <= Long.SIZE;
        // An index always fits, as a hash leaves more spare bits than a partition's size has.
        payloadBits = RecordSort.width(ordinalsFit ? anyOrdinal : size);
        int[] ends = new int[(int) ((highest - lowest) >>> restBits) + 1];
        deal(lowest, restBits, ends);
        for (int partition = 0, start = 0; partition < ends.length; start = ends[partition++]) {
            sort.sort(records, start, ends[partition], payloadBits);
            drain(start, ends[partition], lowest + ((long) partition << restBits), encoder);
        }
        size = 0;
    }

    private void deal(long lowest, int restBits, int[] next) {
        for (int i = 0; i < size; i++) {
            next[(int) ((hashes[i] - lowest) >>> restBits)]++;
        }
        RecordSort.countsToStarts(next, next.length, 0);
        long restMask = (1L << restBits) - 1;
        for (int i = 0; i < size; i++) {
            long distance = hashes[i] - lowest;
            records[next[(int) (distance >>> restBits)]++] =
                    (distance & restMask) << payloadBits | (ordinalsFit ? ordinals[i] : i);
        }
    }

    private void drain(int from, int to, long firstHash, HashEncoder encoder) {
        long payloadMask = (1L << payloadBits) - 1;
        for (int next = from; next < to; ) {
            int count = encoder.reserve(to - next);
            long[] hashesOut = encoder.hashes;
            long[] ordinalsOut = encoder.ordinals;
            int at = encoder.size;
            for (int i = 0; i < count; i++) {
                long record = records[next + i];
                hashesOut[at + i] = firstHash + (record >>> payloadBits);
                ordinalsOut[at + i] = ordinalsFit ? record & payloadMask : ordinals[(int) (record & payloadMask)];
            }
            encoder.filled(count);
            next += count;
        }
    }
}
