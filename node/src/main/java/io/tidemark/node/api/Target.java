package io.tidemark.node.api;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cluster.server.BareRequests;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.command.Alteration;
import io.tidemark.engine.command.Command;
import io.tidemark.engine.command.SequencerRequest;
import io.tidemark.node.http.Exchange;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.ColumnAdded;
import io.tidemark.timeline.change.FilesAccepted;
import io.tidemark.timeline.change.FilesWithdrawn;
import io.tidemark.timeline.change.IndexDropped;
import io.tidemark.timeline.change.IndexFailed;
import io.tidemark.timeline.change.IndexLimited;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.change.IndexesPlanned;
import io.tidemark.timeline.change.RetentionChanged;
import io.tidemark.timeline.change.SourceRenamed;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The table that a request is to change. A copy that its client gave up on may arrive much later. A closed connection
 * usually shows that, and a header that says which table and instant the client has seen always does.
 *
 * @param seen null if the request has no such header
 * @param firstSeen what the client had seen before its first attempt, if this is a repeat that says so
 */
record Target(
        Server server,
        TableState table,
        @Nullable Long seen,
        @Nullable Long firstSeen,
        Caller caller) {
    private static final String HEADER = "Tidemark-Seen";
    private static final String FIRST_HEADER = "Tidemark-First-Seen";
    private static final Pattern FORM = Pattern.compile("([^:]+):([0-9]{1,18})");

    private record Sender(Exchange exchange, long seenInstant) implements Caller {
        @Override
        public Optional<String> requestTag() {
            return new HttpCaller(exchange).requestTag();
        }

        @Override
        public boolean waiting() {
            return exchange.clientWaiting();
        }
    }

    static Target of(Server server, Exchange exchange) {
        return of(server, exchange, read(server, exchange));
    }

    /**
     * For a commit whose first attempt named an earlier table than this one does. It was told that the earlier one is gone, but a proxy
     * may have sent another copy before that.
     */
    static Optional<Target> afterAnEarlierTable(Server server, Exchange exchange, String requestId) {
        if (!(parsed(exchange, FIRST_HEADER).orElse(null) instanceof Matcher first)
                || parsed(exchange, HEADER)
                        .filter(seen -> !seen.group(1).equals(first.group(1)))
                        .isEmpty()) {
            return Optional.empty();
        }
        TableState table = read(server, exchange);
        long seen = instantIn(HEADER, exchange.header(HEADER).orElseThrow(), table);
        server.refuseIfCommittedEarlier(table, requestId, first.group(1), Long.parseLong(first.group(2)));
        return Optional.of(new Target(server, table, seen, null, new Sender(exchange, seen)));
    }

    private static Optional<Matcher> parsed(Exchange exchange, String header) {
        return exchange.header(header).map(FORM::matcher).filter(Matcher::matches);
    }

    private static TableState read(Server server, Exchange exchange) {
        TableState table = CurrentTable.asRead(server, Paths.table(exchange));
        if (table.following() != null
                && parsed(exchange, HEADER).orElse(null) instanceof Matcher seen
                && Long.parseLong(seen.group(2)) > table.instant()) {
            // A read on another server may have named it.
            server.source(table).awaitRecord(Long.parseLong(seen.group(2)));
            table = server.table(table.name());
        }
        return table;
    }

    /** From {@link Server#tableInOwnTerm}. Only a fresh state can show that the headers are wrong. */
    static Optional<Target> inOwnTerm(Server server, Exchange exchange) {
        Optional<TableState> known = server.tableInOwnTerm(Paths.table(exchange));
        try {
            return known.map(table -> of(server, exchange, table));
        } catch (TidemarkException perhapsAhead) {
            return Optional.empty();
        }
    }

    private static Target of(Server server, Exchange exchange, TableState table) {
        Long seen = exchange.header(HEADER)
                .map(text -> instantIn(HEADER, text, table))
                .orElse(null);
        return new Target(
                server,
                table,
                seen,
                exchange.header(FIRST_HEADER)
                        .map(text -> instantIn(FIRST_HEADER, text, table))
                        .orElse(null),
                new Sender(exchange, seen == null ? new HttpCaller(exchange).seenInstant() : seen));
    }

    static boolean isNamedById(Exchange exchange) {
        return exchange.header(HEADER).isPresent();
    }

    <R> R execute(SequencerRequest<R> command) {
        refuseIfOvertaken(command);
        return server.execute(table, seen instanceof Long instant ? command.asOf(() -> instant) : command, caller);
    }

    /** As {@link #execute}, for a change of an index that may come with no header. See {@link BareRequests#mayBeLateCopy}. */
    long alter(List<?> request, long indexId, Command command) {
        if (seen == null
                && server.bareRequestsTo(table).mayBeLateCopy(List.of(request, caller.requestTag()), indexId)) {
            throw new LateCopies(server, table).refusalToAlter();
        }
        return execute(command);
    }

    /**
     * For a request that can destroy or undo something, whose late copy nothing else tells from a new one.
     *
     * @param harm completes "A late copy of this request could"
     * @return the instant that the client has seen
     */
    long requireSeen(String harm) {
        if (seen == null) {
            throw new LateCopies(server, table).refusalOfBare(harm);
        }
        return seen;
    }

    /** For a setting, which a later request can override. */
    void set(Alteration setting) {
        long instant = requireSeen("put an earlier setting back");
        if (server.mayHaveRecorded(table, Target::alters, instant)) {
            execute(setting);
        } else {
            // So it is as good as one that has seen this state, and a table's waking or a takeover does not void it.
            refuseIfOvertaken(setting);
            server.execute(table, setting, caller);
        }
    }

    /** For the owner's word about files, which holds only for the files as the owner saw them. */
    void requireNoRepairSinceSeen() {
        long instant = requireSeen("give up or accept files that have changed since");
        if (server.mayHaveRecorded(
                table, record -> record instanceof FilesAccepted || record instanceof FilesWithdrawn, instant)) {
            throw ErrorCode.UNAVAILABLE.error("Table '" + table.name() + "' may have been repaired since instant "
                    + instant + ". Look at it again, and repeat the request.");
        }
    }

    private static boolean alters(Change record) {
        return record instanceof TableAltered
                || record instanceof RetentionChanged
                || record instanceof SourceRenamed
                || record instanceof ColumnAdded
                || record instanceof IndexPlanned
                || record instanceof IndexesPlanned
                || record instanceof IndexLimited
                || record instanceof IndexFailed
                || record instanceof IndexDropped;
    }

    private void refuseIfOvertaken(SequencerRequest<?> command) {
        if (firstSeen != null && command instanceof Alteration repeat) {
            server.refuseIfOvertaken(table, repeat, firstSeen);
        }
    }

    /** Pairs with {@link #keepFromNextTable}. */
    void refuseIfMeantForEarlierTable(List<?> request) {
        if (seen == null
                && server.bareRequestsTo(table).wasMeantForAnEarlierTable(List.of(request, caller.requestTag()))) {
            throw new LateCopies(server, table).refusalToAlter();
        }
    }

    void keepFromNextTable(List<?> request) {
        if (seen == null) {
            server.bareRequestsTo(table).note(List.of(request, caller.requestTag()));
        }
    }

    static void drop(Server server, Exchange exchange) {
        if (isNamedById(exchange)) {
            Target target = of(server, exchange);
            server.dropTableAsOf(target.table, Objects.requireNonNull(target.seen), target.caller);
        } else {
            TableState table = server.tableToDrop(Paths.table(exchange));
            server.dropTable(table, false, new Caller() {
                @Override
                public boolean waiting() {
                    return exchange.clientWaiting();
                }

                @Override
                public void confirmDrop(String name, String tableId) {
                    throw new LateCopies(server, table).refusalToDrop("table '" + name + "'");
                }
            });
        }
    }

    private static long instantIn(String name, String header, TableState table) {
        Matcher parts = FORM.matcher(header);
        if (!parts.matches()) {
            throw ErrorCode.INVALID.error("Invalid " + name + " '" + header
                    + "': give the table's id and instant, as in " + table.id() + ":" + table.instant());
        }
        if (!parts.group(1).equals(table.id())) {
            throw ErrorCode.NOT_FOUND.error(
                    "The table with id " + parts.group(1) + " is gone, and another has its name");
        }
        long instant = Long.parseLong(parts.group(2));
        if (instant > table.instant()) {
            throw ErrorCode.INVALID.error(
                    "Invalid " + name + " '" + header + "': the latest instant is " + table.instant());
        }
        return instant;
    }
}
