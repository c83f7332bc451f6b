package io.tidemark.engine.follow;

import io.tidemark.timeline.state.SourceSnapshot;

/**
 * A snapshot's turn as the source's current one. One that reached the main branch only beneath another has that one's
 * time, so no read by time finds it.
 *
 * @param afterGap snapshots that the table lacks may have had their turns just before
 */
record Turn(SourceSnapshot snapshot, long sinceMillis, boolean afterGap) {
    private static final long UNKNOWN_ID = -2;

    Turn withGap() {
        return new Turn(snapshot, sinceMillis, true);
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
