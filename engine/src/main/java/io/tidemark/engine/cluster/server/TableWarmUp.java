package io.tidemark.engine.cluster.server;

import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Readies a starting server's tables for quick lookups. It goes on in the background if it outlasts its time. */
record TableWarmUp(Host host, HostedTables tables) {
    /** Commits may be waiting for this server, and need no warm cache. */
    private static final Duration HURRIED = Duration.ofSeconds(3);
    /** While other servers sequence, they answer lookups better than this one would. */
    private static final Duration LONGEST = Duration.ofSeconds(15);

    void run() {
        Scheduler scheduler = host.node().scheduler();
        long startNanos = scheduler.nanoTime();
        CompletableFuture<?> warming = scheduler.start(() -> tables.loaded().stream()
                // Only a server that has started can migrate a table.
                .filter(table -> MigrationGate.admits(host, table.known()))
                .forEach(table -> host.lifetime()
                        .attempt("Warming a table", () -> table.reader().warmUp(this::othersLead))));
        Duration wait = HURRIED;
        while (!scheduler.awaitDone(warming, wait)
                && othersLead()
                && scheduler.since(startNanos).compareTo(LONGEST) < 0) {
            wait = Pings.INTERVAL;
        }
    }

    private boolean othersLead() {
        return tables.loaded().stream().allMatch(table -> table.takeovers().ledElsewhere());
    }
}
