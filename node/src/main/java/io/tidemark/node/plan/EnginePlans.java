package io.tidemark.node.plan;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.plan.Filter;
import io.tidemark.engine.plan.Plan;
import io.tidemark.engine.plan.Planner;
import io.tidemark.engine.plan.RowFiles;
import io.tidemark.engine.plan.Selection;
import io.tidemark.engine.query.Query;
import io.tidemark.format.key.TextFunction;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.schema.Column;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Fields;
import io.tidemark.node.http.Json;
import io.tidemark.node.http.ReadMemory;
import io.tidemark.node.metrics.IndexUse;
import io.tidemark.store.ImportPolicy;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Answers the connectors. A table that cannot help is no error, since the engine then simply scans. */
public record EnginePlans(
        NodeContext context, Server server, ImportPolicy allowed, SourceDirectory directory, IndexUse use) {

    public Object indexes(Exchange exchange) {
        SourceId source = SourceId.in(exchange.fields("source"));
        List<TableState> tables = directory.tablesOf(source, exchange.visit().caller()::sees);
        List<ObjectNode> indexes = tables.stream()
                .flatMap(table -> table.indexes().values().stream()
                        .filter(index -> index.ready() && index.spec().terms().ofWholeFields())
                        .map(index -> view(table, index)))
                .toList();
        ObjectNode reply = tables.isEmpty()
                ? NoHelp.notFollowed().json()
                : indexes.isEmpty()
                        ? new NoHelp(NoHelp.Reason.NO_INDEX, "The table has no ready index").json()
                        : Json.object();
        return reply.putPOJO("indexes", indexes);
    }

    /** Several tables may follow one source or its copies. The first that can help does. */
    public void plan(Exchange exchange) throws IOException {
        Fields request = exchange.fields(
                "source",
                "snapshot_id",
                "manifest_list",
                "name_mapping",
                "maps_loosely",
                "filter",
                FirstRows.FIELD,
                "columns",
                "estimate",
                "max_rows",
                "wait_ms");
        SourceId source = SourceId.in(request);
        long id = request.integer("snapshot_id", Long.MIN_VALUE)
                .orElseThrow(() -> ErrorCode.INVALID.error("Missing field 'snapshot_id'"));
        QueriedSnapshot snapshot = new QueriedSnapshot(server, context, allowed, source, request, id);
        NoHelp why = NoHelp.notFollowed();
        Set<String> tried = new HashSet<>();
        for (Function<SourceId, List<String>> search :
                List.<Function<SourceId, List<String>>>of(directory::open, directory::stored)) {
            for (String name : search.apply(source)) {
                try {
                    if (exchange.visit().caller().sees(name)
                            && tried.add(name)
                            && directory.table(name, source).orElse(null) instanceof TableState table) {
                        exchange.visit().noteRead(name, "/v1/plans");
                        answer(exchange, request, snapshot, table);
                        return;
                    }
                } catch (NoHelp reason) {
                    why = reason;
                } catch (TidemarkException e) {
                    if (e.code() == ErrorCode.INVALID || exchange.bytesStreamed() > 0) {
                        throw e;
                    }
                    why = new NoHelp(
                            e.code() == ErrorCode.EXPIRED ? NoHelp.Reason.SNAPSHOT_UNKNOWN : NoHelp.Reason.UNAVAILABLE,
                            e.getMessage());
                }
            }
        }
        exchange.sendJson(why.json().put("help", "none"));
    }

    private void answer(Exchange exchange, Fields request, QueriedSnapshot snapshot, TableState known)
            throws IOException {
        Wanted wanted = wantedBy(request, known, MappedFiles.NONE);
        QueriedSnapshot.Found found = snapshot.in(known);
        TableState table = found.table();
        if (!table.schema().equals(known.schema())) {
            answer(exchange, request, snapshot, table);
            return;
        }
        boolean loose = request.flag("maps_loosely");
        if (loose && !request.optionalText("name_mapping").equals(Optional.of(""))) {
            wanted = wantedBy(request, table, MappedFiles.among(table.retainedFiles(FileQuery.ofEachBinding())));
        }
        TableReader reader = server.reader(table);
        Query.Memory memory = ReadMemory.ofPlan(exchange, table);
        Filter filter = wanted.asFilter(reader, found.at(), memory);
        Long mostRows = request.integer("max_rows", 0)
                .map(rows -> Math.min(rows, RowFiles.MOST_ROWS))
                .orElse(null);

        Plan plan = new Planner(reader, table, found.at(), mostRows).plan(filter, memory::forSearch);
        long rows = plan.countedRows().orElse(Long.MAX_VALUE);
        boolean few = rows <= Objects.requireNonNullElse(mostRows, RowFiles.MOST_ROWS);
        if (!few && plan.indexes().isEmpty()) {
            throw noIndex();
        }
        PlanReply reply = new PlanReply(
                exchange, table, found.at(), plan, new EnginePaths(context.store(), table, snapshot.source(), allowed));
        boolean wantsRows = request.value("columns").isPresent() && !request.flag("estimate");
        if (wantsRows && (!few || rows > Selection.FEW_ROWS)) {
            long fetches = Objects.requireNonNullElseGet(mostRows, () -> RowFiles.fetchesPerScan(context, table));
            QueriedRows queried = new QueriedRows(reader, found.at(), filter, fetches, rows, memory);
            if (reply.sendRows(queried, request.array("columns"), loose)) {
                use.notePlan(table, plan.indexes());
                return;
            }
        }
        if (!few
                && (request.flag("estimate")
                        || 2L * plan.candidates().size() > table.files().live().files())) {
            throw new NoHelp(
                    NoHelp.Reason.TOO_MANY, "Too many rows match in the index " + String.join(", ", plan.indexes()));
        }
        if (request.flag("estimate")) {
            reply.sendEstimate(rows);
        } else if (!few || !wantsRows || !reply.sendRows(reply.planned(), request.array("columns"), loose)) {
            reply.sendFiles(few);
        }
        use.notePlan(table, plan.indexes());
    }

    private interface Wanted {
        Filter asFilter(TableReader reader, long at, Query.Memory memory);
    }

    private static Wanted wantedBy(Fields request, TableState table, MappedFiles mapped) {
        if (request.value(FirstRows.FIELD).isEmpty()) {
            Filter filter = filterOf(request, table, mapped);
            return (_, _, _) -> filter;
        }
        if (request.value("filter").isPresent()) {
            throw ErrorCode.INVALID.error("Give either filter or first");
        }
        return FirstRows.in(request, table, IndexedFilter.of(table, mapped)).orElseThrow(EnginePlans::noIndex)
                ::asFilter;
    }

    private static Filter filterOf(Fields request, TableState table, MappedFiles mapped) {
        Filter filter =
                IndexedFilter.of(table, mapped).parse(request.value("filter").orElseGet(Json::object));
        if (filter.equals(Filter.EVERY_ROW)) {
            throw mapped.equals(MappedFiles.NONE)
                    ? noIndex()
                    : new NoHelp(
                            NoHelp.Reason.NO_INDEX,
                            "The engine may read the indexed column otherwise in files with no field ids");
        }
        return filter;
    }

    private static NoHelp noIndex() {
        return new NoHelp(NoHelp.Reason.NO_INDEX, "No ready index answers the filter");
    }

    private static ObjectNode view(TableState table, Index index) {
        IndexSpec spec = index.spec();
        IndexTerms terms = spec.terms();
        ObjectNode view = Json.object()
                .put("table", table.name())
                .put("name", index.name())
                .put("layout", spec.layout().name().toLowerCase(Locale.ROOT));
        ArrayNode fields = view.putArray("fields");
        for (int i = 0; i < terms.size(); i++) {
            fields.addObject()
                    .put("id", terms.fields().get(i).id())
                    .putPOJO(
                            "functions",
                            terms.functions().getOrDefault(i, List.of()).stream()
                                    .map(TextFunction::text)
                                    .toList());
        }
        return view.putPOJO(
                "covered",
                table.schema().columns().stream()
                        .filter(column -> spec.covering() && spec.holds(List.of(column)))
                        .map(Column::id)
                        .toList());
    }
}
