package io.tidemark.cli.table;

import io.tidemark.cli.common.Terminal;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.SystemScheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Says why a round of upkeep does not end, when that is for lack of workers. */
final class WorkerWatch {
    private static final Duration INTERVAL = Duration.ofSeconds(2);

    private WorkerWatch() {}

    static <T> T await(TidemarkClient client, Terminal terminal, Supplier<T> round) {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            CompletableFuture<T> outcome = scheduler.fork(round);
            scheduler.start(() -> {
                while (!scheduler.awaitDone(outcome, INTERVAL)) {
                    if (!client.get("/v1/nodes").findValuesAsText("role").contains("worker")) {
                        terminal.err()
                                .println(
                                        "Waiting for a worker: none is connected. Start one with 'tidemark node --role worker'.");
                        return;
                    }
                }
            });
            return scheduler.await(outcome);
        }
    }
}
