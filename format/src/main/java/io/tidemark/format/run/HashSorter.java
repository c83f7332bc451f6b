package io.tidemark.format.run;

import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.sort.RecordSort;
import io.tidemark.format.sort.Strides;
import java.util.Arrays;

/**
 * Sorts entries of the hash layout in 8 bytes each. A hash and an index don't fit one word, so entries are dealt into
 * partitions by the top bits of their hash as they arrive, and the index takes the place of those bits. Each partition
 * is then sorted inside the CPU's cache.
 */
final class HashSorter implements EntrySorter {
    // When one value has all the rows, its partition grows to hold them, and the sort takes as much again.
    private static final int WORST_BYTES_PER_ENTRY = 32;
    private static final int SPARE_BITS = Long.SIZE - KeyHash.BITS;
    private static final int BATCH = 1024;

    private final RecordSort sort;
    private final HashWindow window;
    private int partitionBits;
    private long[][] partitions = {{}};
    private int[] sizes = {0};
    private int size;
    private long[] hashes = {};
    private final RowOrdinals ofRows = new RowOrdinals();

    HashSorter(Strides strides) {
        this.sort = new RecordSort(strides);
        this.window = new HashWindow(sort);
    }

    @Override
    public long memoryFor(KeyBatch rows, int from, int to) {
        return (long) WORST_BYTES_PER_ENTRY * (to - from) + RowOrdinals.memoryFor(rows, to - from);
    }

    @Override
    public long heldBytes() {
        return window.heldBytes()
                + ofRows.heldBytes()
                + Arrays.stream(partitions)
                        .mapToLong(records -> (long) Long.BYTES * records.length)
                        .sum();
    }

    @Override
    public void reserve(int count, KeyBatch like) {
        // Half-full partitions sort faster, since they and their copy both fit the cache.
        usePartitions(Math.max(0, RecordSort.width(Math.max(0, count - 1)) + 1 - SPARE_BITS));
        // Of several partitions each gets the most that one can need, so that pieces of all sizes fit the same arrays.
        int share = partitionBits == 0 ? count : 1 << (SPARE_BITS - 1);
        for (int partition = 0; partition < sizes.length; partition++) {
            if (partitions[partition].length < share || partitions[partition].length > 2 * share + BATCH) {
                partitions[partition] = new long[share + share / 16];
            }
        }
    }

    private void usePartitions(int bits) {
        partitionBits = bits;
        sizes = new int[1 << bits];
        int had = partitions.length;
        if (had < sizes.length) {
            partitions = Arrays.copyOf(partitions, sizes.length);
            Arrays.fill(partitions, had, sizes.length, new long[0]);
        }
    }

    @Override
    public void add(KeyBatch rows, int from, int to, int batchOrdinal) {
        ofRows.add(size, rows, from, to, batchOrdinal);
        if (hashes.length < Math.min(BATCH, to - from)) {
            hashes = new long[Math.min(BATCH, to - from)];
        }
        for (int first = from; first < to; first += BATCH) {
            int count = Math.min(BATCH, to - first);
            hash(rows.bytes(), rows.offsets(), rows.gap(), first, count);
            deal(hashes, 0, count);
        }
    }

    private void hash(byte[] bytes, int[] offsets, int gap, int first, int count) {
        for (int i = 0; i < count; i++) {
            hashes[i] = KeyHash.of(bytes, offsets[first + i] + gap, offsets[first + i + 1]);
        }
    }

    @Override
    public void expect(Window coming) {
        window.expect(coming);
    }

    @Override
    public void add(Block block, int from, int to) {
        window.add((HashBlock) block, from, to);
    }

    private void deal(long[] source, int from, int to) {
        while ((long) size + to - from > 1L << indexBits()) {
            splitPartitions();
        }
        int indexBits = indexBits();
        int partitionShift = KeyHash.BITS - partitionBits;
        int firstIndex = size - from;
        long[] only = partitions[0];
        if (partitionBits == 0 && size + to - from <= only.length) {
            for (int i = from; i < to; i++) {
                only[firstIndex + i] = source[i] << indexBits | (firstIndex + i);
            }
            sizes[0] += to - from;
        } else {
            for (int i = from; i < to; i++) {
                append((int) (source[i] >>> partitionShift), source[i] << indexBits | (firstIndex + i));
            }
        }
        size += to - from;
    }

    private void append(int partition, long record) {
        int slot = sizes[partition]++;
        if (slot == partitions[partition].length) {
            partitions[partition] = Arrays.copyOf(partitions[partition], slot + slot / 2 + 8);
        }
        partitions[partition][slot] = record;
    }

    /** Gives the index one more bit. */
    private void splitPartitions() {
        long indexMask = (1L << indexBits()) - 1;
        long[][] old = partitions;
        int[] oldSizes = sizes;
        partitions = new long[0][];
        usePartitions(partitionBits + 1);
        for (int partition = 0; partition < oldSizes.length; partition++) {
            for (int i = 0; i < oldSizes[partition]; i++) {
                long record = old[partition][i];
                append(2 * partition + (int) (record >>> 63), (record & ~indexMask) << 1 | (record & indexMask));
            }
        }
    }

    private int indexBits() {
        return SPARE_BITS + partitionBits;
    }

    @Override
    public void drainTo(BlockEncoder encoder) {
        window.drainTo((HashEncoder) encoder);
        for (int partition = 0; partition < sizes.length; partition++) {
            sort.sortHashes(partitions[partition], 0, sizes[partition], indexBits());
            drain(partition, (HashEncoder) encoder);
        }
        Arrays.fill(sizes, 0);
        size = 0;
    }

    private void drain(int partition, HashEncoder encoder) {
        long topBits = (long) partition << (KeyHash.BITS - partitionBits);
        for (int from = 0; from < sizes[partition]; ) {
            int count =
                    encoder.take(partitions[partition], from, sizes[partition], indexBits(), topBits, ofRows.first());
            ofRows.correct(encoder.ordinals, encoder.size, encoder.size + count);
            encoder.filled(count);
            from += count;
        }
    }
}
