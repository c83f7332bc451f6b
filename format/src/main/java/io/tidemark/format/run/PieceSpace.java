package io.tidemark.format.run;

/** Where a worker may keep the pieces that it has written. */
public record PieceSpace(long memoryBytes, Scratch disk, long diskBytes) {
    /** The share for the disk is in the heap too. */
    public static PieceSpace inHeap(long bytes) {
        return new PieceSpace(bytes, Scratch.IN_HEAP, bytes);
    }
}
