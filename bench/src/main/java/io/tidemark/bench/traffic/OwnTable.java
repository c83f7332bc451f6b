package io.tidemark.bench.traffic;

import io.tidemark.bench.workload.Workload;
import io.tidemark.client.Table;
import io.tidemark.client.TableWriter;
import io.tidemark.core.Scheduler;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** A table of the cluster's own. Its writers use the library, or name files if they are unaware ones. */
public final class OwnTable implements Destination {
    private final Scheduler scheduler;
    private final Table table;
    private final TableWriter writer;
    private final Workload workload;
    private final IntFunction<String> writeBatch;

    /** @param writeBatch writes a batch's rows as a plain file, and returns its URI */
    public OwnTable(Scheduler scheduler, Table table, Workload workload, IntFunction<String> writeBatch) {
        this.scheduler = scheduler;
        this.table = table;
        this.writer = table.writer();
        this.workload = workload;
        this.writeBatch = writeBatch;
    }

    @Override
    public LongSupplier upload(int batch) {
        String requestId = "batch-" + batch;
        if (workload.traffic().unaware(batch)) {
            List<String> files = List.of(writeBatch.apply(batch));
            return () -> table.register(requestId, files).instantOrThrow();
        }
        List<String> parts = prepare(batch);
        return () -> table.commit(requestId, parts).instantOrThrow();
    }

    private List<String> prepare(int batch) {
        List<Object[]> keys = workload.deletes(batch).mapToObj(this::deleteOf).toList();
        Iterable<Object[]> rows =
                () -> workload.upserts(batch).mapToObj(workload::row).iterator();
        if (keys.isEmpty()) {
            return List.of(writer.prepare(rows));
        }
        CompletableFuture<String> deletes =
                scheduler.fork(() -> writer.ranked() ? writer.prepareDeletesUpTo(keys) : writer.prepareDeletes(keys));
        return List.of(writer.prepare(rows), scheduler.await(deletes));
    }

    private Object[] deleteOf(long serial) {
        Object[] key = workload.rows().keyValues(workload.keyOf(serial));
        Object[] row = writer.ranked() ? workload.rows().narrowRow(workload.keyOf(serial), serial) : null;
        return row == null
                ? key
                : Stream.concat(Stream.of(key), Stream.of(row).filter(Instant.class::isInstance))
                        .toArray();
    }
}
