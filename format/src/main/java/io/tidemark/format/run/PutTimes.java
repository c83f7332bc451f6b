package io.tidemark.format.run;

import java.time.Duration;

/** How long a worker's pieces have lately waited for the store after their last byte. Safe to share. */
final class PutTimes {
    private static final Duration WITH_NO_MEASURE = Duration.ofMinutes(1);
    private static final int TIMES_THE_USUAL = 3;
    private static final int PUTS_REMEMBERED = 8;

    private final long leastPatienceNanos;
    private long usualNanos;
    private int puts;

    PutTimes(Duration leastPatience) {
        this.leastPatienceNanos = leastPatience.toNanos();
    }

    /** When all puts are slow it grows, so that second puts do not add to a store's load for long. */
    synchronized Duration patience() {
        return puts == 0
                ? WITH_NO_MEASURE
                : Duration.ofNanos(Math.max(leastPatienceNanos, TIMES_THE_USUAL * usualNanos));
    }

    synchronized void note(Duration waited) {
        puts = Math.min(PUTS_REMEMBERED, puts + 1);
        usualNanos += (waited.toNanos() - usualNanos) / puts;
    }
}
