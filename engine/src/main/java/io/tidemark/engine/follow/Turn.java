package io.tidemark.engine.follow;

import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.SourceSnapshot;

/**
 * A snapshot's turn as the source's current one. One that reached the main branch only beneath another has that one's
 * time, so no read by time finds it.
 *
 * @param afterGap snapshots that the table lacks may have had their turns just before
 * @param distance from the turn before: see {@link SnapshotInstants}
 */
record Turn(SourceSnapshot snapshot, long sinceMillis, boolean afterGap, int distance) {
    private static final long UNKNOWN_ID = -2;

    Turn(SourceSnapshot snapshot, long sinceMillis, boolean afterGap) {
        this(snapshot, sinceMillis, afterGap, SnapshotInstants.UNCOUNTED);
    }

    Turn withGap() {
        return new Turn(snapshot, sinceMillis, true, distance).anew();
    }

    /** For a turn whose files may get other ids than a read would give them. */
    Turn anew() {
        return distance > 0 ? new Turn(snapshot, sinceMillis, afterGap, SnapshotInstants.ANEW) : this;
    }

    /** @param before the number of the commit before, or 0 if there is none or the source does not count */
    Turn counted(long before, long number) {
        int commits = before > 0 && number > before && !afterGap
                ? Math.clamp(number - before, 1, Integer.MAX_VALUE)
                : SnapshotInstants.ANEW;
        return number > 0 ? new Turn(snapshot, sinceMillis, afterGap, commits) : this;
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
