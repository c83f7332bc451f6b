package io.tidemark.node.api;

import io.tidemark.iceberg.rest.IcebergCatalog;
import io.tidemark.iceberg.rest.Reply;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Json;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import java.io.IOException;
import java.util.List;

/** Hands everything below {@code /iceberg} to the catalog, whose clients expect errors in a shape of their own. */
record IcebergRoutes(IcebergCatalog catalog) {
    private static final String PREFIX = "/iceberg";

    List<Route> routes() {
        return List.of(Route.of(Route.ANY_METHOD, PREFIX + "/*", Lane.CATALOG, this::handle)
                .withErrorBody(error -> Reply.error(error).body()));
    }

    private void handle(Exchange exchange) throws IOException {
        Reply reply = catalog.handle(
                exchange.method(),
                exchange.rawPath().substring(PREFIX.length()),
                exchange.query(),
                exchange.headers(),
                exchange.bodyBytes());
        exchange.setStatus(reply.status());
        reply.headers().forEach(exchange::setHeader);
        if (reply.body().length > 0) {
            exchange.send(Json.MEDIA_TYPE, reply.body());
        }
    }
}
