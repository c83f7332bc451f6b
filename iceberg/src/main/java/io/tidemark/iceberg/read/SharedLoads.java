package io.tidemark.iceberg.read;

import io.tidemark.core.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs one load of a table at a time, and answers all who came meanwhile with the next one. Without this, a busy table
 * whose manifests take longer to write than the time between two commits falls further behind with each.
 */
final class SharedLoads {
    private static final class Round {
        final CompletableFuture<TableLoader.Loaded> loaded = new CompletableFuture<>();
        final @Nullable CompletableFuture<?> previous;
        boolean begun;

        Round(@Nullable CompletableFuture<?> previous) {
            this.previous = previous;
        }
    }

    private final Scheduler scheduler;
    private final Map<String, Round> latest = new HashMap<>();

    SharedLoads(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** The result is of a load that began after this call. The function is told whether it had to wait its turn. */
    TableLoader.Loaded load(String table, Function<Boolean, TableLoader.Loaded> load) {
        Round round;
        boolean mine;
        synchronized (this) {
            Round last = latest.get(table);
            mine = last == null || last.begun;
            round = last == null || last.begun ? new Round(last == null ? null : last.loaded) : last;
            latest.put(table, round);
        }
        if (mine) {
            run(table, round, load);
        }
        return scheduler.awaitWhileWanted(round.loaded);
    }

    private void run(String table, Round round, Function<Boolean, TableLoader.Loaded> load) {
        try {
            if (round.previous != null) {
                scheduler.await(round.previous.handle((_, _) -> true));
            }
            synchronized (this) {
                round.begun = true;
            }
            TableLoader.Loaded loaded = scheduler.forAll(() -> load.apply(round.previous != null));
            forget(table, round);
            round.loaded.complete(loaded);
        } catch (RuntimeException | Error e) {
            forget(table, round);
            round.loaded.completeExceptionally(e);
        }
    }

    private synchronized void forget(String table, Round round) {
        latest.remove(table, round);
    }
}
