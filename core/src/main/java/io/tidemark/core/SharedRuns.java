package io.tidemark.core;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs some work once at a time. All who ask meanwhile share the next run, so none gets a result older than its call. */
public final class SharedRuns<T> {
    private final Scheduler scheduler;
    private final Supplier<T> work;
    private final Runnable gather;
    private @Nullable CompletableFuture<T> waiting;
    private boolean running;

    public SharedRuns(Scheduler scheduler, Supplier<T> work) {
        this(scheduler, Duration.ZERO, work);
    }

    /** Runs keep to a {@link Pace}. Those who ask while one waits for its turn still share it. */
    public SharedRuns(Scheduler scheduler, Duration meanGap, Supplier<T> work) {
        this(scheduler, new Pace(scheduler, meanGap)::awaitTurn, work);
    }

    /** @param gather may wait before each run, so that more callers share it */
    public SharedRuns(Scheduler scheduler, Runnable gather, Supplier<T> work) {
        this.gather = gather;
        this.scheduler = scheduler;
        this.work = work;
    }

    /** The outcome of a run that begins after this call. */
    public CompletableFuture<T> next() {
        return next(() -> scheduler.startForAll(this::drain));
    }

    /** As {@link #next}, for a thread that serves no request. If no run is under way, it makes that run itself. */
    public CompletableFuture<T> nextHere() {
        return next(() -> {
            runOnce();
            if (goesOn()) {
                scheduler.startForAll(this::drain);
            }
        });
    }

    private CompletableFuture<T> next(Runnable ifIdle) {
        CompletableFuture<T> outcome;
        boolean idle;
        synchronized (this) {
            outcome = Objects.requireNonNullElseGet(waiting, CompletableFuture::new);
            waiting = outcome;
            idle = !running;
            running = true;
        }
        if (idle) {
            ifIdle.run();
        }
        return outcome;
    }

    private void drain() {
        while (goesOn()) {
            runOnce();
        }
    }

    private void runOnce() {
        gather.run();
        CompletableFuture<T> outcome = take();
        try {
            outcome.complete(work.get());
        } catch (RuntimeException | Error e) {
            outcome.completeExceptionally(e);
        }
    }

    private synchronized boolean goesOn() {
        running = waiting != null;
        return running;
    }

    private synchronized CompletableFuture<T> take() {
        CompletableFuture<T> taken = Objects.requireNonNull(waiting);
        waiting = null;
        return taken;
    }
}
