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
final class HashEncoder {
    private final BlockSink sink;
    private final int blockEntries;
    private long[] hashes = {};
    private long[] ordinals = {};
    private byte[] bytes = {};
    private int size;

    HashEncoder(BlockSink sink, RunLimits limits) {
        this.sink = sink;
        this.blockEntries = limits.blockEntries() / 2;
    }

    /** Takes pairs of hash and ordinal. */
    void add(long[] records, int count) {
        for (int from = 0; from < count; ) {
            int taken = Math.min(count - from, blockEntries - size);
            if (hashes.length < size + taken) {
                hashes = Arrays.copyOf(hashes, size + taken);
                ordinals = Arrays.copyOf(ordinals, size + taken);
            }
            for (int i = 0; i < taken; i++) {
                hashes[size + i] = records[2 * (from + i)];
                ordinals[size + i] = records[2 * (from + i) + 1];
            }
            size += taken;
            from += taken;
            if (size == blockEntries) {
                flush();
            }
        }
    }

    void flush() {
        if (size == 0) {
            return;
        }
        int bound = 2 * Bits.maxStreamBytes(size) + (size / Bits.GROUP + 1) * HashCuts.BYTES + Bits.PADDING;
        if (bytes.length < bound) {
            bytes = new byte[bound];
        }
        Cut first = HashCuts.cut(hashes[0], (int) ordinals[0]);
        Cut last = HashCuts.cut(hashes[size - 1], (int) ordinals[size - 1]);
        int at = 0;
        for (int from = 0; from < size; from += Bits.GROUP) {
            at = writeGroup(from, Math.min(size, from + Bits.GROUP), at);
        }
        Bits.putLong(bytes, at, 0);
        sink.accept(bytes, at + Bits.PADDING, size, first, last);
        size = 0;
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
