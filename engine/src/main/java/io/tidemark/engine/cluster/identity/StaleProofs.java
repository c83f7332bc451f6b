package io.tidemark.engine.cluster.identity;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.Lifetime;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Removes the {@link Proofs} that killed nodes leave. No name comes twice, so one that is seen for long is of no more use. */
public final class StaleProofs {
    /** Twice as long as a node keeps its own. */
    static final Duration STALE_AFTER = Duration.ofSeconds(30);

    private static final Duration BETWEEN_QUIET_LOOKS = Duration.ofMinutes(5);

    private final ObjectStore store;
    private Set<String> seen = Set.of();

    StaleProofs(ObjectStore store) {
        this.store = store;
    }

    public static void sweepDuring(Lifetime lifetime, ObjectStore store, Scheduler scheduler) {
        StaleProofs proofs = new StaleProofs(store);
        scheduler.after(STALE_AFTER, () -> lifetime.repeat("Removing stale proofs", proofs::pause, proofs::sweep));
    }

    Duration pause() {
        return seen.isEmpty() ? BETWEEN_QUIET_LOOKS : STALE_AFTER;
    }

    void sweep() {
        List<String> present = store.list(Proofs.FOLDER, Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .toList();
        List<String> stale = present.stream().filter(seen::contains).toList();
        if (!stale.isEmpty()) {
            store.delete(stale);
        }
        seen = Set.copyOf(present);
    }
}
