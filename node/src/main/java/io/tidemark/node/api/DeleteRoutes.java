package io.tidemark.node.api;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.columns.InputProperties;
import io.tidemark.engine.command.DeleteWhere;
import io.tidemark.engine.command.RejectDeletion;
import io.tidemark.engine.deletion.Deletions;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.receipts.PastRequests;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.node.access.Access;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Fields;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import io.tidemark.timeline.state.Deletion;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.TableState;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;

/** Deletion by condition. */
record DeleteRoutes(Server server) {

    private static final String[] FIELDS = {"request_id", "column", "equals", "in", "prefix", "from", "to", "is_null"};
    private static final Set<Event.Kind> ALTERATIONS =
            Set.of(Event.Kind.ADD_COLUMN, Event.Kind.PLAN, Event.Kind.DROP_INDEX);

    List<Route> routes() {
        return List.of(Route.json("POST", Paths.TABLE + "/deletes", Lane.DELETION, this::delete)
                .needing(Access.WRITE));
    }

    private Object delete(Exchange exchange) {
        Fields request = exchange.fields(FIELDS);
        Target target = Target.of(server, exchange);
        // The note outlasts a purge, so it has nothing of the condition's values.
        List<?> copies = List.of("delete", request.text("request_id"), request.value("column"));
        target.refuseIfMeantForEarlierTable(copies);
        try {
            return delete(request, target);
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.UNAVAILABLE) {
                target.keepFromNextTable(copies);
            }
            throw e;
        }
    }

    private Object delete(Fields request, Target target) {
        DeleteWhere command = parseOrReject(request, target);
        long firstSeen = Objects.requireNonNullElse(target.firstSeen(), Objects.requireNonNullElse(target.seen(), 0L));
        if (target.seen() == null) {
            server.refuseLateCopy(target.table(), command.deletion().claim().requestId());
        }
        refuseIfOvertaken(request, target, command.deletion(), firstSeen);
        DeleteWhere.Done done = target.execute(command.afterSeeing(firstSeen));
        return done.repeated()
                ? Map.of("instant", done.instant(), "repeated", true)
                : Map.of("instant", done.instant());
    }

    private DeleteWhere parseOrReject(Fields request, Target target) {
        try {
            return parse(request, target.table());
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.INVALID) {
                throw e;
            }
            target.execute(new RejectDeletion(nameOfCopies(request)));
            // Only if it is still invalid can no other copy have begun before that record.
            parse(request, server.table(target.table().name()));
            throw ErrorCode.UNAVAILABLE.error("The table was altered meanwhile. Repeat the request.", e);
        }
    }

    private static DeleteWhere parse(Fields request, TableState table) {
        String requestId = request.text("request_id");
        String column = request.text("column");
        return DeleteWhere.of(table, requestId, column, columns -> {
            Condition condition = Conditions.ofDeletion(request, columns, () -> InputProperties.rulesOf(table));
            refuseEmptyStart(condition, IndexTerms.parse(table.schema(), List.of(column), "delete by"));
            return condition;
        });
    }

    /** A repeat of a deletion that has begun only gets its outcome, so it may come at any time. */
    private void refuseIfOvertaken(Fields request, Target target, Deletion deletion, long firstSeen) {
        TableState table = target.table();
        PastRequests past = new PastRequests(server.reader(table.name()).context(), table);
        if (deletion.pinIn(table).isPresent() || past.judge(deletion.claim()).isPresent()) {
            return;
        }
        if (target.seen() instanceof Long seen
                && table.history().tailMap(seen, false).values().stream()
                        .anyMatch(event -> ALTERATIONS.contains(event.kind()))) {
            throw ErrorCode.UNAVAILABLE.error("Table '" + table.name() + "' has been altered since instant " + seen
                    + ". Look at it again, and repeat the request.");
        }
        if (target.seen() != null && firstSeen < table.ledger().voidBefore()) {
            throw Ledger.tooOld(new Ledger.Claim(deletion.requestId(), List.of(), List.of()), "instant " + firstSeen);
        }
        if (Deletions.failedAfter(past, nameOfCopies(request), firstSeen)) {
            throw Deletions.failedBefore(deletion.requestId());
        }
    }

    /** A corrected request may keep its id. The log gets no value of the condition. */
    private static String nameOfCopies(Fields request) {
        byte[] text =
                Arrays.stream(FIELDS).map(request::value).toList().toString().getBytes(StandardCharsets.UTF_8);
        return "\0invalid deletion " + UUID.nameUUIDFromBytes(text);
    }

    /** It is what a script sends when its variable is unset. */
    private static void refuseEmptyStart(Condition condition, IndexTerms terms) {
        var start = switch (condition) {
            case Condition.Prefix prefix -> prefix.leading();
            case Condition.Range range when range.to() == null -> range.from();
            default -> null;
        };
        Object value = start == null ? null : terms.applyTo(start)[0];
        if ("".equals(value) || (value instanceof byte[] bytes && bytes.length == 0)) {
            throw ErrorCode.INVALID.error(
                    "Invalid condition: an empty 'prefix' or 'from' would delete every row that has a value");
        }
    }
}
