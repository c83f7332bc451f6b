package io.tidemark.bench.traffic;

import io.tidemark.bench.measure.Samples;
import io.tidemark.bench.measure.Window;
import io.tidemark.bench.model.Judge;
import io.tidemark.bench.model.Ledger;
import io.tidemark.bench.rig.Dataset;
import io.tidemark.bench.workload.Workload;
import io.tidemark.client.Table;
import io.tidemark.client.TableWriter;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The writers. Each batch is written and committed when it is due, and its instant goes into the ledger. */
public final class Ingest {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

    private final Scheduler scheduler;
    private final Table table;
    private final Dataset dataset;
    private final Workload workload;
    private final Ledger ledger;
    private final Samples writes = new Samples();
    private final Samples commitCalls = new Samples();
    private final AtomicInteger retries = new AtomicInteger();
    private final CompletableFuture<Boolean> stopping = new CompletableFuture<>();
    private @Nullable OpenLoop loop;
    private int flooded;

    public Ingest(Scheduler scheduler, Table table, Dataset dataset, Workload workload, Ledger ledger) {
        this.scheduler = scheduler;
        this.table = table;
        this.dataset = dataset;
        this.workload = workload;
        this.ledger = ledger;
    }

    /** @param due when each batch is due, from now */
    public void start(Judge judge, IntFunction<Duration> due) {
        if (workload.traffic().writers() > 0) {
            TableWriter writer = table.writer();
            loop = new OpenLoop(
                    scheduler,
                    due,
                    (number, dueNanos) -> write(writer, flooded + number, dueNanos),
                    failure -> judge.fault("A write failed: " + failure));
        }
    }

    /** Before {@link #start}: uploads batches, and then times all writers committing them with no pause. */
    public Window flood(int count) {
        TableWriter writer = table.writer();
        List<Integer> batches =
                IntStream.range(flooded, flooded + count).boxed().toList();
        List<List<String>> uploads =
                scheduler.map(batches, Runtime.getRuntime().availableProcessors(), batch -> upload(writer, batch));
        long start = System.nanoTime();
        scheduler.map(batches, workload.traffic().writers(), batch -> commit(batch, uploads.get(batch - flooded)));
        flooded += count;
        return Window.since(start);
    }

    /** Lets held commits go, and returns when every commit has its outcome. */
    public void stop() {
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

    /** How often the client gave up, so that the writer had to call again. */
    public int retries() {
        return retries.get();
    }

    private void write(TableWriter writer, int batch, long dueNanos) {
        List<String> uploads = upload(writer, batch);
        boolean held = workload.traffic().heldBack(batch);
        if (held) {
            scheduler.awaitDone(stopping, workload.traffic().hold());
        }
        long called = System.nanoTime();
        commit(batch, uploads);
        if (!held) {
            commitCalls.add(called);
            writes.add(dueNanos);
        }
    }

    private List<String> upload(TableWriter writer, int batch) {
        return patiently(
                () -> workload.traffic().unaware(batch) ? List.of(dataset.writeBatch(batch)) : prepare(writer, batch));
    }

    private long commit(int batch, List<String> uploads) {
        boolean unaware = workload.traffic().unaware(batch);
        String requestId = "batch-" + batch;
        long instant = patiently(() ->
                (unaware ? table.register(requestId, uploads) : table.commit(requestId, uploads)).instantOrThrow());
        ledger.add(batch, instant);
        return instant;
    }

    private List<String> prepare(TableWriter writer, int batch) {
        List<Object[]> keys = workload.deletes(batch)
                .mapToObj(serial -> workload.rows().keyValues(workload.keyOf(serial)))
                .toList();
        Iterable<Object[]> rows =
                () -> workload.upserts(batch).mapToObj(workload::row).iterator();
        if (keys.isEmpty()) {
            return List.of(writer.prepare(rows));
        }
        CompletableFuture<String> deletes = scheduler.fork(() -> writer.prepareDeletes(keys));
        return List.of(writer.prepare(rows), scheduler.await(deletes));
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
