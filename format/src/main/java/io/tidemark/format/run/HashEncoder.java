package io.tidemark.format.run;

import java.util.Arrays;

/**
 * Cuts ordered hash entries into blocks. A lookup hops from group to group and unpacks only its own.
 *
 * <pre>
 * block = group* zero:8
 * group = firstHash:u48le hashGaps:stream ordinals:stream    (64 entries, or fewer at the end; see {@link Bits})
 * </pre>
 */
final class HashEncoder implements BlockEncoder {
    // The open block, which the sorter fills in place.
    long[] hashes = {};
    long[] ordinals = {};
    int size;
    private final BlockSink sink;
    private final int mostEntries;
    private int blockEntries;
    private byte[] bytes = {};

    HashEncoder(BlockSink sink, RunLimits limits) {
        this.sink = sink;
        this.mostEntries = limits.blockEntries() / 2;
        this.blockEntries = mostEntries;
    }

    /** Makes room for some of the wanted entries, and returns for how many. */
    int reserve(int wanted) {
        int count = Math.min(wanted, blockEntries - size);
        if (hashes.length < size + count) {
            hashes = Arrays.copyOf(hashes, size + count);
            ordinals = Arrays.copyOf(ordinals, size + count);
        }
        return count;
    }

    /**
     * Puts some sorted records after the open block's entries, and returns how many. A record is its hash's distance from
     * the first, and then the same for its ordinal. They count once the caller says {@link #filled}.
     */
    int take(long[] records, int from, int to, int ordinalBits, long firstHash, long firstOrdinal) {
        int count = reserve(to - from);
        // In place, since the compiler makes vectors only of loops whose arrays have one index.
        System.arraycopy(records, from, hashes, size, count);
        split(hashes, ordinals, size, size + count, ordinalBits, firstHash, firstOrdinal);
        return count;
    }

    private static void split(
            long[] hashes, long[] ordinals, int from, int to, int ordinalBits, long firstHash, long firstOrdinal) {
        long ordinalMask = (1L << ordinalBits) - 1;
        for (int i = from; i < to; i++) {
            long record = hashes[i];
            ordinals[i] = firstOrdinal + (record & ordinalMask);
            hashes[i] = firstHash + (record >>> ordinalBits);
        }
    }

    void filled(int count) {
        size += count;
        if (size == blockEntries) {
            finish();
        }
    }

    @Override
    public void finish() {
        if (size == 0) {
            return;
        }
        int bound = 2 * Bits.maxStreamBytes(size) + (size / Bits.GROUP + 1) * HashCuts.BYTES + Bits.PADDING;
        if (bytes.length < bound) {
            bytes = new byte[bound];
        }
        Cut first = HashCuts.cut(hashes[0], ordinals[0]);
        Cut last = HashCuts.cut(hashes[size - 1], ordinals[size - 1]);
        int at = 0;
        for (int from = 0; from < size; from += Bits.GROUP) {
            at = writeGroup(from, Math.min(size, from + Bits.GROUP), at);
        }
        Bits.putLong(bytes, at, 0);
        sink.accept(bytes, at + Bits.PADDING, size, first, last);
        size = 0;
        blockEntries = mostEntries;
    }

    @Override
    public void shortenNextBlock(double share) {
        blockEntries = 1 + (int) (share * mostEntries);
    }

    private int writeGroup(int from, int to, int start) {
        long previous = hashes[from];
        Bits.putLong(bytes, start, previous);
        for (int i = from; i < to; i++) {
            long hash = hashes[i];
            hashes[i] = hash - previous;
            previous = hash;
        }
        int ordinalsStart = Bits.writeStream(hashes, from, to, bytes, start + HashCuts.BYTES);
        return Bits.writeStream(ordinals, from, to, bytes, ordinalsStart);
    }
}
