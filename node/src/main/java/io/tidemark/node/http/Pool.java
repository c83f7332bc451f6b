package io.tidemark.node.http;

/** The shares of the heap that requests draw on. They are apart so that no kind of work starves another. */
public enum Pool {
    BODIES,
    /** Lookups that may read much of an index, until they end or prove large. */
    SEARCHES,
    /** Scans, and lookups with large answers. */
    LARGE_READS
}
