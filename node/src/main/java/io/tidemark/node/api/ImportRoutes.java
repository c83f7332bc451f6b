package io.tidemark.node.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.commit.FooterSteps;
import io.tidemark.iceberg.transfer.ImportRequest;
import io.tidemark.iceberg.transfer.Importer;
import io.tidemark.node.access.FileAccess;
import io.tidemark.node.access.Principal;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Fields;
import io.tidemark.node.http.Json;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import java.util.List;

/** Tables that are made of existing files. */
record ImportRoutes(NodeContext context, Server server, FileAccess files) {
    List<Route> routes() {
        return List.of(
                Route.json("POST", "/v1/imports", Lane.CATALOG, this::importTable)
                        .hidingOtherTables(),
                Route.json("GET", "/v1/imports/{table}", Lane.CONTROL, this::progress));
    }

    private Object importTable(Exchange exchange) {
        JsonNode body = Json.parse(exchange.bodyBytes());
        Fields fields =
                new Fields(body, List.of("table", "source", "format", "properties", "request_id", "upsert", "indexes"));
        ImportRequest request = ImportRequest.of(body);
        Principal caller = exchange.visit().caller();
        caller.requireMayCreate(request.table());
        return new Importer(context, server, files.of(caller))
                .run(
                        request,
                        IndexDefinitions.listedIn(fields, IndexDefinitions.requestId(exchange, context.scheduler())),
                        new HttpCaller(exchange))
                .json();
    }

    private Object progress(Exchange exchange) {
        FooterSteps.Progress progress = FooterSteps.progress(context, exchange.pathParameter("table"));
        return Json.object().put("taken_files", progress.takenFiles()).put("expected_files", progress.expectedFiles());
    }
}
