package io.tidemark.engine.follow;

import io.tidemark.engine.source.SourceHead;
import io.tidemark.timeline.state.Naming;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.SourceSnapshot;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot's turn as the source's current one. One that reached the main branch only beneath another has that one's
 * time, so no read by time finds it.
 *
 * @param afterGap snapshots that the table lacks may have had their turns just before
 * @param distance from the turn before: see {@link SnapshotInstants}
 * @param naming null if the source does not count its commits
 * @param interim the look has found a later turn, which may have come in the same commit
 */
record Turn(
        SourceSnapshot snapshot,
        long sinceMillis,
        boolean afterGap,
        int distance,
        @Nullable Naming naming,
        boolean interim) {
    private static final long UNKNOWN_ID = -2;

    Turn(SourceSnapshot snapshot, long sinceMillis, boolean afterGap) {
        this(snapshot, sinceMillis, afterGap, SnapshotInstants.UNCOUNTED, null, false);
    }

    Turn withInterim(boolean isInterim) {
        return new Turn(snapshot, sinceMillis, afterGap, distance, naming, isInterim);
    }

    Turn withGap() {
        return new Turn(snapshot, sinceMillis, true, distance, naming, interim).anew();
    }

    /** For a turn whose files may get other ids than a read would give them. */
    Turn anew() {
        return distance > 0 ? new Turn(snapshot, sinceMillis, afterGap, SnapshotInstants.ANEW, naming, interim) : this;
    }

    /** See {@link Naming#passed}. */
    Turn passing(int commits) {
        return new Turn(
                snapshot,
                sinceMillis,
                afterGap,
                distance,
                Objects.requireNonNull(naming).passing(commits),
                interim);
    }

    SnapshotInstants.Next next() {
        return new SnapshotInstants.Next(snapshot, distance, naming);
    }

    /** A name says nothing of the way to its snapshot, so only the one way from parent to child gives it. */
    Turn counted(SourceHead head, @Nullable SourceSnapshot previous) {
        long before = previous == null ? 0 : head.sequenceOf(previous);
        long number = head.sequenceOf(snapshot);
        boolean direct = previous != null
                && (snapshot.parentId() == previous.id()
                        || (snapshot.parentId() == SourceSnapshot.NO_ID && number == before + 1));
        int commits = before > 0 && number > before && !afterGap && direct
                ? Math.clamp(number - before, 1, Integer.MAX_VALUE)
                : SnapshotInstants.ANEW;
        return number > 0
                ? new Turn(snapshot, sinceMillis, afterGap, commits, Naming.of(head.identityOf(snapshot)), interim)
                : this;
    }

    /** The timeline's parent is the snapshot whose turn this one ended, which tells a read by time where the gaps are. */
    SourceSnapshot asRecordedAfter(long previousId) {
        return new SourceSnapshot(
                snapshot.id(),
                afterGap ? UNKNOWN_ID : previousId,
                snapshot.timeMillis(),
                snapshot.operation(),
                snapshot.listing());
    }
}
