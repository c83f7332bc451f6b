package io.tidemark.node.api;

import io.tidemark.core.TidemarkException;
import io.tidemark.iceberg.rest.IcebergCatalog;
import io.tidemark.iceberg.rest.Reply;
import io.tidemark.node.access.Access;
import io.tidemark.node.http.ErrorStyle;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Json;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Hands everything below {@code /iceberg} to the catalog, whose clients expect errors in a shape of their own. */
public record IcebergRoutes(IcebergCatalog catalog) {
    private static final String PREFIX = "/iceberg";

    List<Route> routes() {
        return List.of(Route.of(Route.ANY_METHOD, PREFIX + "/*", Lane.CATALOG, this::handle)
                .needing(Access.READ));
    }

    /** The node's {@link ErrorStyle}: Iceberg's for the paths of its protocol, and the API's for all others. */
    public static ErrorStyle.Reply errorReply(
            TidemarkException error, String method, String path, Map<String, String> headers) {
        if (!path.startsWith(PREFIX + "/v1/")) {
            return ErrorStyle.API.reply(error, method, path, headers);
        }
        Reply reply = Reply.ofServerError(error, method, headers);
        return new ErrorStyle.Reply(reply.status(), reply.headers(), reply.body());
    }

    private void handle(Exchange exchange) throws IOException {
        String path = exchange.rawPath().substring(PREFIX.length());
        byte[] body = exchange.bodyBytes();
        exchange.require(IcebergAccess.neededFor(exchange.method(), path, body));
        Reply reply = catalog.handle(
                exchange.method(), path, exchange.query(), exchange.headers(), body, exchange::clientWaiting);
        exchange.setStatus(reply.status());
        reply.headers().forEach(exchange::setHeader);
        if (reply.body().length > 0) {
            exchange.send(Json.MEDIA_TYPE, reply.body());
        }
    }
}
