package io.tidemark.engine.task;

/** How tasks share the workers. */
public enum Lane {
    /** Takes milliseconds, and keeps lookups cheap. Runs beside a worker's slots, so it never waits for a long task. */
    QUICK,
    /** Part of a large read. It runs beside the slots too, and never stands still. */
    READ,
    /** Compaction, large merges and cleanup. */
    UPKEEP,
    /** A backfill. */
    BUILD;

    public boolean takesSlot() {
        return this == UPKEEP || this == BUILD;
    }
}
