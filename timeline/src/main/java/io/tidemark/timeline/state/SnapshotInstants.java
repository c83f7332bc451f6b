package io.tidemark.timeline.state;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The instants of a followed table's snapshots. Any server can work out which one a snapshot will get before it is recorded, so a
 * read can name it.
 *
 * <p>Instants lie in blocks. The even ones in the first half of a block are <em>names</em>. After a {@linkplain Snapshot#named named}
 * snapshot, the one that is n commits later has a name in the nth block from there, up to a <em>reach</em>. Four rules keep a name
 * from standing for two things:
 *
 * <ol>
 *   <li>No other record takes a name within the reach.
 *   <li>A snapshot that cannot be recorded at its name goes beyond the reach. If other records, or a restart, have merely passed the
 *       name, it still stands for that snapshot. If the follower has {@linkplain Naming#passed passed steps}, it stands for its rows.
 *   <li>Any other name that no snapshot has taken is expired.
 *   <li>Two snapshots of a source that was put back to a backup may come to the same name. It belongs to the one that has the stored claim.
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

    /** Each pass of steps adds one, and a follower that is always outrun would keep a reach of them. */
    private static final int MOST_FORMER_NAMES = 64;

    /**
     * A snapshot as it follows the one before.
     *
     * @param distance how many commits the source has made since
     * @param naming null in records up to format 14
     */
    public record Next(
            SourceSnapshot snapshot, int distance, @Nullable Naming naming) {
        /** The commits by which reads have counted to it. */
        int counted() {
            return isRenumbered() ? Objects.requireNonNull(naming).passed() : distance;
        }

        public boolean isRenumbered() {
            return naming != null && naming.passed() > 0;
        }

        /** Whether it is to be recorded at the very instant that reads would give it. */
        public boolean takesItsName() {
            return !isRenumbered() && !(naming != null && naming.unclaimed());
        }
    }

    /** Where a snapshot goes. */
    public record Place(long instant, boolean named) {}

    private SnapshotInstants() {}

    /** The first instant from this one on that another record may take. */
    public static long firstFree(NavigableMap<Long, Snapshot> snapshots, long from) {
        return from % BLOCK < HALF && isInReach(snapshots.floorEntry(Long.MAX_VALUE), from)
                ? startOfBlock(from, 0) + HALF
                : from;
    }

    /** @param used the last instant that a record has taken */
    public static Place place(NavigableMap<Long, Snapshot> snapshots, long used, Next next, long timeMillis) {
        Map.Entry<Long, Snapshot> last = snapshots.floorEntry(Long.MAX_VALUE);
        long free = used + 1;
        if (last != null && last.getValue().named()) {
            long name = nameAfter(last.getKey(), next, timeMillis).orElse(0);
            if (name > used && next.takesItsName()) {
                return new Place(name, true);
            }
            free = Math.max(free, endOfReach(last.getKey()));
        }
        long name = startOfBlock(free, 1) + offsetOf(next, free);
        return next.distance != UNCOUNTED && staysBehind(name, timeMillis)
                ? new Place(name, true)
                : new Place(free, false);
    }

    /** The name of a snapshot that follows a named one. */
    public static OptionalLong nameAfter(long named, Next next, long timeMillis) {
        int distance = next.counted();
        long name = startOfBlock(named, distance) + offsetOf(next, named);
        return distance > 0 && distance <= REACH && staysBehind(name, timeMillis)
                ? OptionalLong.of(name)
                : OptionalLong.empty();
    }

    /** The names that reads may have given a snapshot which is recorded in another place, the latest first. */
    public static List<Long> formerNames(NavigableMap<Long, Snapshot> snapshots, Next next, long instant) {
        // Reads that began before the last one was recorded have counted on from one of its former names.
        return namesOfTheLast(snapshots).stream()
                .flatMap(before -> nameAfter(before, next, Long.MAX_VALUE).stream()
                        .filter(name -> name != instant && isInReach(snapshots.floorEntry(before), name))
                        .boxed())
                .limit(MOST_FORMER_NAMES)
                .toList();
    }

    /** See {@link Snapshot#renumberedAt}, for the next one. It has the ids of all files before it. */
    public static long renumberedAt(NavigableMap<Long, Snapshot> snapshots, Next next, long instant) {
        if (formerNames(snapshots, next, instant).isEmpty()) {
            return 0;
        }
        return next.isRenumbered() ? instant : snapshots.lastEntry().getValue().renumberedAt();
    }

    /** All from which reads may have counted on, the latest first. */
    public static List<Long> namesOfTheLast(NavigableMap<Long, Snapshot> snapshots) {
        return Stream.ofNullable(snapshots.floorEntry(Long.MAX_VALUE))
                .map(Map.Entry::getValue)
                .flatMap(last ->
                        Stream.concat(Stream.of(last.instant()).filter(_ -> last.named()), last.formerNames().stream()))
                .toList();
    }

    /** The instant of the state at which to read one that a reply has named, with the same file ids. */
    public static long resolve(TableState state, long instant) {
        Snapshot bearer = bearerOf(state, instant);
        return bearer == null || instant < bearer.renumberedAt() ? instant : bearer.instant();
    }

    /** Likewise, for work that has no file ids from an earlier state. */
    public static long resolveRows(TableState state, long instant) {
        return bearerOf(state, instant) instanceof Snapshot bearer ? bearer.instant() : instant;
    }

    public static boolean isRenumbered(TableState state, long instant) {
        return resolve(state, instant) != resolveRows(state, instant);
    }

    /** Whether no read can use this name any more, so that its claim may go. */
    public static boolean isSpent(TableState state, long name) {
        return resolveRows(state, name) < state.horizon() && !mayAwaitItsSnapshot(state, name);
    }

    /** The snapshot that has this former name. */
    public static @Nullable Snapshot bearerOf(TableState state, long instant) {
        if (hasFormOfAName(instant)
                && state.following() != null
                && !state.snapshots().containsKey(instant)) {
            for (Snapshot later : state.snapshots().tailMap(instant, false).values()) {
                if (later.formerNames().contains(instant)) {
                    return later;
                }
                if (!leadsUpTo(later, instant, state)) {
                    break;
                }
            }
        }
        return null;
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
        return last.instant() < instant || leadsUpTo(last, instant, state);
    }

    /** Whether a read may have counted on from one of a later snapshot's former names to this one. */
    private static boolean leadsUpTo(Snapshot later, long name, TableState state) {
        long from = Objects.requireNonNullElse(state.snapshots().floorKey(name), 0L);
        return later.formerNames().stream().anyMatch(former -> from < former && former < name);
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

    /** A source that is put back to a backup counts again from there, so the count alone does not tell a snapshot. The sequencer keeps apart two whose checksums meet. */
    private static long offsetOf(Next next, long after) {
        long checksum = next.naming == null ? chainedChecksum(next.snapshot, after) : next.naming.checksum();
        return Math.floorMod(checksum, HALF / 2) * 2;
    }

    /** Logs up to format 14 are replayed with it. */
    private static long chainedChecksum(SourceSnapshot snapshot, long after) {
        CRC32C sum = new CRC32C();
        sum.update((after + " " + snapshot.id() + " " + snapshot.listing()).getBytes(StandardCharsets.UTF_8));
        return sum.getValue();
    }
}
