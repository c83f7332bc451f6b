package io.tidemark.client.warm;

import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.part.Part;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.PartLoader;
import io.tidemark.format.part.PartToken;
import io.tidemark.format.part.PartWriter;
import io.tidemark.format.part.TableSpec;
import io.tidemark.store.MemoryStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Writes and loads parts with index entries, in memory. Otherwise a writer and a server first meet that code in the commits
 * just after a build's plan, which then take five times as long. Not for applications.
 */
public final class PartWarmUp {
    private static final int PARTS = 24;
    private static final int ROWS_PER_PART = 8_000;
    private static final int CACHE_BYTES = 1 << 20;
    private static final TableSpec TABLE = new TableSpec("warm-up", 1, MadeUpRows.SCHEMA, MadeUpRows.INDEXES);
    private static final AtomicBoolean STARTED = new AtomicBoolean();

    private PartWarmUp() {}

    /** Returns at once. Only a process's first call does anything. */
    public static void start() {
        if (STARTED.compareAndSet(false, true)) {
            Thread thread = new Thread(PartWarmUp::run, "tidemark-warm-up");
            thread.setDaemon(true);
            thread.start();
        }
    }

    static List<Part> run() {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            MadeUpRows rows = new MadeUpRows();
            List<Part> parts = new ArrayList<>();
            while (parts.size() < PARTS) {
                MemoryStore store = new MemoryStore();
                String token = new PartWriter(store, scheduler)
                        .write(TABLE, PartKind.ROWS, rows.next(ROWS_PER_PART).iterator());
                ParquetFiles files = new ParquetFiles(store, scheduler, new ReadCache(scheduler, CACHE_BYTES));
                parts.add(new PartLoader(store, scheduler, files).load(TABLE, PartToken.parse(token)));
            }
            return parts;
        }
    }
}
