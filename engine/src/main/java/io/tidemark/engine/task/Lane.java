package io.tidemark.engine.task;

/** How tasks share the workers. */
public enum Lane {
    /** Takes milliseconds, and keeps lookups cheap. Runs beside a worker's slots, so it never waits for a long task. */
    QUICK,
    /** Settling, compaction, large merges and cleanup. */
    UPKEEP,
    /** A backfill. */
    BUILD
}
