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

    private static final double MEMORY_SECONDS = 3;

    private final Deque<Long> deadlines = new ArrayDeque<>();
    private final HeldShare inFlight = new HeldShare(MEMORY_SECONDS);
    private long passedNanos;

    public WritesInFlight(long nowNanos) {
        passedNanos = nowNanos;
    }

    /** For a part that is being written, or a commit call. */
    public void begin(long nowNanos) {
        passTime(nowNanos);
        deadlines.add(nowNanos + LONGEST_WAIT.toNanos());
    }

    public void end(int count, long nowNanos) {
        passTime(nowNanos);
        for (int i = 0; i < count && !deadlines.isEmpty(); i++) {
            deadlines.remove();
        }
    }

    /** Whether the writes leave gaps that are worth waiting for. */
    public boolean leaveGaps(long nowNanos) {
        passTime(nowNanos);
        return inFlight.value() <= MOST_SHARE_OF_TIME;
    }

    /** How much longer to stand still, unless the writes end sooner. */
    public Duration standstill(long nowNanos) {
        passTime(nowNanos);
        return deadlines.isEmpty() ? Duration.ZERO : Duration.ofNanos(deadlines.getLast() - nowNanos);
    }

    private void passTime(long nowNanos) {
        long passed = nowNanos - passedNanos;
        long busy = deadlines.isEmpty() ? 0 : Math.min(passed, deadlines.getLast() - passedNanos);
        inFlight.pass(busy / 1e9, (passed - busy) / 1e9);
        while (!deadlines.isEmpty() && deadlines.element() - nowNanos <= 0) {
            deadlines.remove();
        }
        passedNanos = nowNanos;
    }
}
