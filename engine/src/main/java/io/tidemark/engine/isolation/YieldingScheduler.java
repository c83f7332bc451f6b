package io.tidemark.engine.isolation;

import io.tidemark.core.Deadline;
import io.tidemark.core.Errand;
import io.tidemark.core.Heap;
import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The scheduler of background work. A thread that {@linkplain #giveWay gives way} waits while a write is in flight. */
public final class YieldingScheduler implements Scheduler {
    private static final double LEAST_SHARE_TO_EXPECT_MORE = 0.01;
    private static final long OFFER_GAP_NANOS = Duration.ofMillis(1).toNanos() / 4;

    private record Stop(long untilNanos, CompletableFuture<Boolean> lifted) {}

    private final Scheduler inner;
    private final double mostShareOfTime;
    private final Map<String, Stop> stops = new ConcurrentSkipListMap<>();
    private final BusyShare stopped;
    private final ThreadLocal<long[]> offeredNanos = ThreadLocal.withInitial(() -> new long[] {nanoTime()});
    private volatile boolean expectsStops;

    /** @param mostShareOfTime for standing still, however many writes and servers ask for it */
    public YieldingScheduler(Scheduler inner, double mostShareOfTime) {
        this.inner = inner;
        this.mostShareOfTime = mostShareOfTime;
        this.stopped = new BusyShare(inner.nanoTime());
    }

    @Override
    public Deadline deadline() {
        return inner.deadline();
    }

    @Override
    public <T> T forAll(Supplier<T> begin) {
        return inner.forAll(begin);
    }

    @Override
    public Heap heap() {
        return inner.heap();
    }

    /** Replaces that server's last word. A stop ends by itself, so a lost message costs little. */
    public synchronized void set(String server, Duration length) {
        long now = nanoTime();
        Stop replaced = length.isPositive() && stopped.value(now) <= mostShareOfTime
                ? stops.put(server, new Stop(now + length.toNanos(), new CompletableFuture<>()))
                : stops.remove(server);
        long leftNanos = stops.values().stream()
                .mapToLong(stop -> stop.untilNanos() - now)
                .max()
                .orElse(0);
        stopped.busyUntil(now + leftNanos, now);
        expectsStops = stopped.value(now) > LEAST_SHARE_TO_EXPECT_MORE;
        if (replaced != null) {
            replaced.lifted().complete(true);
        }
    }

    @Override
    public void giveWay() {
        inner.giveWay();
        // With every core busy, the threads that bring a stop would each wait for the end of a time slice.
        if (expectsStops && nanoTime() - offeredNanos.get()[0] > OFFER_GAP_NANOS) {
            inner.offerCore();
            offeredNanos.get()[0] = nanoTime();
        }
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
    public <T> T on(Errand errand, Supplier<T> work) {
        return inner.on(errand, work);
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
