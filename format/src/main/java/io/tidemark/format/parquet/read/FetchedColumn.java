package io.tidemark.format.parquet.read;

/** The requested rows of one chunk, to be read in ascending order. */
interface FetchedColumn {
    /** A cursor at the next of the requested rows, which the caller then reads. */
    Cursor seek(int row);

    /** Throws if what was read last proves wrong. */
    default void checkSpan() {}
}
