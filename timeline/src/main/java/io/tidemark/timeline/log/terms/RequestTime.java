package io.tidemark.timeline.log.terms;

import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * How long one kind of request to a log is likely to take. A measured time includes any pause of this process, so it takes two slow
 * requests in a row to raise it. It fades, since a server may never make another.
 */
final class RequestTime {
    private static final Duration LONGEST = Duration.ofSeconds(10);
    private static final Duration LONGEST_FIRST = Duration.ofMillis(1500);
    private static final Duration HALF_LIFE = Duration.ofSeconds(30);

    private final Scheduler scheduler;
    private Duration credible = LONGEST_FIRST;
    private Duration likely = Duration.ZERO;
    private long notedNanos;

    RequestTime(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.notedNanos = scheduler.nanoTime();
    }

    synchronized void note(Duration measured) {
        likely = Collections.min(List.of(measured, credible, LONGEST));
        credible = measured.multipliedBy(2);
        notedNanos = scheduler.nanoTime();
    }

    /** With no fading. Only for a choice that the next request of this kind corrects. */
    synchronized Duration last() {
        return likely;
    }

    synchronized Duration get() {
        double halvings = (double) scheduler.since(notedNanos).toNanos() / HALF_LIFE.toNanos();
        return Duration.ofNanos((long) (likely.toNanos() * StrictMath.pow(0.5, halvings)));
    }
}
