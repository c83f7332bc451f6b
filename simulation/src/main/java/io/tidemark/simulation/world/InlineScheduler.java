package io.tidemark.simulation.world;

import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Runs everything at once on the caller's thread, so that a check can use the product between two steps. */
public final class InlineScheduler implements Scheduler {
    private final World world;

    public InlineScheduler(World world) {
        this.world = world;
    }

    @Override
    public long nowMillis() {
        return SimulatedProcess.EPOCH_MILLIS + world.nanos() / 1_000_000;
    }

    @Override
    public long nanoTime() {
        return world.nanos();
    }

    @Override
    public RandomGenerator random() {
        return world.dice();
    }

    @Override
    public <T> CompletableFuture<T> fork(Supplier<T> work) {
        try {
            return CompletableFuture.completedFuture(work.get());
        } catch (TidemarkException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
        return future.isDone();
    }

    @Override
    public <T> T await(CompletableFuture<T> future) {
        Violation.unless(future.isDone(), () -> "A check waits, and no other thread can end that");
        return Scheduler.super.await(future);
    }
}
