package io.tidemark.engine;

import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A monotonic clock that moves only when a test sleeps on it. */
public final class Stopwatch implements Scheduler {
    /** It overflows within a minute. */
    private long nanos = Long.MAX_VALUE - Duration.ofMinutes(1).toNanos();

    @Override
    public long nanoTime() {
        return nanos;
    }

    @Override
    public long nowMillis() {
        throw new UnsupportedOperationException();
    }

    @Override
    public RandomGenerator random() {
        throw new UnsupportedOperationException();
    }

    @Override
    public <T> CompletableFuture<T> fork(Supplier<T> work) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
        nanos += timeout.toNanos();
        return false;
    }
}
