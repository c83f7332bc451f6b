package io.tidemark.node.cache;

import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Lets as many cache misses go to the store at once as it takes without slowing down, and queues the others. Unbounded,
 * the misses of cold servers crowd out the log's reads and the very fills that would end them.
 */
final class MissGate {
    private static final int LEAST = 4;
    static final int FIRST = 16;
    private static final double SLOW_FACTOR = 3;
    private static final double SMOOTHING = 1.0 / 32;
    private static final double SHRINK = 0.97;

    /** While both kinds wait, one miss in this many is of a large answer. */
    private static final int SHARE_OF_BULK = 4;

    private final Scheduler scheduler;
    private final int most;
    private final long harmlessNanos;
    private final Queue<CompletableFuture<?>> waiting = new ArrayDeque<>();
    private final Queue<CompletableFuture<?>> waitingInBulk = new ArrayDeque<>();
    private long admitted;
    private double limit = FIRST;
    private int running;
    private int samples;
    private double recentNanos;
    private double unloadedNanos = Double.MAX_VALUE;

    MissGate(Scheduler scheduler, int most) {
        this(scheduler, most, Duration.ZERO);
    }

    /** @param harmlessQueue the store may take this much longer before the gate narrows */
    MissGate(Scheduler scheduler, int most, Duration harmlessQueue) {
        this.harmlessNanos = harmlessQueue.toNanos();
        this.scheduler = scheduler;
        this.most = most;
    }

    /** Returns whether the caller had to wait. Either way it must {@link #leave}. */
    boolean enter(boolean bulk) {
        CompletableFuture<?> turn = new CompletableFuture<>();
        synchronized (this) {
            (bulk ? waitingInBulk : waiting).add(turn);
            admit();
        }
        boolean waits = !turn.isDone();
        try {
            while (!turn.isDone()) {
                scheduler.awaitInLine(turn, Duration.ofDays(1));
            }
        } catch (RuntimeException interrupted) {
            giveUp(turn);
            throw interrupted;
        }
        return waits;
    }

    synchronized void leave() {
        running--;
        admit();
    }

    /** Reports how long the store took for one miss. */
    synchronized void took(Duration time) {
        samples = Math.min(samples + 1, (int) (1 / SMOOTHING));
        recentNanos += (time.toNanos() - recentNanos) / samples;
        // A store that is slow even with the fewest reads has simply become slower.
        if (samples * SMOOTHING >= 1 && (limit == LEAST || recentNanos < unloadedNanos)) {
            unloadedNanos = Math.min(recentNanos, unloadedNanos * (1 + SMOOTHING / 8));
        }
        if ((recentNanos - harmlessNanos) / SLOW_FACTOR > unloadedNanos) {
            limit = Math.max(LEAST, limit * SHRINK);
        } else if (queued() > 0) {
            limit = Math.min(most, limit + 1);
        }
    }

    synchronized int limit() {
        return (int) limit;
    }

    synchronized int queued() {
        return waiting.size() + waitingInBulk.size();
    }

    private synchronized void giveUp(CompletableFuture<?> turn) {
        if (!waiting.remove(turn) && !waitingInBulk.remove(turn)) {
            leave();
        }
    }

    private void admit() {
        for (; running < limit() && queued() > 0; running++) {
            boolean bulk = waiting.isEmpty() || (!waitingInBulk.isEmpty() && ++admitted % SHARE_OF_BULK == 0);
            (bulk ? waitingInBulk : waiting).remove().complete(null);
        }
    }
}
