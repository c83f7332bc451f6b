package io.tidemark.cli.index;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.common.Terminal;
import io.tidemark.cli.common.Words;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.http.Call;
import io.tidemark.core.SystemScheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/** Shows how many files of a long request the cluster has taken in. */
public record TakeInBar(TidemarkClient client, Terminal terminal) {
    /** @param route gives the progress of the table whose name is added to it */
    public <T> T during(String route, String table, Supplier<T> request) {
        ProgressBar bar = new ProgressBar(terminal);
        try (SystemScheduler scheduler = new SystemScheduler()) {
            CompletableFuture<T> made = scheduler.fork(request);
            while (!scheduler.awaitDone(made, Duration.ofSeconds(1))) {
                // Only the request itself can fail the command, or keep it waiting.
                CompletableFuture<JsonNode> asked = scheduler.fork(() -> client.get(route + Call.escape(table)));
                scheduler.awaitDone(CompletableFuture.anyOf(made, asked), Duration.ofDays(1));
                if (asked.state() == Future.State.SUCCESS) {
                    show(bar, asked.resultNow(), scheduler.nanoTime());
                }
            }
            return scheduler.await(made);
        } finally {
            bar.clear();
        }
    }

    private static void show(ProgressBar bar, JsonNode progress, long nanos) {
        long taken = progress.path("taken_files").asLong();
        long expected = progress.path("expected_files").asLong();
        if (expected > 0) {
            bar.show(
                    (int) (100 * taken / expected),
                    taken < expected ? "taking in" : "recording",
                    " " + Words.count(expected, "file"),
                    nanos);
        }
    }
}
