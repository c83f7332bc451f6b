package io.tidemark.iceberg.read;

import io.tidemark.timeline.state.Snapshot;
import java.util.NavigableMap;

/**
 * Gives each snapshot a later time than its parent. Commits that are recorded together share a millisecond, and a reader
 * that starts from it would get only the last of them. A time only moves forward, so no reader starts too late.
 * Time travel goes by the snapshot log, which keeps the true times.
 */
final class SnapshotTimes {
    /** Earlier snapshots can push a later one only while over a thousand come in a second. */
    private static final long REACH_MILLIS = 1000;

    private long latest;

    void startBefore(Snapshot first, NavigableMap<Long, Snapshot> retained) {
        var earlier = retained.headMap(first.instant(), false);
        var recent = earlier.descendingMap().values().stream()
                .takeWhile(snapshot -> first.timeMillis() - snapshot.timeMillis() < REACH_MILLIS)
                .toList();
        if (recent.isEmpty()) {
            latest = earlier.isEmpty()
                    ? first.timeMillis() - 1
                    : earlier.lastEntry().getValue().timeMillis();
        }
        recent.reversed().forEach(this::next);
    }

    long latest() {
        return latest;
    }

    long next(Snapshot snapshot) {
        latest = Math.max(latest + 1, snapshot.timeMillis());
        return latest;
    }
}
