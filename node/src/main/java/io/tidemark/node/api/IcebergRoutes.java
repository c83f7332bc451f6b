package io.tidemark.node.api;

import io.tidemark.core.HeapAccount;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.iceberg.rest.IcebergCatalog;
import io.tidemark.iceberg.rest.Reply;
import io.tidemark.node.access.Access;
import io.tidemark.node.access.FileAccess;
import io.tidemark.node.http.ErrorStyle;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Json;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import io.tidemark.node.metrics.CommitLatencies;
import io.tidemark.node.metrics.IndexUse;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Hands everything below {@code /iceberg} to the catalog, whose clients expect errors in a shape of their own. */
public record IcebergRoutes(
        IcebergCatalog catalog, Scheduler clock, CommitLatencies latencies, FileAccess files, IndexUse use) {
    private static final String PREFIX = IcebergCatalog.MOUNT;

    List<Route> routes() {
        return List.of(Route.of(Route.ANY_METHOD, PREFIX + "/*", Lane.CATALOG, this::handle)
                .needing(Access.READ)
                .hidingOtherTables());
    }

    /** The node's {@link ErrorStyle}: Iceberg's for the paths of its protocol, and the API's for all others. */
    public static ErrorStyle.Reply errorReply(
            TidemarkException error, String method, String path, Map<String, String> headers) {
        if (!path.startsWith(PREFIX + "/v1/")) {
            return ErrorStyle.API.reply(error, method, path, headers);
        }
        Reply reply = Reply.ofServerError(error, method, path, headers);
        return new ErrorStyle.Reply(reply.status(), reply.headers(), reply.body());
    }

    private void handle(Exchange exchange) throws IOException {
        String path = exchange.rawPath().substring(PREFIX.length());
        catalog.templateOf(exchange.method(), path).ifPresent(template -> exchange.countUnder(PREFIX + template));
        byte[] body = exchange.bodyBytes();
        exchange.require(IcebergAccess.neededFor(exchange.method(), path, body));
        long startMillis = clock.nowMillis();
        long startNanos = clock.nanoTime();
        Reply reply = catalog.handle(
                exchange.method(),
                path,
                exchange.query(),
                exchange.headers(),
                body,
                new HttpCaller(exchange),
                bytes -> exchange.awaitMemory(HeapAccount.PLANS, bytes),
                new CatalogVisitor(exchange.visit(), files.of(exchange.visit().caller()), use));
        if (reply.status() == 200) {
            catalog.committedTo(exchange.method(), path)
                    .ifPresent(table -> latencies.record(table, startMillis, clock.since(startNanos)));
        }
        exchange.setStatus(reply.status());
        reply.headers().forEach(exchange::setHeader);
        reply.cookies().forEach(exchange::addCookie);
        if (reply.body().length > 0) {
            exchange.send(Json.MEDIA_TYPE, reply.body());
        }
    }
}
