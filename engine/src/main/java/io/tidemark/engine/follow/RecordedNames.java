package io.tidemark.engine.follow;

import io.tidemark.core.Scheduler;
import io.tidemark.timeline.change.SnapshotsFollowed;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** The follower's {@linkplain NameClaims claims} of the names at which one record is to put its snapshots. */
final class RecordedNames {
    /** Reads wait for this record, and a put that has stalled on one of their servers may hold the name's lock. */
    private static final Duration PATIENCE = Duration.ofMillis(300);

    private final Scheduler scheduler;
    private final SnapshotsFollowed change;
    private final List<CompletableFuture<Boolean>> claims = new ArrayList<>();

    /** Sends them all at once. */
    RecordedNames(Scheduler scheduler, NameClaims names, TableState state, SnapshotsFollowed change) {
        this.scheduler = scheduler;
        this.change = change;
        if (!(state.snapshots().floorEntry(Long.MAX_VALUE) instanceof Map.Entry<Long, Snapshot> last
                && last.getValue().named())) {
            return;
        }
        long after = last.getKey();
        for (SnapshotsFollowed.Step step : change.steps()) {
            long name = SnapshotInstants.nameAfter(after, step.next(), Long.MAX_VALUE)
                    .orElse(0);
            if (name == 0 || !step.next().takesItsName()) {
                // This one and the rest go where no read can have counted to.
                break;
            }
            NameClaims.Claim claim = NameClaims.Claim.of(
                    step.next(),
                    after,
                    step.added().stream().map(file -> file.source().location()));
            claims.add(scheduler.fork(() -> names.claim(name, claim, scheduler, () -> true)));
            after = name;
        }
    }

    /** The change, in which the first snapshot that is not known to have its name passes all names. */
    SnapshotsFollowed await() {
        scheduler.awaitDone(CompletableFuture.allOf(claims.toArray(CompletableFuture[]::new)), PATIENCE);
        int given = (int) claims.stream()
                .takeWhile(claim -> claim.state() == Future.State.SUCCESS && claim.resultNow())
                .count();
        List<SnapshotsFollowed.Step> steps = new ArrayList<>(change.steps());
        if (given < claims.size()) {
            SnapshotsFollowed.Step step = steps.get(given);
            steps.set(
                    given,
                    step.after(
                            step.distance(),
                            Objects.requireNonNull(step.naming()).withoutClaim()));
        }
        return new SnapshotsFollowed(steps, change.vectors(), change.unappliedKey(), change.deletes());
    }
}
