package io.tidemark.format.run;

import io.tidemark.format.key.KeyBatch;

/**
 * Buffers entries and writes them out as ordered blocks. Among equal keys, entries must arrive in ordinal order. One
 * sorter takes either rows or blocks, never both.
 */
sealed interface EntrySorter permits HashSorter, KeySorter {
    static EntrySorter of(Layout layout, BlockSink sink, RunLimits limits, boolean piece) {
        return layout == Layout.HASH
                ? new HashSorter(new HashEncoder(sink, limits))
                : new KeySorter(new SortedEncoder(sink, limits, !piece));
    }

    /** The memory that sorting these rows takes. */
    long memoryFor(KeyBatch rows, int from, int to);

    /** Makes room at once for this many rows like the given ones, which spares the copying of growth. */
    void reserve(int count, KeyBatch like);

    /** Ordinals follow on from those of the rows before. */
    void add(KeyBatch rows, int from, int to, int firstOrdinal);

    void add(Block block, int from, int to);

    /** Empties the buffer into blocks. The last block stays open, for a later drain of greater entries. */
    void drain();

    void closeBlock();
}
