package io.tidemark.node.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cleanup.Unerased;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.command.Repair;
import io.tidemark.iceberg.read.TableLoader;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Fields;
import io.tidemark.node.http.Json;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import io.tidemark.store.Reserve;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compaction, cleanup, erasure and repair. */
record UpkeepRoutes(NodeContext context, Server server) {
    private static final long DEFAULT_LISTED = 1000;
    private static final long MOST_LISTED = 500_000;

    List<Route> routes() {
        return List.of(
                Route.json("POST", Paths.TABLE + "/compact", Lane.UPKEEP, this::compact),
                Route.json("POST", Paths.TABLE + "/clean", Lane.UPKEEP, this::clean),
                Route.json("POST", Paths.TABLE + "/repair", Lane.UPKEEP, this::repair),
                Route.json("POST", Paths.TABLE + "/map", Lane.UPKEEP, this::map),
                Route.json("GET", Paths.TABLE + "/unerased", Lane.UPKEEP, this::unerased)
                        .withQuery("only", "limit"));
    }

    private Object compact(Exchange exchange) {
        Compact command = new Compact(exchange.fields("purge").flag("purge"));
        ObjectNode reply =
                Json.object().put("instant", Target.of(server, exchange).execute(command));
        return command.purge()
                ? withLeft(reply, state(exchange), unerased -> unerased.all(false), DEFAULT_LISTED)
                : reply;
    }

    private Object clean(Exchange exchange) {
        Fields request = exchange.fields("retain_seconds", "purge");
        Clean command = new Clean(request.integer("retain_seconds", 0).orElse(null), request.flag("purge"));
        if (command.purge()) {
            catchUp(exchange);
        }
        Target target = Target.of(server, exchange);
        if (command.retainSeconds() != null) {
            target.requireSeen("expire later instants");
        }
        Reserve reserve = new Reserve(context.store(), context.scheduler());
        reserve.drawIfFull();
        target.execute(command);
        reserve.fill();
        TableState cleaned = state(exchange);
        return command.purge()
                ? withLeft(instants(cleaned), cleaned, unerased -> unerased.all(true), DEFAULT_LISTED)
                : instants(cleaned);
    }

    private Object map(Exchange exchange) {
        exchange.fields();
        return Json.object()
                .put("files", server.reader(Target.of(server, exchange).table()).mapFiles());
    }

    private Object repair(Exchange exchange) {
        Fields request = exchange.fields("give_up", "trust", "digest", "rewritten");
        Target target = Target.of(server, exchange);
        Repair command = new Repair(
                request.optionalTexts("give_up").orElse(List.of()),
                request.flag("trust"),
                request.flag("digest"),
                request.optionalTexts("rewritten")
                        .filter(names -> !names.isEmpty())
                        .orElse(null));
        if (!command.giveUp().isEmpty() || command.trust() || command.rewritten() != null) {
            target.requireNoRepairSinceSeen();
        }
        target.execute(command);
        TableState before = target.table();
        TableState after = state(exchange);

        if (after.following() == null) {
            mendDeleteFiles(after.name());
        }
        long accepted = after.filesAt(after.instant(), FileQuery.ANY)
                .filter(file -> before.file(file.id()) instanceof DataFile old
                        && !Objects.equals(old.source().etag(), file.source().etag()))
                .count();
        Set<String> added = after.retainedFiles(before.files().nextId(), Long.MAX_VALUE)
                .filter(file -> !file.removed())
                .map(file -> file.source().location())
                .collect(Collectors.toSet());
        long reindexed =
                before.filesAt(before.instant(), FileQuery.locatedAt(added)).count();
        return instants(after).put("accepted", accepted).put("reindexed", reindexed);
    }

    private void mendDeleteFiles(String table) {
        try {
            new TableLoader(context).mendDeleteFiles(server, table);
        } catch (TidemarkException e) {
            // A snapshot that has expired meanwhile needs none.
            if (e.code() != ErrorCode.EXPIRED) {
                throw e;
            }
        }
    }

    private Object unerased(Exchange exchange) {
        Optional<String> only = exchange.query("only");
        long limit = exchange.queryInteger("limit").orElse(DEFAULT_LISTED);
        if (!only.orElse("imported").equals("imported") || limit < 0 || limit > MOST_LISTED) {
            throw ErrorCode.INVALID.error("Invalid query: only takes 'imported', and limit 0 to " + MOST_LISTED);
        }
        catchUp(exchange);
        TableState state = state(exchange);
        return withLeft(
                instants(state),
                state,
                unerased -> only.isPresent() ? unerased.imported() : unerased.all(false),
                limit);
    }

    private ObjectNode withLeft(
            ObjectNode reply, TableState state, Function<Unerased, Stream<Unerased.Holder>> wanted, long limit) {
        // Under a limit, Stream.concat would first buffer all the holders of a kind.
        List<Unerased.Holder> found = Stream.of(
                        wanted.apply(new Unerased(context, state)), server.unerasedUntilMigrated(state))
                .flatMap(Function.identity())
                .limit(limit + 1)
                .toList();
        ArrayNode left = reply.putArray("left");
        found.stream()
                .limit(limit)
                .forEach(holder -> left.addObject()
                        .put("location", holder.uri())
                        .put("reason", Views.lowerCase(holder.reason()))
                        .put("rows", holder.rows())
                        .put("advice", holder.advice()));
        return reply.put("more", found.size() > limit);
    }

    private static ObjectNode instants(TableState state) {
        return Json.object().put("instant", state.instant()).put("oldest_instant", state.horizon());
    }

    /** A quiet source is seldom asked, and what it has erased since would still be in the indexes. */
    private void catchUp(Exchange exchange) {
        server.source(server.table(Paths.table(exchange))).catchUp();
    }

    private TableState state(Exchange exchange) {
        return CurrentTable.asRead(server, Paths.table(exchange));
    }
}
