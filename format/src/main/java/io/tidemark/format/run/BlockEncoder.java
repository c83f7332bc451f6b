package io.tidemark.format.run;

/** Cuts ordered entries into blocks. */
sealed interface BlockEncoder permits HashEncoder, SortedEncoder {
    /** @param piece favour speed over size */
    static BlockEncoder of(Layout layout, BlockSink sink, RunLimits limits, boolean piece) {
        return layout == Layout.HASH ? new HashEncoder(sink, limits) : new SortedEncoder(sink, limits, !piece);
    }

    /** Ends the next block early, at this share of its entries. Only while no block is open. */
    void shortenNextBlock(double share);

    /** Writes the open block. Any entry may follow. */
    void finish();
}
