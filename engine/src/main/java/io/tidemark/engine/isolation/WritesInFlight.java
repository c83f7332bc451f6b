package io.tidemark.engine.isolation;

import io.tidemark.core.Scheduler;
import io.tidemark.core.Signal;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The writes that have begun and not yet ended, as their sequencer hears of them. They are only counted: mistaking one
 * for another costs a write its protection at worst.
 */
public final class WritesInFlight {
    /** A writer may die, or hold its commit back for minutes. */
    private static final Duration LONGEST_WAIT = Duration.ofMillis(100);

    private static final double MOST_SHARE_OF_TIME = 0.9;
    /** Such writes mostly wait for a distant store, so they gain little from free cores. */
    private static final double MOST_SHARE_FOR_OVERDUE_WRITES = 0.5;

    private static final int COMMITS_REMEMBERED = 16;
    /** If none of so many commits has ended in time, the store is too far away for a stop to shield one. */
    private static final int COMMITS_THAT_MAY_ALL_BE_OVERDUE = 256;

    private final Scheduler scheduler;
    private final Signal changes = new Signal();
    private final Deque<Long> deadlines = new ArrayDeque<>();
    private final BusyShare inFlight;
    private double shareOverdue = 1;
    /** The first commit may be quick, so it is shielded. */
    private int chancesLeft = 1;

    public WritesInFlight(Scheduler scheduler) {
        this.scheduler = scheduler;
        inFlight = new BusyShare(scheduler.nanoTime());
    }

    public void partBegins() {
        replace(0, true);
    }

    public long committing(int parts, LongSupplier commit) {
        long startNanos = scheduler.nanoTime();
        commitBegins(parts);
        try {
            return commit.getAsLong();
        } finally {
            commitEnds(scheduler.since(startNanos));
        }
    }

    /** For what a server does before a commit, such as the checks of its files, together with that commit. */
    public <T> T during(Supplier<T> write) {
        long startNanos = scheduler.nanoTime();
        replace(0, true);
        try {
            return write.get();
        } finally {
            end(scheduler.since(startNanos));
        }
    }

    /** It takes the place of its parts. */
    public void commitBegins(int parts) {
        replace(parts, true);
    }

    public void commitEnds(Duration took) {
        scheduler.noteCommit();
        synchronized (this) {
            shareOverdue += ((isOverdue(took) ? 1 : 0) - shareOverdue) / COMMITS_REMEMBERED;
            chancesLeft = isOverdue(took) ? Math.max(0, chancesLeft - 1) : COMMITS_THAT_MAY_ALL_BE_OVERDUE;
        }
        end(took);
    }

    /** How much longer to stand still, unless the writes end sooner. Zero too if they leave no gaps worth waiting for. */
    public synchronized Duration standstill() {
        long now = scheduler.nanoTime();
        forgetOverdue(now);
        double mostShare = shareOverdue > 0.5 ? MOST_SHARE_FOR_OVERDUE_WRITES : MOST_SHARE_OF_TIME;
        return deadlines.isEmpty() || (chancesLeft == 0 && !io.tidemark.core.Trace.on("oldstop")) || inFlight.value(now) > mostShare
                ? Duration.ZERO
                : Duration.ofNanos(deadlines.getLast() - now);
    }

    /** Raised on the thread of a write as it begins or ends. */
    public Signal changes() {
        return changes;
    }

    /** One that was overdue is forgotten already. Ending another in its place would show gaps where there are none. */
    private void end(Duration took) {
        replace(isOverdue(took) ? 0 : 1, false);
    }

    private static boolean isOverdue(Duration took) {
        return took.compareTo(LONGEST_WAIT) >= 0;
    }

    private void replace(int ended, boolean begun) {
        synchronized (this) {
            long now = scheduler.nanoTime();
            forgetOverdue(now);
            for (int i = 0; i < ended && !deadlines.isEmpty(); i++) {
                deadlines.remove();
            }
            if (begun) {
                deadlines.add(now + LONGEST_WAIT.toNanos());
            }
            inFlight.busyUntil(deadlines.isEmpty() ? now : deadlines.getLast(), now);
        }
        changes.raise();
    }

    private void forgetOverdue(long nowNanos) {
        while (!deadlines.isEmpty() && deadlines.element() - nowNanos <= 0) {
            deadlines.remove();
        }
    }
}
