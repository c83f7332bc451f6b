package io.tidemark.node.api;

import static io.tidemark.node.api.IndexDefinitions.NO_LIMIT;
import static io.tidemark.node.api.IndexDefinitions.RATE;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.command.AbortIndex;
import io.tidemark.engine.command.Command;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.command.DropIndex;
import io.tidemark.engine.command.LimitIndex;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Fields;
import io.tidemark.node.http.Json;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.Index;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Indexes and their builds. */
record IndexRoutes(Server server, Scheduler scheduler) {
    private static final Logger LOG = LoggerFactory.getLogger(IndexRoutes.class);
    private static final String WAIT = "wait_ms";
    /** A waiting request holds a place in its lane. */
    private static final long LONGEST_WAIT_MILLIS = 1000;

    List<Route> routes() {
        return List.of(
                Route.json("GET", Paths.INDEXES, Lane.CONTROL, this::list),
                Route.json("POST", Paths.INDEXES, Lane.CONTROL, this::create),
                Route.json("GET", Paths.INDEX, Lane.CONTROL, this::status).withQuery(WAIT),
                Route.json("DELETE", Paths.INDEX, Lane.CONTROL, this::drop),
                Route.json("POST", Paths.INDEX + "/abort", Lane.CONTROL, this::abort),
                Route.json("POST", Paths.INDEX + "/limit", Lane.CONTROL, this::limit));
    }

    private Object list(Exchange exchange) {
        return Map.of("indexes", Views.of(server).indexes(server.table(Paths.table(exchange))));
    }

    private Object status(Exchange exchange) {
        exchange.queryInteger(WAIT)
                .map(millis -> Duration.ofMillis(Math.min(millis, LONGEST_WAIT_MILLIS)))
                .ifPresent(wait -> server.awaitBuild(Paths.table(exchange), Paths.index(exchange), wait));
        Index index = server.index(Paths.table(exchange), Paths.index(exchange));
        return Views.of(server).index(index, index.building() ? server.delayOfBuilds(Paths.table(exchange)) : null);
    }

    private Object create(Exchange exchange) {
        JsonNode body = Json.parse(exchange.bodyBytes());
        boolean several = body.has(IndexDefinitions.LIST);
        String requestId = IndexDefinitions.requestId(exchange, scheduler);
        List<IndexPlanned> plans = several
                ? IndexDefinitions.listedIn(new Fields(body, List.of(IndexDefinitions.LIST)), requestId)
                : List.of(IndexDefinitions.of(new Fields(body, IndexDefinitions.FIELDS), requestId));
        if (plans.isEmpty()) {
            throw ErrorCode.INVALID.error("Invalid indexes: give at least one");
        }
        Target target = Target.of(server, exchange);
        if (target.seen() == null) {
            LateCopies copies = new LateCopies(server, target.table());
            plans.forEach(plan -> copies.checkIndexCreation(plan.name(), new HttpCaller(exchange).requestTag()));
        }
        // The command holds its terms as text, so it does not show the level that they need.
        plans.forEach(plan -> server.atLevel(plan.neededLevel(target.table().schema()), target.table()));
        List<?> copy = Stream.concat(
                        Stream.of("create"), plans.stream().flatMap(plan -> Stream.of(plan.name(), plan.columns())))
                .toList();
        long instant = target.alter(copy, 0, CreateIndex.of(plans));
        List<String> names = plans.stream().map(IndexPlanned::name).toList();
        LOG.info(
                "Index {} of table {} is planned at instant {}",
                String.join(", ", names),
                Paths.table(exchange),
                instant);
        List<Object> views = scheduler.map(names, names.size(), name -> view(exchange, name));
        return several ? Map.of(IndexDefinitions.LIST, views) : views.getFirst();
    }

    private Object drop(Exchange exchange) {
        Target target = Target.of(server, exchange);
        String name = Paths.index(exchange);
        // A drop with no header that finds nothing may have a copy that finds the next index.
        if (target.seen() == null || target.table().findIndex(name).isPresent()) {
            server.dropsByName().indexesOf(target.table()).note(name);
        }
        Index index = end(target, name, DropIndex::new);
        LOG.info("Dropped index {} of table {}", index.name(), Paths.table(exchange));
        return Views.of(server).index(index, null);
    }

    private Object abort(Exchange exchange) {
        exchange.fields();
        end(Target.of(server, exchange), Paths.index(exchange), AbortIndex::new);
        LOG.info("Was asked to abort index {} of table {}", Paths.index(exchange), Paths.table(exchange));
        return view(exchange, Paths.index(exchange));
    }

    private Object limit(Exchange exchange) {
        Fields request = exchange.fields(RATE);
        if (!request.mentions(RATE)) {
            throw ErrorCode.INVALID.error("Missing field '" + RATE + "'. To lift the limit, give null.");
        }
        Target target = Target.of(server, exchange);
        long id = target.table().index(Paths.index(exchange)).id();
        long rate = request.integer(RATE, 1).orElse(NO_LIMIT);
        target.set(new LimitIndex(id, rate));
        return view(exchange, Paths.index(exchange));
    }

    /** Returns the index as it was. */
    private Index end(Target target, String name, LongFunction<Command> byId) {
        Index index = target.table().index(name);
        if (target.seen() == null) {
            new LateCopies(server, target.table()).checkIndexEnd(index.name());
        }
        target.alter(List.of("end", name), index.id(), byId.apply(index.id()));
        return index;
    }

    private Object view(Exchange exchange, String name) {
        return Views.of(server).index(server.index(Paths.table(exchange), name), null);
    }
}
