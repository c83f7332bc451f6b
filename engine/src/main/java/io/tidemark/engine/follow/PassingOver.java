package io.tidemark.engine.follow;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectStore;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Decides when a snapshot that cannot be followed is left out. That is final once a later one is recorded, so it takes proof that the
 * fault is the snapshot's own, or else a failure which has outlasted the retention.
 */
final class PassingOver {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final int LOOKS_AT_ONCE = 32;

    private final ObjectStore store;
    private final Scheduler scheduler;
    private final Supplier<Duration> retention;
    private final Map<Long, Long> failingSinceNanos = new HashMap<>();

    /** Each try reads a whole list of files, so a snapshot is not tried again while an earlier one shows that its reason stands. */
    private final Map<Long, TidemarkException> leftOut = new HashMap<>();

    private final Set<String> standingReasons = new HashSet<>();
    private final Set<String> missing = new TreeSet<>();

    /** The longest that a snapshot of this pass has failed. A wait for each would stop reads for hours. */
    private Duration waited = Duration.ZERO;

    PassingOver(ObjectStore store, Scheduler scheduler, Supplier<Duration> retention) {
        this.retention = retention;
        this.store = store;
        this.scheduler = scheduler;
    }

    /** After it has gone through some snapshots, oldest first. The next pass needs evidence of its own. */
    void end() {
        standingReasons.clear();
        missing.clear();
        waited = Duration.ZERO;
    }

    /** Returns why the snapshot is to be left out, or nothing if it was followed. Throws a failure that may pass. */
    Optional<TidemarkException> tryFirst(long snapshotId, Runnable follow) {
        if (leftOut.get(snapshotId) instanceof TidemarkException earlier
                && standingReasons.contains(reasonOf(earlier))) {
            return Optional.of(earlier);
        }
        // The source's cleanup may have taken what the first try chose to read, and left another way to the snapshot.
        for (boolean first = true; ; first = false) {
            try {
                tryLast(snapshotId, follow);
                return Optional.empty();
            } catch (TidemarkException e) {
                if (!Mirror.mayLast(e)) {
                    throw e;
                }
                if (standingReasons.contains(reasonOf(e)) || (!first && (isProof(e) || hasLasted(snapshotId)))) {
                    deniedFileIn(e).ifPresent(this::noteMissing);
                    standingReasons.add(reasonOf(e));
                    leftOut.put(snapshotId, e);
                    return Optional.of(e);
                }
                if (!first) {
                    throw e;
                }
            }
        }
    }

    /** For a snapshot that has no successor yet. The time for which it fails counts once it has one. */
    void tryLast(long snapshotId, Runnable follow) {
        try {
            follow.run();
        } catch (TidemarkException e) {
            if (Mirror.mayLast(e)) {
                failingSinceNanos.putIfAbsent(snapshotId, scheduler.nanoTime());
            }
            throw e;
        }
    }

    /** A snapshot is left out untried, since it needs this object. */
    void noteMissing(String location) {
        missing.add(location);
    }

    /** Once a later snapshot has been read, and before it is recorded. A mount that was away made every file look deleted. */
    void confirm() {
        List<String> locations = List.copyOf(missing);

        if (!locations.isEmpty()
                && scheduler.map(locations, LOOKS_AT_ONCE, this::presenceOf).contains(Presence.THERE)) {
            throw ErrorCode.REFUSED.error("Files of the source that were missing or denied are there again");
        }
    }

    /** Forgets the snapshots that are no longer to be followed. */
    void keepOnly(Set<Long> snapshotIds) {
        failingSinceNanos.keySet().retainAll(snapshotIds);
        leftOut.keySet().retainAll(snapshotIds);
    }

    /** A denial, a full heap, an object of our own and one worker's view of the lake all say nothing about a snapshot. */
    private boolean isProof(TidemarkException failure) {
        if (StoreFault.behind(failure).isPresent()) {
            return false;
        }
        if (!(failure instanceof DamagedObjectException damage)) {
            return failure.code() == ErrorCode.INVALID;
        }
        if (!Locations.isUri(damage.location()) || damage.problem().startsWith("it has changed")) {
            return false;
        }
        Presence presence = presenceOf(damage.location());
        if (presence == Presence.MISSING) {
            noteMissing(damage.location());
            return true;
        }
        return presence == Presence.THERE && !(damage instanceof MissingObjectException);
    }

    private Presence presenceOf(String location) {
        return Presence.ofBytes(store, location);
    }

    private Optional<String> deniedFileIn(TidemarkException failure) {
        return StoreFault.unreadIn(failure)
                .or(() -> failure instanceof DamagedObjectException damage
                        ? Optional.of(damage.location())
                        : Optional.empty())
                .filter(location -> Locations.isUri(location) && presenceOf(location) == Presence.DENIED);
    }

    private boolean hasLasted(long snapshotId) {
        waited = Collections.max(
                List.of(waited, scheduler.since(Objects.requireNonNull(failingSinceNanos.get(snapshotId)))));
        return waited.compareTo(PATIENCE) >= 0 && waited.compareTo(retention.get()) >= 0;
    }

    private static String reasonOf(TidemarkException failure) {
        // That message names the free heap, which varies.
        return failure.code() == ErrorCode.TOO_LARGE ? failure.code().name() : failure.getMessage();
    }
}
