package io.tidemark.node.metrics;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.dispatch.TaskBoard;
import io.tidemark.engine.task.Lane;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;

/** Gauges of a server's tables, indexes and tasks, as it last saw them: a scrape makes no request to the store. */
final class EngineMetrics {
    private record TableGauge(MultiGauge gauge, ToLongFunction<TableState> value) {}

    private record IndexGauge(MultiGauge gauge, ToLongBiFunction<TableState, Index> value) {}

    private final MeterRegistry registry;
    private final Server server;
    private final MultiGauge lags;
    private final List<TableGauge> tableGauges = new ArrayList<>();
    private final List<IndexGauge> indexGauges = new ArrayList<>();

    EngineMetrics(MeterRegistry registry, Server server, String url, IndexUse use) {
        this.registry = registry;
        this.server = server;
        this.lags = MultiGauge.builder("tidemark.follow.lag.seconds").register(registry);
        table("instant", TableState::instant);
        table("files", table -> table.files().live().files());
        table("rows", table -> table.files().live().rows());
        table("bytes", table -> table.files().live().bytes());
        table("stored.bytes", table -> table.files().stored().bytes());
        table("unsettled.keys", table -> table.tail().keyCount());
        table("sequencer", table -> table.leader().url().equals(url) ? 1 : 0);
        for (Index.Status status : Index.Status.values()) {
            index(status.name().toLowerCase(Locale.ROOT), index -> index.status() == status ? 1 : 0);
        }
        index("rows.done", Index::rowsDone);
        index("rows.merged", Index::rowsMerged);
        index("rows.planned", Index::rowsTotal);
        index("debt.files", index -> index.coverage().debt().size());
        index("runs", index -> index.coverage().runs().size());

        index(
                "bytes",
                index -> index.coverage().runs().values().stream()
                        .mapToLong(run -> run.run().bytes())
                        .sum());
        index("lookups", (table, index) -> use.of(table.id(), index.id()).lookups());
        index("plans", (table, index) -> use.of(table.id(), index.id()).plans());
        index(
                "last.use.seconds",
                (table, index) -> use.of(table.id(), index.id()).lastMillis() / 1000);
        TaskBoard board = server.board();
        Gauge.builder("tidemark.workers", () -> board.workersAndStandbys().size())
                .register(registry);
        Gauge.builder("tidemark.workers.set.aside", () -> board.setAside().size())
                .register(registry);
        for (Lane lane : Lane.values()) {
            Tags tags = Tags.of("lane", lane.name().toLowerCase(Locale.ROOT));
            Gauge.builder("tidemark.tasks.queued", () -> board.queued(lane))
                    .tags(tags)
                    .register(registry);
            Gauge.builder("tidemark.tasks.running", () -> board.running(lane))
                    .tags(tags)
                    .register(registry);
        }
    }

    void refresh() {
        List<TableState> tables = server.knownTables();
        List<MultiGauge.Row<?>> followed = new ArrayList<>();
        server.lags()
                .forEach((table, lag) ->
                        followed.add(MultiGauge.Row.of(Tags.of("table", table), lag.toMillis() / 1000.0)));
        lags.register(followed, true);
        for (TableGauge each : tableGauges) {
            List<MultiGauge.Row<?>> rows = new ArrayList<>();
            for (TableState table : tables) {
                rows.add(MultiGauge.Row.of(
                        Tags.of("table", table.name()), each.value().applyAsLong(table)));
            }
            each.gauge().register(rows, true);
        }
        for (IndexGauge each : indexGauges) {
            List<MultiGauge.Row<?>> rows = new ArrayList<>();
            for (TableState table : tables) {
                for (Index index : table.indexes().values()) {
                    Tags tags = Tags.of("table", table.name(), "index", index.name());
                    rows.add(MultiGauge.Row.of(tags, each.value().applyAsLong(table, index)));
                }
            }
            each.gauge().register(rows, true);
        }
    }

    private void table(String name, ToLongFunction<TableState> value) {
        tableGauges.add(
                new TableGauge(MultiGauge.builder("tidemark.table." + name).register(registry), value));
    }

    private void index(String name, ToLongFunction<Index> value) {
        index(name, (_, index) -> value.applyAsLong(index));
    }

    private void index(String name, ToLongBiFunction<TableState, Index> value) {
        indexGauges.add(
                new IndexGauge(MultiGauge.builder("tidemark.index." + name).register(registry), value));
    }
}
