package io.tidemark.timeline.state;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The instants of a followed table's snapshots. Any server can work out which one a snapshot will get before it is recorded, so a
 * read can name it.
 *
 * <p>Instants lie in blocks. The even ones in the first half of a block are <em>names</em>. After a {@linkplain Snapshot#named named}
 * snapshot, the one that is n commits later has a name in the nth block from there, up to a <em>reach</em>. Three rules keep a name
 * from standing for two things:
 *
 * <ol>
 *   <li>No other record takes a name within the reach.
 *   <li>A snapshot that cannot be recorded at its name goes beyond the reach. If other records, or a restart, have merely passed the
 *       name, it still stands for that snapshot.
 *   <li>Any other name that no snapshot has taken is expired.
 * </ol>
 */
public final class SnapshotInstants {
    /** As a distance: the source does not count its commits. */
    public static final int UNCOUNTED = 0;

    /** As a distance: it does, but no read can have named this snapshot. */
    public static final int ANEW = -1;

    /** In blocks. */
    public static final int REACH = 1024;

    private static final long BLOCK = 4096;
    private static final long HALF = BLOCK / 2;
    /** So many other records may come before the follower meets a snapshot that a read has named. */
    private static final long SPARE_INSTANTS = 1024;

    /** Where a snapshot goes. */
    public record Place(long instant, boolean named) {}

    private SnapshotInstants() {}

    /** The first instant from this one on that another record may take. */
    public static long firstFree(NavigableMap<Long, Snapshot> snapshots, long from) {
        return from % BLOCK < HALF && isInReach(snapshots.floorEntry(Long.MAX_VALUE), from)
                ? startOfBlock(from, 0) + HALF
                : from;
    }

    /**
     * @param used the last instant that a record has taken
     * @param distance how many commits the source has made since the last of the snapshots
     */
    public static Place place(
            NavigableMap<Long, Snapshot> snapshots, long used, SourceSnapshot next, int distance, long timeMillis) {
        Map.Entry<Long, Snapshot> last = snapshots.floorEntry(Long.MAX_VALUE);
        long free = used + 1;
        if (last != null && last.getValue().named()) {
            long name = nameAfter(last.getKey(), next, distance, timeMillis).orElse(0);
            if (name > used) {
                return new Place(name, true);
            }
            free = Math.max(free, endOfReach(last.getKey()));
        }
        long name = startOfBlock(free, 1) + offsetOf(next, free);
        return distance != UNCOUNTED && staysBehind(name, timeMillis) ? new Place(name, true) : new Place(free, false);
    }

    /** The instant of a snapshot that follows a named one, unless other records pass it first. */
    public static OptionalLong nameAfter(long named, SourceSnapshot next, int distance, long timeMillis) {
        long name = startOfBlock(named, distance) + offsetOf(next, named);
        return distance > 0 && distance <= REACH && staysBehind(name, timeMillis)
                ? OptionalLong.of(name)
                : OptionalLong.empty();
    }

    /** The name that reads may have given a snapshot which is recorded in another place, or 0. */
    public static long formerName(
            NavigableMap<Long, Snapshot> snapshots, SourceSnapshot next, int distance, long instant) {
        Map.Entry<Long, Snapshot> last = snapshots.floorEntry(Long.MAX_VALUE);
        if (last == null) {
            return 0;
        }
        long name = nameAfter(last.getKey(), next, distance, Long.MAX_VALUE).orElse(0);
        if (last.getValue().named() && name != instant) {
            return name;
        }
        // Reads that began before the one before was recorded have counted on from its former name.
        long before = last.getValue().formerName();
        name = nameAfter(before, next, distance, Long.MAX_VALUE).orElse(Long.MAX_VALUE);
        return before > 0 && isInReach(snapshots.floorEntry(before), name) ? name : 0;
    }

    /** The instant of the state at which to read one that a reply has named. */
    public static long resolve(TableState state, long instant) {
        if (hasFormOfAName(instant)
                && state.following() != null
                && !state.snapshots().containsKey(instant)) {
            for (Snapshot later : state.snapshots().tailMap(instant, false).values()) {
                if (later.formerName() == 0 || later.formerName() >= instant) {
                    return later.formerName() == instant ? later.instant() : instant;
                }
            }
        }
        return instant;
    }

    /** Whether a read may have given this instant to a snapshot that the follower has yet to record. */
    public static boolean mayAwaitItsSnapshot(TableState state, long instant) {
        if (instant > state.instant()) {
            return isKeptAfter(state, instant);
        }
        if (!isUnusedName(state, instant)) {
            return false;
        }
        Snapshot last = state.snapshots().lastEntry().getValue();
        return last.instant() < instant || (last.formerName() > 0 && last.formerName() < instant);
    }

    private static boolean hasFormOfAName(long instant) {
        return instant % BLOCK < HALF && instant % 2 == 0;
    }

    /** Whether a read may name the snapshots that follow this state's. */
    public static boolean mayNameNext(TableState state) {
        Map.Entry<Long, Snapshot> last = state.snapshots().floorEntry(Long.MAX_VALUE);
        return last != null
                && last.getValue().named()
                && state.instant() + SPARE_INSTANTS < startOfBlock(last.getKey(), 1);
    }

    /** The instant at which to read one of the state's snapshots: its last, unless the log may yet give that to another. */
    public static long toRead(TableState state, long snapshot) {
        Map.Entry<Long, Snapshot> next = state.snapshots().higherEntry(snapshot);
        if (next == null) {
            return state.instant();
        }
        return next.getValue().unrecorded() ? Math.max(snapshot, state.horizon()) : next.getKey() - 1;
    }

    /** Whether an instant is kept for the snapshots that follow this state's. */
    public static boolean isKeptAfter(TableState state, long instant) {
        return isInReach(state.snapshots().floorEntry(Long.MAX_VALUE), instant);
    }

    /** Whether a read may have given this instant to a snapshot that was not recorded there. */
    static boolean isUnusedName(TableState state, long instant) {
        return hasFormOfAName(instant)
                && isInReach(state.snapshots().floorEntry(instant), instant)
                && !state.snapshots().containsKey(instant);
    }

    private static boolean isInReach(Map.@Nullable Entry<Long, Snapshot> snapshot, long instant) {
        return snapshot != null && snapshot.getValue().named() && instant < endOfReach(snapshot.getKey());
    }

    /** A start after an outage skips to the clock's microsecond, and must pass all instants that were given out. */
    private static boolean staysBehind(long name, long timeMillis) {
        return endOfReach(name) / 1000 < timeMillis;
    }

    private static long endOfReach(long name) {
        return startOfBlock(name, REACH + 1);
    }

    private static long startOfBlock(long instant, long blocksLater) {
        return (instant / BLOCK + blocksLater) * BLOCK;
    }

    /** A source that is put back to a backup counts again from there, so the count alone does not tell a snapshot. */
    private static long offsetOf(SourceSnapshot snapshot, long after) {
        CRC32C sum = new CRC32C();
        sum.update((after + " " + snapshot.id() + " " + snapshot.listing()).getBytes(StandardCharsets.UTF_8));
        return sum.getValue() % (HALF / 2) * 2;
    }
}
