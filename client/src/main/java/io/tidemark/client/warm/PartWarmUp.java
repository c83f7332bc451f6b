package io.tidemark.client.warm;

import io.tidemark.core.SystemScheduler;
import io.tidemark.format.part.MadeUpRows;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.PartWriter;
import io.tidemark.format.part.TableSpec;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Writes parts with index entries, in memory. Otherwise a writer's code is compiled for a table with no index, and is
 * thrown away just after a build's plan. Not for applications.
 */
public final class PartWarmUp {
    private static final int PARTS = 16;
    private static final int ROWS_PER_PART = 4_000;
    /** A JVM takes no profiles while its compiler is far behind, as it is at first. */
    private static final Duration PAUSE = Duration.ofSeconds(1);

    static final TableSpec TABLE = new TableSpec("warm-up", 1, MadeUpRows.SCHEMA, MadeUpRows.INDEXES);
    private static final AtomicBoolean STARTED = new AtomicBoolean();

    private PartWarmUp() {}

    /** Returns at once. Only a process's first call does anything. */
    public static void start() {
        if (STARTED.compareAndSet(false, true)) {
            Thread thread = new Thread(() -> run(new MemoryStore(), PAUSE), "tidemark-warm-up");
            thread.setDaemon(true);
            thread.start();
        }
    }

    /** Returns the parts' tokens. */
    static List<String> run(ObjectStore store, Duration pause) {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            MadeUpRows rows = new MadeUpRows();
            PartWriter writer = new PartWriter(store, scheduler);
            List<String> tokens = new ArrayList<>();
            while (tokens.size() < PARTS) {
                tokens.add(writer.write(
                        TABLE, PartKind.ROWS, rows.next(ROWS_PER_PART).iterator()));
                scheduler.sleep(pause);
            }
            return tokens;
        }
    }
}
