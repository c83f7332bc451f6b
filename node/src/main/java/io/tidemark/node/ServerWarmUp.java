package io.tidemark.node;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.commit.Commit;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.PartWriter;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.schema.Column;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Takes a made-up table in memory through commits, builds and upkeep. Otherwise a server first loads that code, and
 * works out how to write each kind of record, beside real commits and partly under their table's lock.
 */
final class ServerWarmUp {
    /** It shows in the log. */
    private static final String TABLE = "warm-up-in-memory";

    /** Too few for the compiler to spend its time on code that only workers run. */
    private static final int ROWS_PER_PART = 50;

    private static final int PARTS_BEFORE_PLAN = 4;
    /** Enough for a merge. */
    private static final int PARTS_AFTER_PLAN = 10;

    private static final int CACHE_BYTES = 8 << 20;
    private static final Duration POLL_PAUSE = Duration.ofMillis(100);
    /** So that a build has pieces to merge. */
    private static final Settings SMALL_TASKS =
            Settings.DEFAULT.with(Map.of("task_rows", Integer.toString(ROWS_PER_PART)));

    private final MadeUpRows rows = new MadeUpRows();
    private final NodeContext node;
    private final Server server;

    private ServerWarmUp(SystemScheduler scheduler) {
        node = new NodeContext(
                scheduler,
                new MemoryStore(),
                new ReadCache(scheduler, CACHE_BYTES),
                this::deliver,
                new SimpleMeterRegistry(),
                SMALL_TASKS);
        server = new Server(node, "http://localhost", new ImportPolicy(List.of(), List.of()));
    }

    /**
     * Returns the table as it ends.
     *
     * @param needed is asked between the steps, since a real build that has begun has better use for the cores
     */
    static TableState run(BooleanSupplier needed) {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            return new ServerWarmUp(scheduler).rehearse(needed);
        }
    }

    private TableState rehearse(BooleanSupplier needed) {
        try (server;
                Worker worker = new Worker(node, "warm-up", 1)) {
            server.start();
            worker.start();
            TableSpec withoutIndexes = server.createTable(
                            new TableDefinition(TABLE, MadeUpRows.SCHEMA, Retention.DEFAULT))
                    .spec();
            Stream.<Runnable>of(
                            () -> commit(withoutIndexes, PARTS_BEFORE_PLAN),
                            this::planIndexes,
                            () -> commit(withoutIndexes, 1),
                            () -> commit(server.table(TABLE).spec(), PARTS_AFTER_PLAN),
                            this::awaitIndexes,
                            () -> server.execute(TABLE, new Compact(false)),
                            () -> server.execute(TABLE, new Clean(0L, false)))
                    .takeWhile(_ -> needed.getAsBoolean())
                    .forEach(Runnable::run);
            return server.table(TABLE);
        }
    }

    private void planIndexes() {
        for (Column column : MadeUpRows.SCHEMA.columns()) {
            String name = column.name();
            server.execute(TABLE, new CreateIndex(new IndexPlanned(name, name, List.of(name), null, 0)));
        }
    }

    private void awaitIndexes() {
        while (server.table(TABLE).indexes().values().stream().anyMatch(Index::building)) {
            node.scheduler().sleep(POLL_PAUSE);
        }
    }

    private void commit(TableSpec table, int commits) {
        PartWriter writer = new PartWriter(node.store(), node.scheduler());
        for (int i = 0; i < commits; i++) {
            String part =
                    writer.write(table, PartKind.ROWS, rows.next(ROWS_PER_PART).iterator());
            server.execute(TABLE, new Commit(part, List.of(part), List.of(), false));
        }
    }

    private byte[] deliver(String url, byte[] message, Duration timeout) {
        return server.handle(message);
    }
}
