package io.tidemark.engine.follow;

import io.tidemark.engine.job.Term;
import io.tidemark.timeline.change.Cleaned;
import io.tidemark.timeline.change.SnapshotsLost;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Shows that a followed table's earlier instants must expire before their time. Only the class that gathers a kind's evidence
 * can make it.
 */
abstract sealed class ExpiryProof
        permits RemovalInquiry.Gone, SourceChecks.Unconfirmed, Retaken, OutdatedSnapshots.Outdated {
    private final Cleaned expiry;
    private final SnapshotsLost later;

    /** Of all the snapshots before one. */
    ExpiryProof(long oldestKept, TableState state) {
        expiry = before(oldestKept, state);
        later = new SnapshotsLost(List.of(), List.of());
    }

    /** @param kept the instants of the snapshots that may stay, of which the latest is one */
    ExpiryProof(NavigableSet<Long> kept, TableState state) {
        expiry = before(kept.first(), state);
        later = new SnapshotsLost(
                state.snapshots().tailMap(kept.first(), false).keySet().stream()
                        .filter(instant -> !kept.contains(instant))
                        .toList(),
                state.retainedFiles(FileQuery.removedThrough(state.instant()))
                        .filter(file -> file.removedAt() > kept.first()
                                && lifeOf(file, kept).isEmpty())
                        .map(DataFile::id)
                        .toList());
    }

    void expire(Term term) {
        term.record(expiry);
        if (!later.instants().isEmpty()) {
            term.record(later);
        }
    }

    /** The instants of the latest snapshot, and of the unexpired ones that pass the test. */
    static NavigableSet<Long> snapshotsThat(Predicate<Snapshot> areSound, TableState state) {
        return state.snapshots().values().stream()
                .filter(snapshot -> snapshot.instant() == state.snapshots().lastKey()
                        || (areSound.test(snapshot) && !Following.hasLost(state, snapshot.instant())))
                .map(Snapshot::instant)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** A view of those snapshots that have the file. */
    static Set<Long> lifeOf(DataFile file, NavigableSet<Long> snapshots) {
        return snapshots.subSet(file.addedAt(), file.removedAt());
    }

    private static Cleaned before(long oldestKept, TableState state) {
        return new Cleaned(oldestKept, 0, state.files().idsRemovedThrough(oldestKept), List.of());
    }
}
