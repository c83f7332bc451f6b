package io.tidemark.format.run;

import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.sort.RecordSort;
import java.util.Arrays;

/** Sorts entries of the hash layout. */
final class HashSorter implements EntrySorter {
    private static final int BYTES_PER_ENTRY = 32;

    private final HashEncoder encoder;
    private final RecordSort sort = new RecordSort();
    private long[] records = {};
    private int size;

    HashSorter(HashEncoder encoder) {
        this.encoder = encoder;
    }

    @Override
    public long memoryFor(KeyBatch rows, int from, int to) {
        return (long) BYTES_PER_ENTRY * (to - from);
    }

    @Override
    public void reserve(int count, KeyBatch like) {
        makeRoom(count);
    }

    @Override
    public void add(KeyBatch rows, int from, int to, int firstOrdinal) {
        makeRoom(to - from);
        byte[] bytes = rows.bytes();
        int[] offsets = rows.offsets();
        int slot = 2 * size;
        for (int row = from; row < to; row++) {
            records[slot++] = KeyHash.of(bytes, offsets[row], offsets[row + 1]);
            records[slot++] = firstOrdinal + (row - from);
        }
        size += to - from;
    }

    @Override
    public void add(Block block, int from, int to) {
        makeRoom(to - from);
        long[] hashes = ((HashBlock) block).hashes;
        int slot = 2 * size;
        for (int entry = from; entry < to; entry++) {
            records[slot++] = hashes[entry];
            records[slot++] = block.ordinals[entry];
        }
        size += to - from;
    }

    private void makeRoom(int count) {
        if (records.length < 2 * (size + count)) {
            records = Arrays.copyOf(records, 2 * (size + Math.max(count, size / 2)));
        }
    }

    @Override
    public void drain() {
        sort.sort(records, 0, size);
        encoder.add(records, size);
        size = 0;
    }

    @Override
    public void closeBlock() {
        encoder.flush();
    }
}
