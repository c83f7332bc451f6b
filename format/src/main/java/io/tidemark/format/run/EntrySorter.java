package io.tidemark.format.run;

import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.sort.Strides;

/**
 * Buffers entries and hands them on in order. Among equal keys, entries must arrive in ordinal order. Between two drains
 * it takes either rows or blocks. Blocks and encoders are those of its own layout.
 */
sealed interface EntrySorter permits HashSorter, KeySorter {
    static EntrySorter of(Layout layout, Strides strides) {
        return layout == Layout.HASH ? new HashSorter(strides) : new KeySorter(strides);
    }

    /** The most memory that sorting these rows takes. */
    long memoryFor(KeyBatch rows, int from, int to);

    /** Makes room in an empty sorter for this many rows like the given ones, which spares the copying of growth. */
    void reserve(int count, KeyBatch like);

    /** Takes some of a batch's keys, which follow on from those before. The ordinal is that of the batch's first row. */
    void add(KeyBatch rows, int from, int to, int batchOrdinal);

    /** Comes before the blocks of each drain. */
    default void expect(Window window) {}

    /** It may spoil the entries that it takes. */
    void add(Block block, int from, int to);

    /** About how much memory it has taken so far. */
    long heldBytes();

    /** Empties the buffer, but keeps its memory. */
    void drainTo(BlockEncoder encoder);
}
