package io.tidemark.engine.job;

import io.tidemark.timeline.state.Retention;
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

    /**
     * Whether dead entries must go from a run that was finished at the given time. Half the period is left for two merges: the
     * one that made the run, during which a file may have expired, and the one that rewrites it.
     */
    public boolean mustErase(Term term, long sinceMillis) {
        long now = term.scheduler().nowMillis();
        Retention retention = term.state().header().retention();
        return this == PURGE
                || retention.erasureDeadline(sinceMillis, now) <= now + retention.eraseSeconds() * 1000 / 2;
    }
}
