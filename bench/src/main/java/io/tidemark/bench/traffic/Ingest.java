package io.tidemark.bench.traffic;

import io.tidemark.bench.measure.Samples;
import io.tidemark.bench.measure.Window;
import io.tidemark.bench.model.Judge;
import io.tidemark.bench.model.Ledger;
import io.tidemark.bench.workload.Workload;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The writers. Each batch is written and committed when it is due, and its instant goes into the ledger. */
public final class Ingest {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

    private final Scheduler scheduler;
    private final Destination destination;
    private final Workload workload;
    private final Ledger ledger;
    private final Samples writes = new Samples();
    private final Samples commitCalls = new Samples();
    private final AtomicInteger begun = new AtomicInteger();
    private final AtomicInteger retries = new AtomicInteger();
    private final CompletableFuture<Boolean> stopping = new CompletableFuture<>();
    private @Nullable OpenLoop loop;
    private int flooded;

    public Ingest(Scheduler scheduler, Destination destination, Workload workload, Ledger ledger) {
        this.scheduler = scheduler;
        this.destination = destination;
        this.workload = workload;
        this.ledger = ledger;
    }

    /** @param due when each batch is due, from now */
    public void start(Judge judge, IntFunction<Duration> due) {
        if (workload.traffic().writers() > 0) {
            loop = new OpenLoop(
                    scheduler,
                    due,
                    (number, dueNanos) -> write(flooded + number, dueNanos),
                    failure -> judge.fault("A write failed: " + failure));
        }
    }

    /** Before {@link #start}: uploads batches, and then times all writers committing them with no pause. */
    public Window flood(int count) {
        List<Integer> batches =
                IntStream.range(flooded, flooded + count).boxed().toList();
        List<LongSupplier> uploads = scheduler.map(batches, Runtime.getRuntime().availableProcessors(), this::upload);
        long start = System.nanoTime();
        scheduler.map(batches, workload.traffic().writers(), batch -> commit(batch, uploads.get(batch - flooded)));
        flooded += count;
        return Window.since(start);
    }

    /** Lets held commits go, and returns when every commit has its outcome. */
    public synchronized void stop() {
        stopping.complete(true);
        if (loop != null) {
            loop.stop();
        }
    }

    /** From when a write was due until it was acknowledged. Commits that were held back on purpose are left out. */
    public Samples writes() {
        return writes;
    }

    public Samples commitCalls() {
        return commitCalls;
    }

    /** The writes that fell due, whatever came of them. */
    public int begun() {
        return begun.get();
    }

    /** How often the client gave up, so that the writer had to call again. */
    public int retries() {
        return retries.get();
    }

    private void write(int batch, long dueNanos) {
        begun.incrementAndGet();
        String who = workload.traffic().unaware(batch) ? "unaware" : "aware";
        LongSupplier commit = io.tidemark.core.Trace.span("upload", who, () -> upload(batch));
        boolean held = workload.traffic().heldBack(batch);
        if (held) {
            scheduler.awaitDone(stopping, workload.traffic().hold());
        }
        long called = System.nanoTime();
        io.tidemark.core.Trace.span("call", who, () -> commit(batch, commit));
        if (!held) {
            io.tidemark.core.Trace.note("write", who, dueNanos, 0, 0);
            commitCalls.add(called);
            writes.add(dueNanos);
        }
    }

    private LongSupplier upload(int batch) {
        return patiently(() -> destination.upload(batch));
    }

    private long commit(int batch, LongSupplier commit) {
        long instant = patiently(commit::getAsLong);
        ledger.add(batch, instant);
        return instant;
    }

    private <T> T patiently(Supplier<T> call) {
        long start = System.nanoTime();
        while (true) {
            try {
                return call.get();
            } catch (TidemarkException e) {
                if (e.code() != ErrorCode.UNAVAILABLE || scheduler.since(start).compareTo(PATIENCE) > 0) {
                    throw e;
                }
                retries.incrementAndGet();
                scheduler.sleep(RETRY_PAUSE);
            }
        }
    }
}
