package io.tidemark.interop.covered;

import io.tidemark.bench.measure.Samples;
import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Commits batches in order at a steady rate, and remembers each one's version and when it was acknowledged. */
final class Feed {
    private final Target target;
    private final Scheduler scheduler;
    private final List<Long> versions = new ArrayList<>();
    private final List<Long> acknowledgedNanos = new ArrayList<>();
    private final Samples writes = new Samples();
    private final CompletableFuture<Boolean> stopping = new CompletableFuture<>();
    private final CompletableFuture<?> running;

    Feed(Target target, Shipments shipments, double perSecond, Scheduler scheduler) {
        this.target = target;
        this.scheduler = scheduler;
        acknowledge(target.firstVersion());
        this.running = scheduler.start(() -> run(shipments, (long) (1e9 / perSecond)));
    }

    Samples writes() {
        return writes;
    }

    /** The last batch that was acknowledged at least this long ago. */
    synchronized int lastBatch(Duration ago) {
        long then = System.nanoTime() - ago.toNanos();
        int batch = versions.size() - 1;
        while (batch > Batch.FIRST_FILES && acknowledgedNanos.get(batch) - then > 0) {
            batch--;
        }
        return batch;
    }

    synchronized long versionOf(int batch) {
        return versions.get(batch);
    }

    /** Only once it has stopped does it know every version that an answer may have read. */
    synchronized int batchOf(long version) {
        return target.batchOf(version, versions);
    }

    void stop() {
        stopping.complete(true);
        scheduler.await(running);
    }

    private void run(Shipments shipments, long gapNanos) {
        long dueNanos = System.nanoTime();
        do {
            Batch batch = shipments.nextBatch();
            long startNanos = System.nanoTime();
            acknowledge(target.commit(batch));
            writes.add(startNanos);
            // After a stall it does not hurry, which would put another rate into the windows that are timed.
            dueNanos = Math.max(dueNanos + gapNanos, System.nanoTime());
        } while (!scheduler.awaitDone(stopping, Duration.ofNanos(dueNanos - System.nanoTime())));
    }

    private synchronized void acknowledge(long version) {
        versions.add(version);
        acknowledgedNanos.add(System.nanoTime());
    }
}
