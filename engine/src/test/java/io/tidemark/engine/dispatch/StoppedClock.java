package io.tidemark.engine.dispatch;

import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Time passes only when a test says so, and nothing waits. */
final class StoppedClock implements Scheduler {
    private final Random random = new Random(1);
    private long nanos;
    long readings;

    Runnable duringNextWait = () -> {};

    void pass(Duration time) {
        nanos += time.toNanos();
    }

    @Override
    public long nowMillis() {
        return 0;
    }

    @Override
    public long nanoTime() {
        readings++;
        return nanos;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public <T> CompletableFuture<T> fork(Supplier<T> work) {
        return CompletableFuture.completedFuture(work.get());
    }

    @Override
    public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
        Runnable once = duringNextWait;
        duringNextWait = () -> {};
        once.run();
        return future.isDone();
    }
}
