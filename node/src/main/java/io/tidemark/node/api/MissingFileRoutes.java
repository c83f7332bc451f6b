package io.tidemark.node.api;

import io.tidemark.engine.Storage;
import io.tidemark.engine.cleanup.MissingOriginals;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.node.access.Access;
import io.tidemark.node.access.FileAccess;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;

/** Lets a table's owner say that imported files which it no longer reads are gone on purpose. */
record MissingFileRoutes(Storage node, Server server, FileAccess access) {
    private static final String PATH = Paths.TABLE + "/missing-files";

    List<Route> routes() {
        return List.of(
                Route.json("GET", PATH, Lane.SCAN, this::list)
                        .withQuery("place")
                        .needing(Access.WRITE),
                Route.json("POST", PATH, Lane.COMMIT, this::accept).needing(Access.WRITE));
    }

    private Object list(Exchange exchange) {
        TableState table = table(exchange);
        String place = access.of(exchange.visit().caller()).check(exchange.requiredQuery("place"));
        return Map.of(
                "files",
                new MissingOriginals(node, table)
                        .allAt(place, access.allowed())
                        .distinct()
                        .toList());
    }

    private Object accept(Exchange exchange) {
        List<String> files = exchange.fields("accept").optionalTexts("accept").orElse(List.of());
        TableState table = table(exchange);
        exchange.visit().noteRequest("accepts " + files.size() + " missing files by");
        new MissingOriginals(node, table).accept(files);
        return Map.of();
    }

    private TableState table(Exchange exchange) {
        TableState table = Target.of(server, exchange).table();
        Following.refuseWrite(table);
        return table;
    }
}
