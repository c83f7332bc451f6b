package io.tidemark.node.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.HttpTransport;
import io.tidemark.node.http.Json;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import io.tidemark.node.metrics.IndexUse;
import io.tidemark.node.roster.Roster;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Counts lookups, and adds up what all the servers have counted. */
record IndexUseRoutes(Server server, IndexUse use, HttpTransport transport, Scheduler scheduler, Roster roster) {
    private static final String PEER_PATH = "/internal/v1/index-use";
    private static final Duration PEER_TIMEOUT = Duration.ofMillis(500);

    /** With ids, so that a server need not open the table to answer. */
    record Question(String tableId, List<Long> indexIds) {}

    record Counted(long sinceMillis, List<IndexUse.Counts> counts) {}

    List<Route> among(List<Route> routes) {
        return Stream.concat(
                        routes.stream()
                                .map(route -> route.path().equals(Paths.INDEX + "/lookup") ? counting(route) : route),
                        Stream.of(
                                Route.json("GET", Paths.TABLE + "/index-use", Lane.CONTROL, this::total),
                                HttpTransport.route(
                                        PEER_PATH,
                                        question -> Json.bytes(answer(
                                                Json.MAPPER.convertValue(Json.parse(question), Question.class))))))
                .toList();
    }

    private Route counting(Route lookup) {
        return lookup.running(exchange -> {
            lookup.action().handle(exchange);
            try {
                use.noteLookup(server.reader(Paths.table(exchange)).source().known(), Paths.index(exchange));
            } catch (TidemarkException droppedMeanwhile) {
                // The answer stands.
            }
        });
    }

    private Counted answer(Question question) {
        return new Counted(
                use.sinceMillis(),
                question.indexIds.stream()
                        .map(id -> use.of(question.tableId, id))
                        .toList());
    }

    private Object total(Exchange exchange) {
        TableState table = server.table(Paths.table(exchange));
        Question question = new Question(table.id(), List.copyOf(table.indexes().keySet()));
        List<String> others = roster.otherServers();
        List<Counted> all = Stream.concat(
                        Stream.of(answer(question)),
                        scheduler.map(others, Math.max(1, others.size()), url -> ask(url, question)).stream()
                                .flatMap(Optional::stream))
                .toList();
        ObjectNode view = Json.object()
                .put("since_ms", all.size() <= others.size() ? scheduler.nowMillis() : wholeSinceMillis(all));
        ArrayNode indexes = view.putArray("indexes");
        for (long id : question.indexIds) {
            int place = indexes.size();
            IndexUse.Counts sum = all.stream()
                    .map(counted -> counted.counts.get(place))
                    .reduce(IndexUse.Counts.NONE, IndexUse.Counts::plus);
            indexes.addObject()
                    .put("name", table.index(id).name())
                    .put("lookups", sum.lookups())
                    .put("plans", sum.plans())
                    .put("last_ms", sum.lastMillis() == 0 ? null : sum.lastMillis());
        }
        return view;
    }

    /** A server that has gone took its counts along. */
    private long wholeSinceMillis(List<Counted> all) {
        return LongStream.concat(all.stream().mapToLong(Counted::sinceMillis), roster.lastServerLossMillis().stream())
                .max()
                .orElseThrow();
    }

    private Optional<Counted> ask(String url, Question question) {
        try {
            return Optional.of(Json.MAPPER.convertValue(
                    Json.parse(transport.call(url, PEER_PATH, Json.bytes(question), PEER_TIMEOUT)), Counted.class));
        } catch (TidemarkException noAnswer) {
            return Optional.empty();
        }
    }
}
