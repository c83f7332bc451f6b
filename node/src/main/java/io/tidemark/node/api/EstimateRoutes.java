package io.tidemark.node.api;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.build.BuildEstimate;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import java.util.List;

/** What an index would take, before it is built. */
record EstimateRoutes(NodeContext context, Server server) {
    List<Route> routes() {
        return List.of(Route.json("POST", Paths.TABLE + "/estimates", Lane.UPKEEP, this::estimate));
    }

    private Object estimate(Exchange exchange) {
        return BuildEstimate.of(
                context,
                server.board(),
                CurrentTable.asRead(server, Paths.table(exchange)),
                IndexDefinitions.of(exchange.fields(IndexDefinitions.FIELDS.toArray(String[]::new)), ""));
    }
}
