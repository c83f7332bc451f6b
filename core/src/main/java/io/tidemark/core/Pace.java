package io.tidemark.core;

import java.time.Duration;

/** Holds one thread's turns to a mean gap. It saves up a second's worth, so turns that are rarer than that never wait. */
public final class Pace {
    private static final long SAVED_NANOS = Duration.ofSeconds(1).toNanos();

    private final Scheduler scheduler;
    private final long gapNanos;
    private long nextNanos;

    public Pace(Scheduler scheduler, Duration meanGap) {
        this.scheduler = scheduler;
        this.gapNanos = meanGap.toNanos();
        this.nextNanos = scheduler.nanoTime() - SAVED_NANOS;
    }

    public void awaitTurn() {
        long now = scheduler.nanoTime();
        long waitNanos = Math.max(nextNanos - now, -SAVED_NANOS);
        nextNanos = now + waitNanos + gapNanos;
        if (waitNanos > 0) {
            scheduler.sleep(Duration.ofNanos(waitNanos));
        }
    }
}
