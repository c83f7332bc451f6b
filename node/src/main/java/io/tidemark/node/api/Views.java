package io.tidemark.node.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.columns.InputProperties;
import io.tidemark.engine.imports.PathLevels;
import io.tidemark.format.run.Included;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.node.http.Json;
import io.tidemark.timeline.state.DistinctKeys;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Leader;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** How tables, indexes and events look in JSON. */
record Views(Server server, boolean hasWorkers) {
    /** Workers poll every server, so any server can tell whether there are some. */
    static Views of(Server server) {
        return new Views(server, server.board().slots() > 0);
    }

    ObjectNode table(TableState table) {
        Retention retention = table.header().retention();
        ObjectNode view = Json.object().put("name", table.name()).put("id", table.id());
        view.putPOJO(
                "columns",
                table.schema().columns().stream().map(ColumnDefinition::of).toList());
        view.putPOJO("key", names(table.schema().keyColumns()));
        if (table.schema().ranked()) {
            view.put("latest_by", table.schema().rankColumn().name());
        }
        view.put("retain_seconds", retention.instantSeconds())
                .put("request_seconds", retention.requestSeconds())
                .put("erase_seconds", retention.eraseSeconds())
                .put("feature_level", table.header().level())
                .put("instant", table.instant())
                .put("oldest_instant", table.horizon())
                .put("files", table.files().live().files())
                .put("stored_rows", table.files().live().rows())
                .put("bytes", table.files().live().bytes())
                .put(
                        "retained_bytes",
                        table.files().stored().bytes() - table.files().live().bytes())
                .put("unsettled_keys", table.tail().keyCount())
                .put("unchecked_keys", DistinctKeys.areInDoubt(table))
                .put(
                        "sequencer",
                        table.leader().url().isEmpty() ? null : table.leader().url());
        view.putPOJO(
                "guessed_columns",
                table.following() == null
                        ? names(InputProperties.guessed(table.header()).toList())
                        : List.of());
        view.put(
                "expected_columns",
                InputProperties.expectedColumns(table.header()).orElse(null));
        view.putPOJO("ignored_folders", PathLevels.ignoredBy(table.header()));
        view.put("refuses_missing_columns", InputProperties.isStrict(table));
        if (table.following() instanceof Following following) {
            view.set(
                    "follows",
                    FollowRoutes.view(table, following, server.source(table).lag()));
        }
        if (server.restoredInstant() > 0) {
            view.put("restored_instant", server.restoredInstant());
        }
        server.restarts().all().stream()
                .map(restart -> table.history().get(restart.toInstant()))
                .filter(event -> event != null && event.kind() == Event.Kind.RESTORE)
                .distinct()
                .forEach(skip -> view.withArray("skipped")
                        .addObject()
                        .put("after", skip.backupInstant())
                        .put("before", skip.instant()));
        view.set("last_takeover", takeover(table.leader().lastTakeover()));
        return view.set("indexes", indexes(table));
    }

    ArrayNode indexes(TableState table) {
        Collection<Index> indexes = table.indexes().values();
        String delay = indexes.stream().anyMatch(Index::building) ? server.delayOfBuilds(table.name()) : null;
        return Json.MAPPER
                .createArrayNode()
                .addAll(indexes.stream().map(index -> index(index, delay)).toList());
    }

    /** @param delay why the table's builds are delayed, if they are */
    ObjectNode index(Index index, @Nullable String delay) {
        Collection<StoredRun> runs = index.coverage().runs().values();
        ObjectNode view = Json.object()
                .put("name", index.name())
                .putPOJO("columns", index.spec().terms().texts())
                .putPOJO(
                        "include",
                        names(index.spec().included() instanceof Included some ? some.askedColumns() : List.of()))
                .put("layout", lowerCase(index.spec().layout()))
                .put("max_rows_per_second", index.maxRowsPerSecond() == 0 ? null : index.maxRowsPerSecond())
                .put("state", lowerCase(index.status()))
                .put("reason", index.building() ? delay : index.reason())
                .put("phase", phase(index))
                .put("rows_done", index.rowsDone())
                .put("rows_merged", index.rowsMerged())
                .put("rows_total", index.rowsTotal())
                .put("plan_instant", index.plan().instant())
                .put(
                        "plan_time",
                        Instant.ofEpochMilli(index.plan().timeMillis()).toString())
                .put("ready_instant", index.ready() ? index.outcome() : null)
                .put("duplicate_keys", index.duplicateKeys())
                .put("debt_files", index.coverage().debt().size())
                .put("runs", runs.size())
                .put("bytes", runs.stream().mapToLong(run -> run.run().bytes()).sum())
                .put("pinned_bytes", index.backfill().scratchBytes());
        view.putObject("lock_ms")
                .put("plan", index.lockTimes().planMillis())
                .put("final", index.lockTimes().finalMillis());
        return view;
    }

    private static @Nullable ObjectNode takeover(Leader.@Nullable Takeover last) {
        return last == null
                ? null
                : Json.object()
                        .put("time", Instant.ofEpochMilli(last.timeMillis()).toString())
                        .put("from", last.from())
                        .put("to", last.to().isEmpty() ? null : last.to())
                        .put("handed_over", last.handedOver());
    }

    ObjectNode event(Event event) {
        boolean isRestart =
                event.kind() == Event.Kind.RESTORE && server.restarts().skippedTo(event.instant());
        return Json.object()
                .put("instant", event.instant())
                .put("time", Instant.ofEpochMilli(event.timeMillis()).toString())
                .put("kind", lowerCase(isRestart ? Event.Kind.FENCE : event.kind()))
                .put("detail", event.detail())
                .put("caller", event.caller())
                .put("files", event.files())
                .put("rows", event.rows())
                .put("ignored", event.ignored());
    }

    static String lowerCase(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    private String phase(Index index) {
        if (!index.building()) {
            return lowerCase(index.status());
        }
        if (!hasWorkers) {
            return "waiting for a worker";
        }
        if (index.backfill().finished()) {
            return "closing";
        }
        return index.rowsDone() < index.rowsTotal() ? "sorting" : "merging";
    }

    private static List<String> names(List<Column> columns) {
        return columns.stream().map(Column::name).toList();
    }
}
