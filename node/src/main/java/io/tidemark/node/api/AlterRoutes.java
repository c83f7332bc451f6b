package io.tidemark.node.api;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.command.Alteration;
import io.tidemark.engine.command.SetRetention;
import io.tidemark.engine.command.SetSource;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Fields;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import java.util.List;

/** Changes of a table that need no rebuild. */
record AlterRoutes(Server server) {
    private static final List<String> CHANGES = List.of("retain_seconds", "source");

    List<Route> routes() {
        return List.of(Route.json("POST", Paths.TABLE + "/alter", Lane.CONTROL, this::alter));
    }

    private Object alter(Exchange exchange) {
        Fields request = exchange.fields(CHANGES.toArray(String[]::new));
        if (CHANGES.stream().filter(request::mentions).count() != 1) {
            throw ErrorCode.INVALID.error("Give exactly one of " + CHANGES);
        }
        if (request.mentions("source")) {
            // As for following one: a copy of a source has its id, so nothing shows whose it is.
            exchange.visit().caller().requireAllTables();
        }
        Alteration change = request.mentions("source")
                ? new SetSource(request.text("source"))
                : new SetRetention(request.integer("retain_seconds", 0)
                        .orElseThrow(
                                () -> ErrorCode.INVALID.error("Invalid retain_seconds null: expected an integer")));
        Target.of(server, exchange).set(change);
        return Views.of(server).table(server.table(Paths.table(exchange)));
    }
}
