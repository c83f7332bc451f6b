package io.tidemark.node.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.columns.InputProperties;
import io.tidemark.engine.imports.NewPartitions;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.Count;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.ReadStats;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.query.Query;
import io.tidemark.engine.verify.Verification;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.FieldPaths;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Values;
import io.tidemark.format.text.MediaType;
import io.tidemark.node.access.Access;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Fields;
import io.tidemark.node.http.Json;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.ReadMemory;
import io.tidemark.node.http.Route;
import io.tidemark.node.metrics.IndexUse;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Scans, lookups and queries, and the check of an index against a scan. */
record ReadRoutes(Server server, Scheduler scheduler, IndexUse use, TimeTravel timeTravel) {
    private static final int LONGEST_TERMS = 2048;

    ReadRoutes(Server server, Scheduler scheduler, IndexUse use) {
        this(server, scheduler, use, new TimeTravel(server, scheduler));
    }

    List<Route> routes() {
        return List.of(
                Route.of("GET", Paths.TABLE + "/rows", Lane.SCAN, this::scan)
                        .withQuery("at", "at_time", "snapshot_id", "max_lag_ms", "columns", "column", "limit", "after"),
                Route.of("POST", Paths.TABLE + "/scan", Lane.SCAN, this::scanByBody)
                        .needing(Access.READ),
                Route.of("POST", Paths.INDEX + "/lookup", Lane.LOOKUP, this::lookup)
                        .needing(Access.READ),
                Route.of("POST", Paths.TABLE + "/query", Lane.LOOKUP, this::query)
                        .needing(Access.READ),
                Route.json("POST", Paths.INDEX + "/verify", Lane.SCAN, this::verify));
    }

    private void scan(Exchange exchange) throws IOException {
        RowReply reply = new RowReply(exchange, scheduler);
        ReadTarget target = new ReadTarget(server, Paths.table(exchange));
        ReadOptions options = options(
                instant(
                        target,
                        exchange.queryInteger("at"),
                        exchange.query("snapshot_id").map(FollowRoutes::snapshotId),
                        exchange.query("at_time"),
                        exchange.query("after")),
                scannedColumns(exchange),
                exchange.queryInteger("limit"),
                exchange.query("after"));
        scan(exchange, reply, target, options.withMaxLag(maxLag(exchange.queryInteger("max_lag_ms"))));
    }

    /** Servers and proxies take a few thousand bytes of a URL, which a wide table's columns exceed. */
    private void scanByBody(Exchange exchange) throws IOException {
        Fields request = exchange.fields("at", "at_time", "snapshot_id", "max_lag_ms", "columns", "limit", "after");
        RowReply reply = new RowReply(exchange, scheduler);
        ReadTarget target = new ReadTarget(server, Paths.table(exchange));
        scan(
                exchange,
                reply,
                target,
                lookupOptions(target, request).withMaxLag(maxLag(request.integer("max_lag_ms", 0))));
    }

    private void scan(Exchange exchange, RowReply reply, ReadTarget target, ReadOptions options) throws IOException {
        ReadMemory.reserveScan(exchange, target.stateFor(options), reply.format(), options);
        try (Answer answer = target.readValues(options, options.columns(), null, TableReader::scan, Answer::instant)) {
            nameSnapshot(exchange, target.snapshotRead());
            reply.send(answer, false, false);
        }
    }

    /** Only {@code column}, given once for each, can name a column that has a comma. */
    private static Optional<List<String>> scannedColumns(Exchange exchange) {
        List<String> repeated = exchange.queryValues("column");
        Optional<List<String>> joined = exchange.query("columns").map(names -> List.of(names.split(",", -1)));
        if (joined.isPresent() && !repeated.isEmpty()) {
            throw ErrorCode.INVALID.error("Invalid query: give columns or column, not both");
        }
        return repeated.isEmpty() ? joined : Optional.of(repeated);
    }

    private void lookup(Exchange exchange) throws IOException {
        Fields request = exchange.fields(
                "equals",
                "in",
                "prefix",
                "from",
                "above",
                "to",
                "through",
                "unbounded",
                "is_null",
                "contains",
                "at",
                "snapshot_id",
                "at_time",
                "max_lag_ms",
                "columns",
                "limit",
                "after",
                "order",
                "descending",
                "count",
                "addresses",
                "explain");
        RowReply reply = new RowReply(exchange, scheduler);
        ReadTarget target = new ReadTarget(server, Paths.table(exchange));
        Duration maxLag = maxLag(request.integer("max_lag_ms", 0));
        ReadOptions options = lookupOptions(target, request).withMaxLag(maxLag);
        boolean explain = options.explain();
        checkOptions("lookup", request, options, reply);

        if (request.value("contains").isPresent()) {
            if (options.order().ofIndex()) {
                throw ErrorCode.INVALID.error(
                        "Invalid lookup: contains gives its rows only in address order. Use a query to order them.");
            }
            answer(exchange, request, target, options, reply, _ -> {}, state -> {
                Index index = state.index(Paths.index(exchange));
                exchange.setHeader(
                        "Tidemark-Terms", termsInHeader(index.spec().terms().values()));
                return Queries.ofLookup(
                        request, state.schema(), index, () -> InputProperties.rulesOf(target.justRead()));
            });
            return;
        }
        ReadMemory.reserveSearch(exchange, request);
        Function<List<Column>, Condition> condition = columns -> {
            exchange.setHeader("Tidemark-Terms", termsInHeader(columns));
            return Conditions.ofLookup(request, columns, () -> InputProperties.rulesOf(target.justRead()));
        };
        String index = Paths.index(exchange);
        if (request.flag("count")) {

            ReadMemory.reserveCount(exchange);
            Count count = target.readValues(
                    options,
                    List.of(),
                    index,
                    (reader, asked) -> reader.count(index, condition, asked),
                    Count::instant);
            send(exchange, target, count, explain);
            return;
        }
        Supplier<Answer> lookup = () -> target.readValues(
                options,
                options.columns(),
                index,
                (reader, asked) -> reader.lookup(index, condition, asked),
                Answer::instant);
        try (Answer answer = request.value("equals").isPresent() ? beginInTurn(lookup) : lookup.get()) {
            nameSnapshot(exchange, target.snapshotRead());
            reply.send(answer, true, explain);
        }
    }

    private void query(Exchange exchange) throws IOException {
        Fields request = exchange.fields(
                "where",
                "order_by",
                "limit_by",
                "scan",
                "at",
                "snapshot_id",
                "at_time",
                "max_lag_ms",
                "columns",
                "limit",
                "after",
                "count",
                "addresses",
                "explain");
        Queries.checkSize(request);
        RowReply reply = new RowReply(exchange, scheduler);
        ReadTarget target = new ReadTarget(server, Paths.table(exchange));
        ReadOptions options = lookupOptions(target, request).withMaxLag(maxLag(request.integer("max_lag_ms", 0)));
        checkOptions("query", request, options, reply);
        if (request.flag("count") && request.value("limit").isPresent()) {
            throw ErrorCode.INVALID.error("Invalid query: count takes no limit");
        }
        answer(
                exchange,
                request,
                target,
                options,
                reply,
                stats -> use.noteQuery(target.justRead(), Objects.requireNonNull(stats.indexes())),
                state -> Queries.parse(request, state.schema(), () -> InputProperties.rulesOf(target.justRead())));
    }

    private static void answer(
            Exchange exchange,
            Fields request,
            ReadTarget target,
            ReadOptions options,
            RowReply reply,
            Consumer<ReadStats> begun,
            Function<TableState, Query> parser)
            throws IOException {
        List<String> sources = new ArrayList<>();
        Function<TableState, Query> query = state -> {
            Query parsed = parser.apply(state);
            parsed.sources().forEach(column -> sources.add(FieldPaths.nameOfReadable(column)));
            return parsed;
        };
        Query.Memory memory = ReadMemory.ofQuery(
                exchange, () -> ReadMemory.reserveScan(exchange, target.justRead(), reply.format(), options));
        if (request.flag("count")) {

            ReadMemory.reserveCount(exchange);
            Count count = target.readNamed(
                    options,
                    () -> sources,
                    null,
                    (reader, asked) -> Query.count(reader, asked, query, memory),
                    Count::instant);
            begun.accept(count.stats());
            send(exchange, target, count, options.explain());
            return;
        }
        List<String> named = options.addresses() ? List.of() : options.columns();
        try (Answer answer = target.readNamed(
                options,
                () -> named == null
                        ? null
                        : Stream.concat(named.stream(), sources.stream()).toList(),
                null,
                (reader, asked) -> Query.rows(reader, asked, query, memory),
                Answer::instant)) {
            nameSnapshot(exchange, target.snapshotRead());
            var unused = answer.hasNext();
            begun.accept(answer.stats());
            reply.send(answer, true, options.explain());
        }
    }

    private static void checkOptions(String read, Fields request, ReadOptions options, RowReply reply) {
        if ((options.explain() || request.flag("count")) && reply.format() != MediaType.JSON) {
            throw ErrorCode.INVALID.error("Invalid " + read + ": count and explain come only as JSON");
        }
        if (request.flag("count") && (options.columns() != null || options.after() != null || options.addresses())) {
            throw ErrorCode.INVALID.error("Invalid " + read + ": count does not go with columns, after or addresses");
        }
    }

    private static void send(Exchange exchange, ReadTarget target, Count count, boolean explain) throws IOException {
        ObjectNode view = Json.object()
                .put("instant", count.instant())
                .put("count", count.count())
                .putPOJO("stats", count.stats());
        nameSnapshot(exchange, target.snapshotRead());
        exchange.setHeader(RowReply.INSTANT_HEADER, Long.toString(count.instant()));
        exchange.sendJson(explain ? view.putPOJO("explain", count.explain()) : view);
    }

    /** Lookups of one value come by the thousand, and most end with their first row. */
    private Answer beginInTurn(Supplier<Answer> lookup) {
        return scheduler.inTurn(() -> {
            Answer answer = lookup.get();
            var unused = answer.hasNext();
            return answer;
        });
    }

    private Verification verify(Exchange exchange) {
        Fields request = exchange.fields("at", "snapshot_id");
        ReadTarget target = new ReadTarget(server, Paths.table(exchange));
        Optional<Long> at = instant(
                target, request.integer("at", 0), FollowRoutes.snapshotId(request), Optional.empty(), Optional.empty());
        TableState table = server.table(Paths.table(exchange));
        ReadMemory.reserveVerify(exchange, table);
        at.ifPresent(server.source(table)::awaitRecordToRead);
        Verification found = read(
                target,
                at.map(ReadOptions.LATEST::withAt).orElse(ReadOptions.LATEST),
                Duration.ZERO,
                reader -> reader.verify(Paths.index(exchange), at.orElse(null)));
        if (found.exact() && found.rows() > 0 && found.duplicateKeys() == 0) {
            // Verifying is how the duplicates of a first import are counted again once they are mended.
            NewPartitions.noteDistinctKeys(
                    server,
                    table,
                    found.instant(),
                    now -> now.findIndex(Paths.index(exchange))
                            .filter(index -> table.indexes().containsKey(index.id())
                                    && index.spec().terms().identifyRowsOf(now.schema()))
                            .isPresent());
        }
        return found;
    }

    private static void nameSnapshot(Exchange exchange, Optional<Long> snapshot) {
        snapshot.ifPresent(id -> exchange.setHeader("Tidemark-Snapshot", Long.toString(id)));
    }

    /** Clients and proxies refuse a long header, and a reader only needs to see whether it has changed. */
    private static String termsInHeader(List<Column> terms) {
        String all = terms.stream()
                .map(term -> URLEncoder.encode(term.name(), StandardCharsets.UTF_8))
                .collect(Collectors.joining(","));
        return all.length() <= LONGEST_TERMS ? all : "#" + UUID.nameUUIDFromBytes(all.getBytes(StandardCharsets.UTF_8));
    }

    private static Duration maxLag(Optional<Long> millis) {
        return Duration.ofMillis(millis.orElse(0L));
    }

    private static <T> T read(
            ReadTarget target, ReadOptions options, Duration maxLag, Function<TableReader, T> question) {
        return target.read(options.at() == null && options.after() == null ? maxLag : null, question);
    }

    private ReadOptions lookupOptions(ReadTarget target, Fields request) {
        ReadOptions options = options(
                instant(
                        target,
                        request.integer("at", 0),
                        FollowRoutes.snapshotId(request),
                        request.optionalText("at_time"),
                        request.optionalText("after")),
                request.optionalTexts("columns"),
                request.integer("limit", 0),
                request.optionalText("after"));
        options = request.flag("addresses") ? options.withAddresses() : options;
        options = request.optionalText("order")
                .map(ReadRoutes::order)
                .map(options::withOrder)
                .orElse(options);
        if (request.flag("descending")) {
            if (request.optionalText("order").isPresent() && !options.order().ofIndex()) {
                throw ErrorCode.INVALID.error("Invalid lookup: descending goes only with the index's order");
            }
            options = options.withOrder(ReadOptions.Order.DESCENDING);
        }
        return request.flag("explain") ? options.withExplain() : options;
    }

    private static ReadOptions.Order order(String name) {
        return switch (name) {
            case "index" -> ReadOptions.Order.INDEX;
            case "address" -> ReadOptions.Order.ADDRESS;
            default -> throw ErrorCode.INVALID.error("Invalid order '" + name + "': use index or address");
        };
    }

    private static ReadOptions options(
            Optional<Long> at, Optional<List<String>> columns, Optional<Long> limit, Optional<String> after) {
        ReadOptions options = at.map(ReadOptions.LATEST::withAt).orElse(ReadOptions.LATEST);
        options = columns.map(options::withColumns).orElse(options);
        options = limit.map(options::withLimit).orElse(options);
        return after.map(options::withAfter).orElse(options);
    }

    private Optional<Long> instant(
            ReadTarget target,
            Optional<Long> at,
            Optional<Long> snapshot,
            Optional<String> time,
            Optional<String> after) {
        if (snapshot.isPresent() || time.isPresent()) {
            target.noteSnapshotNamed();
        }
        if (snapshot.isPresent()) {
            if (at.isPresent() || time.isPresent()) {
                throw ErrorCode.INVALID.error("Invalid request: give only one of at, at_time and snapshot_id");
            }
            // A later page stays at the first one's instant, though a later one may stand for the snapshot by now.
            return after.isPresent()
                    ? Optional.empty()
                    : Optional.of(server.source(target.table()).history().instantToRead(snapshot.get()));
        }
        if (time.isEmpty()) {
            return at;
        }
        if (at.isPresent()) {
            throw ErrorCode.INVALID.error("Invalid request: give at or at_time, not both");
        }
        Instant moment = (Instant) Values.parseProbe(Type.Primitive.TIMESTAMPTZ, time.get());
        if (after.isPresent()) {
            // A later page stays at the first one's instant, though the time may stand for a newer one by now.
            return Optional.empty();
        }
        return Optional.of(timeTravel.instantAt(target.table(), moment));
    }
}
