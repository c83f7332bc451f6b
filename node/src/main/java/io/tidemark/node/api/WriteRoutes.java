package io.tidemark.node.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.columns.DurationUnits;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.commit.ReportedCommit;
import io.tidemark.engine.commit.UpdatingCommit;
import io.tidemark.engine.imports.NewPartitions;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.PartSeries;
import io.tidemark.format.part.TableSpec;
import io.tidemark.node.access.Access;
import io.tidemark.node.access.FileAccess;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Fields;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import io.tidemark.node.metrics.CommitLatencies;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Parts and commits. */
record WriteRoutes(NodeContext context, Server server, Spool spool, FileAccess access, CommitLatencies latencies) {
    /** The Java client reads the spec into the same records, by their own names. */
    private static final ObjectMapper PLAIN = new ObjectMapper();

    /** A slow import would make the p99 before a build look worse than it was, and so flatter the build. */
    private static final int FILES_OF_AN_IMPORT = 16;

    private static final Duration LONGEST_WAIT_FOR_UNITS = Duration.ofSeconds(5);

    private record PartsCaller(Server server, Exchange exchange, Commit commit) implements Caller {
        @Override
        public boolean waiting() {
            return exchange.clientWaiting();
        }

        @Override
        public long seenInstant() {
            return new HttpCaller(exchange).seenInstant();
        }

        @Override
        public void confirmRetry(TableState table) {
            throw new LateCopies(server, table).refusalToRepeat(commit);
        }

        @Override
        public boolean mayHalfClose() {
            return true;
        }
    }

    List<Route> routes() {
        return List.of(
                Route.json("GET", Paths.TABLE + "/spec", Lane.COMMIT, exchange -> PLAIN.valueToTree(spec(exchange)))
                        .withQuery("known"),
                Route.json("POST", Paths.TABLE + "/parts", Lane.UPLOAD, exchange -> Map.of("part", upload(exchange)))
                        .withQuery("kind")
                        .needing(Access.WRITE),
                Route.json("POST", Paths.TABLE + "/durations", Lane.CONTROL, this::durations)
                        .needing(Access.WRITE),
                Route.json("POST", Paths.TABLE + "/commits", Lane.COMMIT, this::commit)
                        .needing(Access.WRITE));
    }

    private TableSpec.Published spec(Exchange exchange) {
        String name = Paths.table(exchange);
        markIfSequencer(exchange);
        return exchange.query("known")
                .map(id -> server.tableForWriter(name, id))
                .orElseGet(() -> server.table(name))
                .spec()
                .published();
    }

    private String upload(Exchange exchange) {
        TableState state = Target.of(server, exchange).table();
        Following.refuseWrite(state);
        PartKind kind = kind(exchange.query("kind").orElse("rows"), state);

        if (server.sequences(Paths.table(exchange))) {
            server.writes().partBegins();
        }
        return new PartUpload(exchange)
                .write(context, spool, state, units -> holdToUnits(exchange, state, units, true), kind);
    }

    private Object durations(Exchange exchange) {
        Map<String, String> units = new TreeMap<>();
        Fields request = exchange.fields("units", "in_parts");
        request.value("units")
                .filter(JsonNode::isObject)
                .orElseThrow(() -> ErrorCode.INVALID.error("Invalid 'units': give an object with each field's unit"))
                .forEachEntry((field, unit) -> units.put(field, unit.asText()));
        Target target = Target.of(server, exchange);
        TableState table = target.table();
        boolean inParts = request.flag("in_parts");
        if (!inParts) {
            List<?> copy = List.of("durations", units);
            if (!DurationUnits.areRecorded(table.header().properties(), units.keySet())) {
                target.refuseIfMeantForEarlierTable(copy);
            }
            target.keepFromNextTable(copy);
        }
        Following.refuseWrite(table);
        units.keySet().forEach(field -> DurationUnits.checkField(table.schema(), field));
        holdToUnits(exchange, table, units, inParts);
        return Map.of();
    }

    /** A table that has no sequencer yet refuses the first tries, and the sender would have to upload again. */
    private void holdToUnits(Exchange exchange, TableState table, Map<String, String> units, boolean inParts) {
        long startNanos = context.scheduler().nanoTime();
        while (true) {
            try {
                partitions(exchange).holdToUnits(server.latest(table), units, inParts);
                return;
            } catch (TidemarkException e) {
                if (e.code() != ErrorCode.UNAVAILABLE
                        || context.scheduler().since(startNanos).compareTo(LONGEST_WAIT_FOR_UNITS) > 0) {
                    throw e;
                }
                context.scheduler().sleep(Duration.ofMillis(50));
            }
        }
    }

    private Object commit(Exchange exchange) {
        Fields request = exchange.fields("request_id", "parts", "files", "upsert", "import");
        Commit commit = new Commit(
                request.text("request_id"),
                PartSeries.split(request.optionalTexts("parts").orElse(List.of())),
                request.optionalTexts("files").orElse(List.of()),
                request.flag("upsert"),
                null,
                request.flag("import"));
        Scheduler clock = context.scheduler();
        long startMillis = clock.nowMillis();
        long startNanos = clock.nanoTime();
        String table = Paths.table(exchange);
        markIfSequencer(exchange);
        NewPartitions.Taken taken = Target.isNamedById(exchange)
                ? commitAsSeen(exchange, commit)
                : CurrentTable.call(server, table, () -> commitByName(exchange, commit));
        ReportedCommit.Report report = taken.report();
        if (commit.files().size() < FILES_OF_AN_IMPORT) {
            latencies.record(table, startMillis, clock.since(startNanos));
        }
        if (report.repeated()) {
            return Map.of("instant", report.instant(), "repeated", true);
        }
        return taken.uncheckedKeys()
                ? Map.of("instant", report.instant(), "unchecked_keys", true)
                : Map.of("instant", report.instant());
    }

    /** A part names its table. Files do not, so a late copy could add them to a new table of the same name. */
    private NewPartitions.Taken commitByName(Exchange exchange, Commit commit) {
        if (commit.files().isEmpty()) {
            ReportedCommit.Report report = server.execute(
                    Paths.table(exchange), new ReportedCommit(commit), new PartsCaller(server, exchange, commit));
            return new NewPartitions.Taken(report, false);
        }
        NewPartitions partitions = partitions(exchange).readingAhead(commit);
        // The name is looked up once, so that the table which lets the files in is the one that gets them.
        Target target = Target.of(server, exchange);
        // Resolving the files may already alter the table.
        target.caller().checkWaiting();
        server.refuseLateCopy(target.table(), commit.requestId());
        new LateCopies(server, target.table()).checkCommitOfFiles(commit);
        return commitTo(partitions, target, commit);
    }

    private NewPartitions.Taken commitAsSeen(Exchange exchange, Commit commit) {
        Optional<Target> next = Target.afterAnEarlierTable(server, exchange, commit.requestId());
        if (next.isPresent()) {
            return commitTo(partitions(exchange), next.get(), commit);
        }
        return Target.inOwnTerm(server, exchange)
                .flatMap(target -> writing(
                        target,
                        commit,
                        () -> partitions(exchange).commitInOwnTerm(target.table(), commit, target::execute)))
                .orElseGet(
                        () -> commitTo(partitions(exchange).readingAhead(commit), Target.of(server, exchange), commit));
    }

    private NewPartitions.Taken commitTo(NewPartitions partitions, Target target, Commit commit) {
        return writing(target, commit, () -> partitions.commit(target.table(), commit, target::execute));
    }

    private <T> T writing(Target target, Commit commit, Supplier<T> write) {
        try {
            return server.writes().during(write);
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.UNAVAILABLE) {
                new LateCopies(server, target.table()).noteFailure(commit);
            }
            throw e;
        }
    }

    private NewPartitions partitions(Exchange exchange) {
        return new NewPartitions(context, server, access.of(exchange.visit().caller()));
    }

    private void markIfSequencer(Exchange exchange) {
        if (server.sequences(Paths.table(exchange))) {
            exchange.setHeader("Tidemark-Sequencer", "true");
        }
    }

    private PartKind kind(String name, TableState table) {
        return switch (name) {
            case "rows" -> PartKind.ROWS;
            case "deletes" -> PartKind.deletesOf(table.schema());
            case "updates" -> {
                UpdatingCommit.requireLevel(server.atLevel(UpdatingCommit.FEATURE_LEVEL, table));
                yield PartKind.UPDATES;
            }
            default -> throw ErrorCode.INVALID.error("Invalid kind '" + name + "': use rows, updates or deletes");
        };
    }
}
