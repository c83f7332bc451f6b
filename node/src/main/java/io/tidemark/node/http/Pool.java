package io.tidemark.node.http;

/** The shares of the heap that requests draw on. They are apart so that no kind of work starves another. */
public enum Pool {
    /** The bodies of commits, and of other requests that change something. */
    BODIES(1),
    /** The bodies of lookups and plans, which are held until the answer ends. */
    READ_BODIES(1),
    /** What such a change's body, once parsed, takes beyond the whole of its own pool. */
    HUGE_BODIES(4),
    /** What a read's body or answer is known to take beyond its estimate. */
    HUGE_READS(4),
    /** Uploads, for what they decode to. */
    PARTS(4),
    /** Lookups that may read much of an index, until they end or prove large. */
    SEARCHES(2),
    /** Scans, and lookups with large answers. */
    LARGE_READS(2),
    /** Iceberg plans of many files of a followed table. */
    PLANS(2),
    /** Takes over what a request holds of another pool, when that is wanted and the request is waiting for its client. */
    SLOW_CLIENTS(2);

    private final int sixteenths;

    Pool(int sixteenths) {
        this.sixteenths = sixteenths;
    }

    long bytesOf(long heapBytes) {
        return heapBytes / 16 * sixteenths;
    }
}
