package io.tidemark.store;

/** Where a location is, which tells whose work can delay whose. */
public enum Place {
    /** In a folder, or behind a loopback endpoint. */
    THIS_MACHINE,
    /** On another machine, which holds the log or uploads. */
    WITH_INGEST,
    /** On a machine that holds neither, so that no commit queues behind it. */
    APART_FROM_INGEST
}
