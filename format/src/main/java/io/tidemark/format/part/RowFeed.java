package io.tidemark.format.part;

import io.tidemark.core.Scheduler;
import io.tidemark.format.schema.RowSize;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Hands rows from one thread to another, in batches and in bounded memory. Closing it stops the other side, wherever that is. */
final class RowFeed implements AutoCloseable {
    private static final int BATCH_ROWS = 512;
    private static final int BATCH_BYTES = 256 << 10;
    private static final int BATCHES_BETWEEN_CHECKS = 16;

    private record Batch(
            List<Object[]> rows, boolean last, CompletableFuture<Batch> next, CompletableFuture<Boolean> used) {}

    private final Scheduler scheduler;

    // The reader's.
    private CompletableFuture<Batch> unread = new CompletableFuture<>();

    // The writer's.
    private CompletableFuture<Batch> unwritten = unread;
    private CompletableFuture<Boolean> checked = CompletableFuture.completedFuture(true);
    private List<Object[]> rows = new ArrayList<>();
    private int batches;
    private long bytes;

    RowFeed(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /**
     * Keeps the row, so it must not change.
     *
     * @param reader its failure is thrown here, sooner or later
     */
    void add(Object[] row, CompletableFuture<?> reader) {
        rows.add(row);
        bytes += RowSize.of(row);
        if (rows.size() == BATCH_ROWS || bytes >= BATCH_BYTES) {
            Batch batch = pass(false);
            if (batches >= BATCHES_BETWEEN_CHECKS) {
                batches = 0;
                scheduler.await(CompletableFuture.anyOf(reader, checked));
                checked = batch.used();
            }
        }
    }

    void end() {
        pass(true);
    }

    /** Returns after the last batch. */
    void read(Consumer<List<Object[]>> use) {
        Batch batch;
        do {
            batch = scheduler.await(unread);
            unread = batch.next();
            use.accept(batch.rows());
            batch.used().complete(true);
        } while (!batch.last());
    }

    @Override
    public void close() {
        unwritten.cancel(false);
    }

    private Batch pass(boolean last) {
        Batch batch = new Batch(rows, last, new CompletableFuture<>(), new CompletableFuture<>());
        unwritten.complete(batch);
        unwritten = batch.next();
        rows = new ArrayList<>(BATCH_ROWS);
        // A large row counts as several batches.
        batches += (int) Math.max(1, bytes / BATCH_BYTES);
        bytes = 0;
        return batch;
    }
}
