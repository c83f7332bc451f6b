package io.tidemark.core;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * When a request's work must end: once its caller has left, or once it has stood in line for too long in all. A scan may rightly
 * take hours, so time spent on work does not count, and the count begins again whenever the request gets on. All the threads of a
 * request share it. {@link Scheduler} has the waits that obey it.
 */
public final class Deadline {
    /** Of background work, and of work that several requests share. It never passes. */
    public static final Deadline NONE = new Deadline(() -> 0, () -> true);

    /** For a read. */
    public static final Duration LONGEST_IN_LINE = Duration.ofMinutes(1);

    /** A look for the caller takes a call to the system. */
    static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);

    private final LongSupplier nanoTime;
    private final Requester requester;
    private long lookedNanos;
    private boolean callerLeft;
    private boolean ended;
    private int threadsInLine;
    private long inLineSinceNanos;
    private long waitedNanos;

    /** @param requester is asked whether it waits by one thread at a time, and never after the request's {@link #end} */
    public Deadline(LongSupplier nanoTime, Requester requester) {
        this.nanoTime = nanoTime;
        this.requester = requester;
        this.lookedNanos = nanoTime.getAsLong();
    }

    /** False for {@link #NONE}. */
    public boolean canPass() {
        return !equals(NONE);
    }

    public boolean callerHasLeft() {
        return canPass() && look();
    }

    /** How much longer the request may stand in line. Zero once its caller has left. */
    public Duration left() {
        if (!canPass()) {
            return Duration.ofDays(1);
        }
        return look()
                ? Duration.ZERO
                : Duration.ofNanos(Math.max(0, requester.longestInLine().toNanos() - nanosInLine()));
    }

    public boolean hasPassed() {
        return left().isZero();
    }

    /** Throws {@link Passed} if nobody waits for the work. */
    public void requireCaller() {
        if (callerHasLeft()) {
            throw new Passed("The request's caller has left");
        }
    }

    /** Throws {@link Passed} if the request may wait no more. */
    public void requireTime() {
        requireCaller();
        if (hasPassed()) {
            throw new Passed("This server is overloaded: the request has waited for "
                    + requester.longestInLine().toSeconds() + " s. Try again, or use another server.");
        }
    }

    /** The request has got on, and so may stand in line again. */
    public void renew() {
        if (canPass()) {
            synchronized (this) {
                waitedNanos = 0;
                inLineSinceNanos = nanoTime.getAsLong();
            }
        }
    }

    synchronized void end() {
        ended = true;
    }

    /** Threads that wait side by side use up the time only once. */
    synchronized Scheduler.Bound standInLine() {
        if (threadsInLine++ == 0) {
            inLineSinceNanos = nanoTime.getAsLong();
        }
        return this::leaveLine;
    }

    private synchronized void leaveLine() {
        waitedNanos = nanosInLine();
        inLineSinceNanos = nanoTime.getAsLong();
        threadsInLine--;
    }

    private synchronized long nanosInLine() {
        return waitedNanos + (threadsInLine > 0 ? nanoTime.getAsLong() - inLineSinceNanos : 0);
    }

    private synchronized boolean look() {
        if (!ended && !callerLeft && nanoTime.getAsLong() - lookedNanos >= BETWEEN_LOOKS.toNanos()) {
            lookedNanos = nanoTime.getAsLong();
            callerLeft = !requester.isWaiting();
        }
        return callerLeft;
    }

    /** It tells of one request only, and is no sign that a store or a node has failed. */
    public static final class Passed extends TidemarkException {
        private Passed(String message) {
            super(ErrorCode.UNAVAILABLE, message, null);
        }
    }
}
