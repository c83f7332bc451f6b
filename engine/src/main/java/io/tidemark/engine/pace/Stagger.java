package io.tidemark.engine.pace;

import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/**
 * Starts a task only when those that run leave some of their rate unused. Tasks that share a rate evenly end their reads
 * together, and then sort on every core at once, which delays the commits of a server on the same machine.
 */
public final class Stagger {
    private static final double SATURATED = 0.6;
    /** Time for a new task to show in the held share. */
    private static final Duration GAP = Duration.ofMillis(500);
    /** Longer than a task sorts. */
    private static final Duration MEMORY = Duration.ofSeconds(5);

    private static final Duration PAUSE = Duration.ofMillis(50);

    private final Scheduler scheduler;
    private final DoubleSupplier heldShare;
    private final Deque<Object> waiting = new ArrayDeque<>();
    private int running;
    private long startedNanos;
    private long saturatedNanos;

    public Stagger(Scheduler scheduler, DoubleSupplier heldShare) {
        this.scheduler = scheduler;
        this.heldShare = heldShare;
        this.saturatedNanos = scheduler.nanoTime() - MEMORY.toNanos();
    }

    public <R> R run(Supplier<R> task) {
        Object place = new Object();
        synchronized (this) {
            waiting.add(place);
        }
        try {
            while (!tryStart(place)) {
                scheduler.sleep(PAUSE);
            }
            return task.get();
        } finally {
            leave(place);
        }
    }

    private synchronized boolean tryStart(Object place) {
        boolean saturated = heldShare.getAsDouble() > SATURATED;
        if (saturated) {
            saturatedNanos = scheduler.nanoTime();
        }
        boolean ample = scheduler.since(saturatedNanos).compareTo(MEMORY) >= 0;
        boolean room =
                running == 0 || (!saturated && scheduler.since(startedNanos).compareTo(GAP) >= 0);
        if (!ample && !(room && waiting.peek() == place)) {
            return false;
        }
        waiting.remove(place);
        running++;
        startedNanos = scheduler.nanoTime();
        return true;
    }

    private synchronized void leave(Object place) {
        if (!waiting.remove(place)) {
            running--;
        }
    }
}
