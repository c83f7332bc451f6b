package io.tidemark.engine.cluster.server;

import io.tidemark.core.Scheduler;
import java.time.Duration;

/** When requests last used an open table, so that it is never closed under a command. */
final class Usage {
    private static final Duration LONG_AGO = Duration.ofDays(1);

    private final Scheduler scheduler;
    private long usedNanos;
    private long uses;
    private int commands;
    private boolean closed;

    Usage(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.usedNanos = scheduler.nanoTime() - LONG_AGO.toNanos();
    }

    /** Returns false if the table has been closed, and must be opened anew. */
    synchronized boolean touch() {
        usedNanos = scheduler.nanoTime();
        uses++;
        return !closed;
    }

    /** As {@link #touch}. If it returns true, {@link #endCommand} must follow. */
    synchronized boolean beginCommand() {
        commands += closed ? 0 : 1;
        return touch();
    }

    synchronized void endCommand() {
        commands--;
        touch();
    }

    synchronized Duration idleFor() {
        return commands > 0 ? Duration.ZERO : scheduler.since(usedNanos);
    }

    synchronized long uses() {
        return uses;
    }

    synchronized boolean closeUnlessUsedSince(long earlierUses) {
        closed |= commands == 0 && uses == earlierUses;
        return closed;
    }
}
