package io.tidemark.store.wrapper;

import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.ObjectStore;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Ends the wait for a store that has long answered nothing, though the request goes on and a put may still land. It takes
 * several looks, so that a pause of this process is no silence.
 */
final class Patience {
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);
    private static final int LOOKS = 4;

    /** A request that hangs keeps a thread and a connection for minutes. */
    private static final Duration BETWEEN_TRIES = Duration.ofMillis(500);

    private final ObjectStore store;
    private final Scheduler scheduler;
    private long triedNanos;

    Patience(ObjectStore store, Scheduler scheduler) {
        this.store = store;
        this.scheduler = scheduler;
        this.triedNanos = scheduler.nanoTime();
    }

    /** A silent store gets just enough requests to show that it is back. */
    void admit(String location) {
        for (int looks = 0; isSilent(location, looks) && !takesTurn(); looks++) {
            store.health().failIfAway(location);
            scheduler.backOff(BETWEEN_LOOKS);
        }
    }

    /** @param check may end the wait sooner by throwing */
    void awaitDone(String location, CompletableFuture<?> request, Runnable check) {
        int looks = 0;
        while (!scheduler.awaitWhileWanted(request, BETWEEN_LOOKS)) {
            check.run();
            looks = isSilent(location, looks) ? looks + 1 : 0;
        }
    }

    private boolean isSilent(String location, int earlierLooks) {
        Optional<TidemarkException> silence = store.health().longSilenceOf(location);
        if (silence.isPresent() && earlierLooks >= LOOKS) {
            throw silence.get();
        }
        return silence.isPresent();
    }

    private synchronized boolean takesTurn() {
        boolean due = scheduler.since(triedNanos).compareTo(BETWEEN_TRIES) >= 0;
        if (due) {
            triedNanos = scheduler.nanoTime();
        }
        return due;
    }
}
