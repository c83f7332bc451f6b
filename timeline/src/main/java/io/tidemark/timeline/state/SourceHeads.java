package io.tidemark.timeline.state;

import java.util.Map;
import java.util.NavigableMap;

/**
 * Which of a table's snapshots may pass for the latest. One commit of a source can bring several, such as the delete and the append of an
 * overwrite, and the log may get them one by one. Only the last is a <em>head</em>, which the source's own readers have seen.
 */
public final class SourceHeads {
    /** From which the log marks the others. */
    public static final int LEVEL = 7;

    private SourceHeads() {}

    /**
     * Below level 7 no record says which snapshots are heads, so all after a known one may be interim. The result is never stored.
     *
     * @param reached an instant at which a run of the follower had ended
     */
    public static TableState knownThrough(TableState state, long reached) {
        if (state.header().level() >= LEVEL || state.snapshots().higherKey(reached) == null) {
            return state;
        }
        return state.withChanged(state.snapshots().tailMap(reached, false).values().stream()
                .map(Snapshot::asInterim)
                .toList());
    }

    /** Whether the log ends between two heads. */
    public static boolean isOnTheWay(NavigableMap<Long, Snapshot> snapshots) {
        return !snapshots.isEmpty() && snapshots.lastEntry().getValue().interim();
    }

    /** The instant of a read that names none. It has expired if the last head has. */
    public static long latest(TableState state) {
        return lastInstantThrough(state, state.instant());
    }

    /** The last instant, up to this one, that does not hold an interim snapshot. */
    public static long lastInstantThrough(TableState state, long instant) {
        long found = instant;
        while (state.snapshots().floorEntry(found) instanceof Map.Entry<Long, Snapshot> last
                && last.getValue().interim()) {
            found = last.getKey() - 1;
        }
        return found;
    }
}
