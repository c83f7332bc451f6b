package io.tidemark.core;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Time passes only when a test moves it, or someone waits. */
final class ManualClock implements Scheduler {
    long nowNanos;
    Deadline deadline = Deadline.NONE;

    @Override
    public Deadline deadline() {
        return deadline;
    }

    @Override
    public long nowMillis() {
        return Duration.ofNanos(nowNanos).toMillis();
    }

    @Override
    public long nanoTime() {
        return nowNanos;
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
        nowNanos += timeout.toNanos();
        return false;
    }
}
