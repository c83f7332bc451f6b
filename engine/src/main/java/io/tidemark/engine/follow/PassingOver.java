package io.tidemark.engine.follow;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.ObjectStore;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides when a snapshot that cannot be followed is left out. That is final, so a brief denial is not enough. */
final class PassingOver {
    private static final Duration PATIENCE_WITH_A_DENIAL = Duration.ofMinutes(1);

    private record Denial(long snapshotId, long sinceNanos) {}

    private final ObjectStore store;
    private final Scheduler scheduler;
    private @Nullable Denial denial;

    PassingOver(ObjectStore store, Scheduler scheduler) {
        this.store = store;
        this.scheduler = scheduler;
    }

    /** Returns why the snapshot is to be left out, or nothing if it was followed. Throws a failure that may pass. */
    Optional<TidemarkException> tryFirst(long snapshotId, Runnable follow) {
        for (boolean first = true; ; first = false) {
            try {
                follow.run();
                return Optional.empty();
            } catch (DamagedObjectException damage) {
                if (isDenied(damage.location()) && !hasLasted(snapshotId)) {
                    throw damage;
                }
                // A denial may have ended just before this server looked.
                if (!first) {
                    return Optional.of(damage);
                }
            } catch (TidemarkException e) {
                if (!Mirror.liesInSource(e)) {
                    throw e;
                }
                return Optional.of(e);
            }
        }
    }

    private boolean isDenied(String location) {
        try {
            store.stat(location);
            return false;
        } catch (DamagedObjectException denied) {
            return true;
        }
    }

    private boolean hasLasted(long snapshotId) {
        if (denial == null || denial.snapshotId() != snapshotId) {
            denial = new Denial(snapshotId, scheduler.nanoTime());
        }
        return scheduler.since(denial.sinceNanos()).compareTo(PATIENCE_WITH_A_DENIAL) >= 0;
    }
}
