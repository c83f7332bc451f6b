package io.tidemark.node.api;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.backup.BackupProgress;
import io.tidemark.engine.backup.BackupReport;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.format.text.MediaType;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Json;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import io.tidemark.store.BackupPlace;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.StoreConfig;
import io.tidemark.store.Stores;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A backup runs for as long as its caller waits for it. */
record BackupRoutes(Storage context, Server server, StoreConfig layout, ImportPolicy allowed) {
    private static final int LEVEL_OF_BACKUPS = 6;
    private static final Duration BETWEEN_REPORTS = Duration.ofMillis(500);

    List<Route> routes() {
        return List.of(Route.of("POST", "/v1/backups", Lane.UPKEEP, this::backUp));
    }

    private void backUp(Exchange exchange) throws IOException {
        String uri = allowed.checkForBackup(exchange.fields("uri").text("uri"));
        if (server.levelOfNewTables() < LEVEL_OF_BACKUPS) {
            throw ErrorCode.REFUSED.error("A backup needs feature level " + LEVEL_OF_BACKUPS
                    + ", and the cluster is at level " + server.levelOfNewTables() + ". Finish its upgrade first.");
        }
        Scheduler scheduler = context.scheduler();
        BackupProgress progress = new BackupProgress();
        try (ObjectStore store = Stores.openBeside(layout, uri)) {
            BackupPlace place = BackupPlace.take(store, BackupPlace.Owner.of(context.store(), scheduler));
            CompletableFuture<BackupReport> run = scheduler.fork(() -> server.backUp(place, progress));
            try {
                if (exchange.accepted().contains(MediaType.JSON_LINES.contentType())) {
                    streamProgress(exchange, run, progress);
                } else {
                    awaitReport(exchange, run);
                }
            } finally {
                progress.stop();
                scheduler.await(run.handle((_, _) -> true));
            }
        }
    }

    private void awaitReport(Exchange exchange, CompletableFuture<BackupReport> run) throws IOException {
        while (!context.scheduler().awaitDone(run, BETWEEN_REPORTS)) {
            if (!exchange.clientWaiting()) {
                throw ErrorCode.UNAVAILABLE.error("The backup was stopped, since its caller has gone");
            }
        }
        exchange.sendJson(context.scheduler().await(run));
    }

    private void streamProgress(Exchange exchange, CompletableFuture<BackupReport> run, BackupProgress progress)
            throws IOException {
        OutputStream lines = exchange.stream(MediaType.JSON_LINES.contentType());
        while (!context.scheduler().awaitDone(run, BETWEEN_REPORTS)) {
            writeLine(lines, Map.of("progress", progress.status()));
            exchange.push();
        }
        try {
            writeLine(lines, context.scheduler().await(run));
        } catch (TidemarkException e) {
            if (!exchange.replyHasBegun()) {
                throw e;
            }
            writeLine(lines, Json.object().put("error", e.code().wireName()).put("message", e.getMessage()));
        }
    }

    private static void writeLine(OutputStream lines, Object value) throws IOException {
        lines.write(Json.bytes(value));
        lines.write('\n');
    }
}
