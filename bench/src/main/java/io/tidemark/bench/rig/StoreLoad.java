package io.tidemark.bench.rig;

import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Upload;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The kinds of request that a build makes, with no work between them, on a table's generated files. */
public record StoreLoad(Dataset dataset, int files, Scheduler scheduler) {
    private static final int FOOTER_BYTES = 32 << 10;
    private static final int COLUMN_BYTES = 2 << 20;
    private static final int PIECE_BYTES = 48 << 20;

    public enum Kind {
        STAT(32),
        SMALL_READ(32),
        LARGE_READ(16),
        WRITE(4);

        private final int threads;

        Kind(int threads) {
            this.threads = threads;
        }
    }

    public record Rate(Kind kind, double requestsPerSecond, double megabytesPerSecond) {}

    public Rate measure(Kind kind, Duration length) {
        long start = System.nanoTime();
        Queue<Runnable> tidying = new ConcurrentLinkedQueue<>();
        int bytes = switch (kind) {
            case STAT -> 0;
            case SMALL_READ -> FOOTER_BYTES;
            case LARGE_READ -> COLUMN_BYTES;
            case WRITE -> PIECE_BYTES;
        };
        long requests = scheduler
                .map(Collections.nCopies(kind.threads, bytes), kind.threads, size -> {
                    byte[] buffer = new byte[size];
                    long done = 0;
                    for (; scheduler.since(start).compareTo(length) < 0; done++) {
                        request(kind, buffer, tidying);
                    }
                    return done;
                })
                .stream()
                .mapToLong(done -> done)
                .sum();
        double perSecond = requests / (scheduler.since(start).toNanos() / 1e9);
        tidying.forEach(Runnable::run);
        return new Rate(kind, perSecond, perSecond * bytes / 1e6);
    }

    private void request(Kind kind, byte[] buffer, Queue<Runnable> tidying) {
        // The last file may be short.
        int file = scheduler.random().nextInt(Math.max(1, files - 1));
        ObjectStore store = dataset.place(file);
        switch (kind) {
            case STAT -> {
                if (store.stat(dataset.key(file)).isEmpty()) {
                    throw new MissingObjectException(dataset.key(file));
                }
            }
            case SMALL_READ, LARGE_READ -> store.read(new Slice(dataset.key(file), 0, buffer.length), null, buffer, 0);
            case WRITE -> {
                String key = "store-load/" + scheduler.uniqueName();
                try (Upload upload = store.upload(key)) {
                    upload.write(buffer, 0, buffer.length);
                    upload.finish();
                }
                tidying.add(() -> store.delete(List.of(key)));
            }
        }
    }
}
