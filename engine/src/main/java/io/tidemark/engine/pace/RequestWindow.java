package io.tidemark.engine.pace;

import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps no more requests in flight than a rate needs of a store that has no queue. A store that slows down so gets less at once,
 * long before the governor hears of a slow write.
 */
final class RequestWindow {
    private static final int READS_PER_MEDIAN = 16;
    private static final int MEDIANS_KEPT = 256;
    /** A folder answers from memory. Its window would stay at one while the rate ran a hundredfold past any use. */
    private static final long LEAST_NANOS = Duration.ofMillis(1).toNanos();

    private final Scheduler scheduler;
    private final Deque<CompletableFuture<Boolean>> waiting = new ArrayDeque<>();
    private final HeldShare held = new HeldShare();
    private final RecentTimes reads = new RecentTimes(READS_PER_MEDIAN);
    private final RecentTimes medians = new RecentTimes(MEDIANS_KEPT);
    private long unqueuedNanos = Duration.ofMillis(10).toNanos();
    private double rate = Double.POSITIVE_INFINITY;
    private int inFlight;
    private long changedNanos;

    RequestWindow(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.changedNanos = scheduler.nanoTime();
    }

    void setRate(double newRate) {
        change(() -> rate = newRate);
    }

    /** The caller may begin when the future ends, and must then {@link #leave}. */
    CompletableFuture<?> enter() {
        CompletableFuture<Boolean> turn = new CompletableFuture<>();
        change(() -> waiting.add(turn));
        return turn;
    }

    void leave() {
        change(() -> inFlight--);
    }

    /** Large reads say more about bandwidth than about the store's queue. */
    synchronized void smallReadTook(long nanos) {
        if (reads.add(nanos) % READS_PER_MEDIAN == 0) {
            medians.add(reads.quantiles().p50());
            unqueuedNanos = Math.max(LEAST_NANOS, medians.least());
        }
    }

    synchronized double heldShare() {
        passTime();
        return held.value();
    }

    private void change(Runnable change) {
        List<CompletableFuture<Boolean>> admitted = new ArrayList<>();
        synchronized (this) {
            passTime();
            change.run();
            for (; !waiting.isEmpty() && inFlight < rate * unqueuedNanos / 1e9; inFlight++) {
                admitted.add(waiting.remove());
            }
        }
        admitted.forEach(turn -> turn.complete(true));
    }

    private void passTime() {
        long now = scheduler.nanoTime();
        double seconds = (now - changedNanos) / 1e9;
        held.pass(waiting.isEmpty() ? 0 : seconds, waiting.isEmpty() ? seconds : 0);
        changedNanos = now;
    }
}
