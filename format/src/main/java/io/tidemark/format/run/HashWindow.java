package io.tidemark.format.run;

import io.tidemark.format.sort.RecordSort;
import java.util.Arrays;

/**
 * Sorts hash entries that come with their ordinals, as those of a merge's window do. Such hashes share their top bits, so
 * they are dealt into partitions by their distance from the window's start, while their block is still in the CPU's cache.
 * Each partition is then sorted inside that cache.
 */
final class HashWindow {
    private static final int PARTITION_SIZE_BITS = 13;
    private static final int CHUNK_BITS = 9;
    private static final int CHUNK = 1 << CHUNK_BITS;

    private final RecordSort sort;
    private long lowest;
    private int restBits;
    private int payloadBits;
    private boolean ordinalsFit;
    private int most;
    private int size;

    // A record is the rest of a hash's distance, and then a payload. That is the ordinal if it fits, which it does
    // unless
    // the window is sparse for its run, and otherwise its place in this array.
    private long[] ordinals = {};

    // A partition is a chain of chunks, which begins with the chunk of its own number. So skew takes no more memory.
    private long[] chunks = {};
    private int[] followers = {};
    private int usedChunks;
    private int[] freePlaces = {};
    private long[] gathered = {};

    HashWindow(RecordSort sort) {
        this.sort = sort;
    }

    long heldBytes() {
        return (long) Long.BYTES * (chunks.length + ordinals.length + gathered.length);
    }

    void expect(Window window) {
        lowest = HashCuts.hash(window.from());
        Cut to = window.to();
        long span = Math.max(0, (to == null ? HashCuts.HIGHEST : HashCuts.hash(to)) - lowest);
        most = window.mostEntries();
        restBits = Math.max(0, RecordSort.width(span) - Math.max(0, RecordSort.width(most) - PARTITION_SIZE_BITS));
        ordinalsFit = restBits + RecordSort.width(window.endOrdinal()) <= Long.SIZE;
        // A place always fits, as a hash leaves more spare bits than a partition's size has.
        payloadBits = RecordSort.width(ordinalsFit ? window.endOrdinal() : most);
        if (!ordinalsFit && ordinals.length < most) {
            ordinals = new long[most + most / 4];
        }
        usedChunks = (int) (span >>> restBits) + 1;
        freePlaces = new int[usedChunks];
        Arrays.setAll(freePlaces, partition -> partition << CHUNK_BITS);
        int mostChunks = usedChunks + most / CHUNK;
        if (followers.length < mostChunks) {
            followers = new int[mostChunks + mostChunks / 4];
            chunks = new long[followers.length << CHUNK_BITS];
        }
    }

    void add(HashBlock block, int from, int to) {
        if (to - from > most - size) {
            throw new IllegalStateException("Cannot take more entries than the " + most + " that were expected");
        }
        if (!ordinalsFit) {
            System.arraycopy(block.ordinals, from, ordinals, size, to - from);
            for (int i = from; i < to; i++) {
                block.ordinals[i] = size + i - from;
            }
        }
        deal(block.hashes, block.ordinals, from, to);
        size += to - from;
    }

    private void deal(long[] hashes, long[] payloads, int from, int to) {
        long[] target = chunks;
        int[] places = freePlaces;
        long first = lowest;
        int shift = restBits;
        long restMask = (1L << shift) - 1;
        int payloadShift = payloadBits;
        for (int i = from; i < to; i++) {
            long distance = hashes[i] - first;
            int partition = (int) (distance >>> shift);
            int place = places[partition];
            target[place] = (distance & restMask) << payloadShift | payloads[i];
            if ((++place & (CHUNK - 1)) == 0) {
                followers[(place - 1) >>> CHUNK_BITS] = usedChunks;
                place = usedChunks++ << CHUNK_BITS;
            }
            places[partition] = place;
        }
    }

    void drainTo(HashEncoder encoder) {
        for (int partition = 0; size > 0; partition++) {
            int count = gather(partition);
            sort.sortHashes(gathered, 0, count, payloadBits);
            drain(count, lowest + ((long) partition << restBits), encoder);
            size -= count;
        }
        most = 0;
    }

    private int gather(int partition) {
        int count = 0;
        for (int chunk = partition; ; chunk = followers[chunk]) {
            boolean last = chunk == freePlaces[partition] >>> CHUNK_BITS;
            int length = last ? freePlaces[partition] & (CHUNK - 1) : CHUNK;
            if (gathered.length < count + length) {
                gathered = Arrays.copyOf(gathered, Math.min(size, 2 * count + length));
            }
            System.arraycopy(chunks, chunk << CHUNK_BITS, gathered, count, length);
            count += length;
            if (last) {
                return count;
            }
        }
    }

    private void drain(int count, long firstHash, HashEncoder encoder) {
        for (int next = 0; next < count; ) {
            int taken = encoder.take(gathered, next, count, payloadBits, firstHash, 0);
            for (int i = encoder.size; !ordinalsFit && i < encoder.size + taken; i++) {
                encoder.ordinals[i] = ordinals[(int) encoder.ordinals[i]];
            }
            encoder.filled(taken);
            next += taken;
        }
    }
}
