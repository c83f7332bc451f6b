package io.tidemark.engine.job;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Work that runs one round at a time, by itself or on request. */
public final class Rounds {
    /** On a large table a round is long, and the pause after it keeps it to a share of the time. */
    private static final int PAUSE_PER_ROUND_TIME = 4;

    private final Term term;
    private final AtomicBoolean running = new AtomicBoolean();
    private volatile long lastEndNanos;
    private volatile Duration lastLength = Duration.ZERO;

    /** @param idle the time since the last round of an earlier term */
    public Rounds(Term term, Duration idle) {
        this.term = term;
        this.lastEndNanos = term.scheduler().nanoTime() - idle.toNanos();
    }

    public boolean due(Duration interval) {
        return !untilDue(interval).isPositive();
    }

    public Duration untilDue(Duration interval) {
        return Collections.max(List.of(interval, lastLength.multipliedBy(PAUSE_PER_ROUND_TIME)))
                .minus(term.scheduler().since(lastEndNanos));
    }

    public void run(Runnable round) {
        call(() -> {
            round.run();
            return true;
        });
    }

    public <T> T call(Supplier<T> round) {
        term.awaitCondition(() -> running.compareAndSet(false, true));
        long startNanos = term.scheduler().nanoTime();
        try {
            return round.get();
        } finally {
            lastLength = Collections.min(List.of(term.scheduler().since(startNanos), Duration.ofMinutes(2)));
            lastEndNanos = term.scheduler().nanoTime();
            running.set(false);
            term.changes().raise();
        }
    }
}
