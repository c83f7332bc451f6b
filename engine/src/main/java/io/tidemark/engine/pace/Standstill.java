package io.tidemark.engine.pace;

import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The scheduler of background work. A thread that {@linkplain #giveWay gives way} waits while a write is in flight. */
public final class Standstill implements Scheduler {
    private record Stop(long untilNanos, CompletableFuture<Boolean> lifted) {}

    private final Scheduler inner;
    private final Map<String, Stop> stops = new ConcurrentSkipListMap<>();

    public Standstill(Scheduler inner) {
        this.inner = inner;
    }

    /** Replaces that server's last word. A stop ends by itself, so a lost message costs little. */
    public void set(String server, Duration length) {
        Stop replaced = length.isPositive()
                ? stops.put(server, new Stop(nanoTime() + length.toNanos(), new CompletableFuture<>()))
                : stops.remove(server);
        if (replaced != null) {
            replaced.lifted().complete(true);
        }
    }

    @Override
    public void giveWay() {
        while (!stops.isEmpty()) {
            stops.forEach((server, stop) -> {
                awaitDone(stop.lifted(), Duration.ofNanos(Math.max(0, stop.untilNanos() - nanoTime())));
                stops.remove(server, stop);
            });
        }
    }

    @Override
    public long nowMillis() {
        return inner.nowMillis();
    }

    @Override
    public long nanoTime() {
        return inner.nanoTime();
    }

    @Override
    public RandomGenerator random() {
        return inner.random();
    }

    @Override
    public <T> CompletableFuture<T> fork(Supplier<T> work) {
        return inner.fork(work);
    }

    @Override
    public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
        return inner.awaitDone(future, timeout);
    }

    @Override
    public <T> T inTurn(Supplier<T> work) {
        return inner.inTurn(work);
    }

    @Override
    public <T> T blocking(Supplier<T> call) {
        return inner.blocking(call);
    }
}
