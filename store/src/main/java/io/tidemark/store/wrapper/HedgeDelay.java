package io.tidemark.store.wrapper;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** How long to wait for a request before sending another copy. It settles where a tenth of the requests outlast it. */
final class HedgeDelay {
    private static final long FIRST_NANOS = Duration.ofMillis(50).toNanos();
    private static final long MOST_NANOS = Duration.ofSeconds(2).toNanos();

    // Nine steps down undo one step up.
    private static final double STEP_DOWN = 0.99;
    private static final double STEP_UP = Math.pow(STEP_DOWN, -9);

    private final long leastNanos;
    private final int mostCopies;
    private final AtomicLong nanos;

    HedgeDelay(Duration least, int mostCopies) {
        this.leastNanos = least.toNanos();
        this.mostCopies = mostCopies;
        this.nanos = new AtomicLong(Math.max(FIRST_NANOS, leastNanos));
    }

    Duration get() {
        return Duration.ofNanos(nanos.get());
    }

    int mostCopies() {
        return mostCopies;
    }

    void learn(boolean inTime) {
        double step = inTime ? STEP_DOWN : STEP_UP;
        nanos.updateAndGet(now -> Math.max(leastNanos, Math.min(MOST_NANOS, (long) (now * step))));
    }
}
