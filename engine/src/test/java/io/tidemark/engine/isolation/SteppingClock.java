package io.tidemark.engine.isolation;

import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Time passes only by sleeping. */
final class SteppingClock implements Scheduler {
    Runnable afterSleep = () -> {};
    int coreOffers;
    private long nanos;

    double seconds() {
        return nanos / 1e9;
    }

    @Override
    public long nowMillis() {
        return nanos / 1_000_000;
    }

    @Override
    public long nanoTime() {
        return nanos;
    }

    @Override
    public RandomGenerator random() {
        return new Random(1);
    }

    @Override
    public <T> CompletableFuture<T> fork(Supplier<T> work) {
        return CompletableFuture.completedFuture(work.get());
    }

    @Override
    public void offerCore() {
        coreOffers++;
    }

    @Override
    public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
        nanos += timeout.toNanos();
        afterSleep.run();
        return future.isDone();
    }
}
