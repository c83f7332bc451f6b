package io.tidemark.node.api;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.cluster.server.DropsByName;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.DroppedRows;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.node.access.Access;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.ReadMemory;
import io.tidemark.node.http.Route;
import io.tidemark.timeline.state.TableState;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** The way back to the rows of a table that was dropped with no purge, or by a late copy of a drop. */
record DroppedRoutes(DropsByName drops, Scheduler scheduler) {
    List<Route> routes() {
        return List.of(
                Route.json("GET", Paths.TABLE + "/dropped", Lane.CONTROL, this::list)
                        .needing(Access.ADMIN),
                Route.of("GET", Paths.TABLE + "/dropped/rows", Lane.SCAN, this::scan)
                        .withQuery("id")
                        .needing(Access.ADMIN));
    }

    private Object list(Exchange exchange) {
        return Map.of(
                "tables",
                drops.kept(Paths.table(exchange)).stream()
                        .map(kept -> Map.of(
                                "id",
                                kept.id(),
                                "kept_until",
                                Instant.ofEpochMilli(kept.untilMillis()).toString()))
                        .toList());
    }

    private void scan(Exchange exchange) throws IOException {
        RowReply reply = new RowReply(exchange, scheduler);
        TableState dropped = drops.state(Paths.table(exchange), exchange.requiredQuery("id"));
        ReadMemory.reserveScan(exchange, dropped, reply.format(), ReadOptions.LATEST);
        try (Answer answer = DroppedRows.scan(drops.reader(dropped))) {
            reply.send(answer, false, false);
        }
    }
}
