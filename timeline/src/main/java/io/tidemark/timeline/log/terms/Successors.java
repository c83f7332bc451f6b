package io.tidemark.timeline.log.terms;

import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Guesses whether a server that is taking a log over has been lost on its way. That only affects speed. */
final class Successors {
    private static final Duration PATIENCE = Duration.ofMillis(700);

    /** More than it makes requests in turn between two of its names. */
    private static final int REQUESTS_OF_PATIENCE = 5;

    private static final int MOST_DOUBLINGS = 4;

    private final Scheduler scheduler;
    private @Nullable Segment watched;
    private long sinceNanos;
    private int unfinished;

    Successors(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Where puts are slow, rivals would depose each other for ever, so each that follows an unfinished one gets twice as long. */
    synchronized void note(Top top) {
        if (!top.isChangingHands()) {
            watched = null;
            unfinished = 0;
        } else if (top.newest() instanceof Segment newest && (watched == null || newest.isLaterThan(watched))) {
            unfinished +=
                    watched != null && newest.term().number() > watched.term().number() ? 1 : 0;
            watched = newest;
            sinceNanos = scheduler.nanoTime();
        }
    }

    synchronized boolean isLost(Top top, Duration requestTime) {
        note(top);
        Duration patience = Collections.max(List.of(PATIENCE, requestTime.multipliedBy(REQUESTS_OF_PATIENCE)));
        return scheduler.since(sinceNanos).compareTo(patience.multipliedBy(1L << Math.min(unfinished, MOST_DOUBLINGS)))
                >= 0;
    }
}
