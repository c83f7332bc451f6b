package io.tidemark.format.text;

import io.tidemark.core.Scheduler;
import io.tidemark.format.schema.RowSize;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Turns the rows of a long answer into text on a few other threads, since that takes longer than reading them. */
final class ParallelOutput implements RowOutput {
    private static final int ROWS_WRITTEN_DIRECTLY = 1024;
    private static final int BATCHES_AHEAD = 4;
    private static final int FIRST_BATCH_ROWS = 16;
    private static final int MOST_BATCH_ROWS = 2048;
    private static final int BATCH_BYTES = 256 << 10;
    /** For rows that are suddenly far larger than those before. */
    private static final int MOST_ROW_BYTES = 2 << 20;

    private record Encoded(int rows, ByteArrayOutputStream text) {}

    private final TextOutput text;
    private final OutputStream stream;
    private final Scheduler scheduler;
    private final Deque<CompletableFuture<Encoded>> pending = new ArrayDeque<>();
    private List<Object[]> batch = new ArrayList<>();
    private int batchRows = FIRST_BATCH_ROWS;
    private long batchBytes;
    private int writtenDirectly;

    /** {@code text} writes to {@code stream}. */
    ParallelOutput(TextOutput text, OutputStream stream, Scheduler scheduler) {
        this.text = text;
        this.stream = stream;
        this.scheduler = scheduler;
    }

    @Override
    public void write(Object[] row) {
        if (writtenDirectly < ROWS_WRITTEN_DIRECTLY) {
            text.write(row);
            writtenDirectly++;
            return;
        }
        batch.add(row);
        batchBytes += RowSize.of(row);
        if (batch.size() >= batchRows || batchBytes >= MOST_ROW_BYTES) {
            submit();
            sendUntil(BATCHES_AHEAD);
        }
    }

    @Override
    public void flush() {
        if (!batch.isEmpty()) {
            submit();
        }
        sendUntil(0);
        text.flush();
    }

    @Override
    public void finishWith(Map<String, ?> fields) {
        flush();
        text.finishWith(fields);
    }

    private void submit() {
        List<Object[]> rows = batch;
        batch = new ArrayList<>(batchRows);
        batchBytes = 0;
        pending.add(scheduler.fork(() -> {
            Encoded encoded = new Encoded(rows.size(), new ByteArrayOutputStream(BATCH_BYTES));
            text.writeLater(rows, encoded.text());
            return encoded;
        }));
    }

    private void sendUntil(int left) {
        while (pending.size() > left) {
            Encoded next = scheduler.await(pending.remove());
            long fitting = (long) BATCH_BYTES * next.rows() / next.text().size();
            batchRows = (int) Math.max(1, Math.min(MOST_BATCH_ROWS, fitting));
            text.flush();
            try {
                next.text().writeTo(stream);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
