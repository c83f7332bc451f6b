package io.tidemark.engine.pace;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The writes that have begun and not yet ended, for which background work stands still. They are only counted: mistaking one
 * for another costs a write its protection at worst. Not thread-safe.
 */
public final class WritesInFlight {
    /** A writer may die, or hold its commit back for minutes. */
    private static final Duration LONGEST_WAIT = Duration.ofMillis(100);

    private static final double MOST_SHARE_OF_TIME = 0.5;

    private final Deque<Long> deadlines = new ArrayDeque<>();
    private final BusyShare inFlight;

    public WritesInFlight(long nowNanos) {
        inFlight = new BusyShare(nowNanos);
    }

    /** For a part that is being written, or a commit call. */
    public void begin(long nowNanos) {
        forgetOverdue(nowNanos);
        deadlines.add(nowNanos + LONGEST_WAIT.toNanos());
        inFlight.busyUntil(deadlines.getLast(), nowNanos);
    }

    public void end(int count, long nowNanos) {
        forgetOverdue(nowNanos);
        for (int i = 0; i < count && !deadlines.isEmpty(); i++) {
            deadlines.remove();
        }
        if (deadlines.isEmpty()) {
            inFlight.busyUntil(nowNanos, nowNanos);
        }
    }

    /** Whether the writes leave gaps that are worth waiting for. */
    public boolean leaveGaps(long nowNanos) {
        return inFlight.value(nowNanos) <= MOST_SHARE_OF_TIME;
    }

    /** How much longer to stand still, unless the writes end sooner. */
    public Duration standstill(long nowNanos) {
        forgetOverdue(nowNanos);
        return deadlines.isEmpty() ? Duration.ZERO : Duration.ofNanos(deadlines.getLast() - nowNanos);
    }

    private void forgetOverdue(long nowNanos) {
        while (!deadlines.isEmpty() && deadlines.element() - nowNanos <= 0) {
            deadlines.remove();
        }
    }
}
