package io.tidemark.engine.job;

import java.time.Duration;

/** Why a round of upkeep runs, which decides how much it rewrites. */
public enum Effort {
    /** By itself: only what pays off, and what is due for erasure. */
    BACKGROUND,
    /** Somebody waits for it: also what is cheap. */
    REQUESTED,
    /** Everything that holds a dead row or entry, and files that Iceberg readers would misread. */
    PURGE;

    public Duration patience() {
        return this == BACKGROUND ? Term.PATIENCE : Duration.ZERO;
    }

    /** Whether dead contents must go from an object that may have held them since the given time. */
    public boolean mustErase(Term term, long sinceMillis) {
        long now = term.scheduler().nowMillis();
        return this == PURGE || term.state().header().retention().erasureDeadline(sinceMillis, now) <= now;
    }
}
