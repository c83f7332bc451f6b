package io.tidemark.format.run;

/** Takes encoded blocks in entry order. */
interface BlockSink {
    /**
     * @param floor at or below the block's entries, and above those of the block before
     * @param last the block's last entry
     */
    void accept(byte[] bytes, int length, int entries, Cut floor, Cut last);
}
