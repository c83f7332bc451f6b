package io.tidemark.engine.follow;

import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.SourceHead.Logged;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Which snapshots have been on the source's main branch since the last one followed. Writers' clocks choose only which
 * snapshots get an instant, never what an instant holds.
 */
record Lineage(SourceHead head, SourceSnapshot position, long positionSinceMillis, Collection<Snapshot> followed) {
    /** Iceberg refuses the commit of a writer whose clock is further behind. */
    private static final long MOST_SKEW_MILLIS = 60_000;

    /** For a table that has a position. */
    Lineage(SourceHead head, TableState state) {
        this(
                head,
                Objects.requireNonNull(Objects.requireNonNull(state.following()).position()),
                state.snapshots().lastEntry().getValue().timeMillis(),
                state.snapshots().values());
    }

    static Turn current(SourceHead head) {
        return new Turn(head.current(), head.log().getLast().sinceMillis(), true).counted(head, null);
    }

    /** For a table that begins at an earlier snapshot. One that was staged or made on a branch had its turn long after its stamp. */
    static Turn first(SourceHead head, SourceSnapshot begun) {
        List<Logged> log = head.log();
        int logged = lastIndex(log, entry -> entry.snapshotId() == begun.id());
        long sinceMillis = logged >= 0
                ? log.get(logged).sinceMillis()
                : Math.max(begun.timeMillis(), log.getFirst().sinceMillis());
        return new Turn(begun, head.after(begun).isPresent() ? begun.timeMillis() : sinceMillis, true)
                .counted(head, null);
    }

    /** Oldest first, and ending with the current snapshot. Empty if the table is up to date. */
    List<Turn> pending() {
        List<Turn> turns = new ArrayList<>();
        SourceSnapshot before = position;
        for (Turn turn : head.after(position).map(this::inLine).orElseGet(this::byLog)) {
            turns.add(turn.counted(head, before));
            before = turn.snapshot();
        }
        return turns;
    }

    private List<Turn> inLine(List<SourceSnapshot> line) {
        List<Turn> turns = new ArrayList<>();
        SourceSnapshot previous = position;
        for (SourceSnapshot snapshot : line) {
            turns.add(new Turn(snapshot, snapshot.timeMillis(), snapshot.parentId() != previous.id()));
            previous = snapshot;
        }
        return turns;
    }

    private List<Turn> byLog() {
        List<Logged> log = head.log();
        int known = lastIndex(log, this::isPosition);
        if (known == log.size() - 1) {
            return List.of();
        }
        int first = known >= 0 ? known + 1 : firstAfterPosition(log);
        Set<Long> placed = new HashSet<>(Set.of(position.id()));
        log.subList(first, log.size()).forEach(entry -> placed.add(entry.snapshotId()));
        // Most commits just follow the one before, and a day has half a million.
        if (!log.subList(first, log.size()).stream()
                .flatMap(entry -> head.find(entry.snapshotId()).stream())
                .allMatch(snapshot -> placed.contains(snapshot.parentId()))) {
            log.forEach(entry -> placed.add(entry.snapshotId()));
            followed.forEach(earlier -> placed.add(earlier.id()));
        }
        List<Turn> turns = new ArrayList<>();
        Turn previous = new Turn(position, positionSinceMillis, false);
        boolean logged = known >= 0;
        for (Logged entry : log.subList(first, log.size())) {
            SourceSnapshot snapshot = entry.snapshotId() == head.current().id()
                    ? head.current()
                    : head.find(entry.snapshotId()).orElse(null);
            if (snapshot != null) {
                List<SourceSnapshot> arrived = withUnplacedAncestors(snapshot, placed, logged);
                boolean gap = !isNextCommit(previous.snapshot(), snapshot)
                        && (!logged || hasLostItsParent(arrived.getFirst(), previous));
                for (SourceSnapshot each : arrived) {
                    turns.add(new Turn(each, entry.sinceMillis(), gap));
                }
                previous = turns.getLast();
            }
            logged = snapshot != null;
        }
        // PyIceberg logs each snapshot of a transaction, so the log does not tell where a commit ends.
        return IntStream.range(0, turns.size())
                .mapToObj(i -> turns.get(i).withInterim(i < turns.size() - 1))
                .toList();
    }

    /** For a log that no longer has the position. The clock of its writer may have been ahead, so times alone would skip entries. */
    private int firstAfterPosition(List<Logged> log) {
        int byTime = Math.min(log.size() - 1, lastIndex(log, entry -> entry.sinceMillis() < positionSinceMillis) + 1);
        Set<Long> later = laterAncestors();
        return IntStream.range(0, byTime)
                .filter(index -> later.contains(log.get(index).snapshotId()))
                .findFirst()
                .orElse(byTime);
    }

    /** The ids of the current snapshot and its ancestors, back to those that were made before the position. */
    private Set<Long> laterAncestors() {
        Set<Long> met = followed.stream().map(Snapshot::id).collect(Collectors.toCollection(HashSet::new));
        met.add(position.parentId());
        List<SourceSnapshot> line = new ArrayList<>();
        for (SourceSnapshot next = head.current();
                next != null && met.add(next.id());
                next = head.find(next.parentId()).orElse(null)) {
            line.add(next);
        }
        boolean descends = !line.isEmpty()
                && position.id() != SourceSnapshot.NO_ID
                && line.getLast().parentId() == position.id();
        return line.stream()
                .takeWhile(snapshot -> descends || isLater(snapshot, MOST_SKEW_MILLIS))
                .map(SourceSnapshot::id)
                .collect(Collectors.toSet());
    }

    private boolean isLater(SourceSnapshot snapshot, long skewMillis) {
        long sequence = head.sequenceOf(snapshot);
        return sequence > 0 && position.id() != SourceSnapshot.NO_ID
                ? sequence > head.sequenceOf(position)
                : snapshot.timeMillis() + skewMillis > position.timeMillis();
    }

    /** An empty source has no log, and only the time of its last change of any kind. */
    private boolean isPosition(Logged entry) {
        return entry.snapshotId() == position.id()
                && (entry.sinceMillis() <= positionSinceMillis || position.id() == SourceSnapshot.NO_ID);
    }

    /**
     * A branch or a transaction brings several snapshots at once, and a trimmed log no longer names the older ones. Those from before
     * the position are left out, or a read would meet them after a rollback.
     */
    private List<SourceSnapshot> withUnplacedAncestors(SourceSnapshot snapshot, Set<Long> placed, boolean logged) {
        List<SourceSnapshot> newestFirst = new ArrayList<>(List.of(snapshot));
        while (placed.add(newestFirst.getLast().parentId())) {
            Optional<SourceSnapshot> parent = head.find(newestFirst.getLast().parentId())
                    .filter(found -> isLater(found, logged ? MOST_SKEW_MILLIS : 0));
            if (parent.isEmpty()) {
                break;
            }
            newestFirst.add(parent.get());
        }
        return newestFirst.reversed();
    }

    private boolean isNextCommit(SourceSnapshot earlier, SourceSnapshot later) {
        long sequence = head.sequenceOf(later);
        return sequence == 0 ? later.parentId() == earlier.id() : sequence == head.sequenceOf(earlier) + 1;
    }

    /** Some libraries take an expired snapshot out of the middle of the log, and out of its child too. */
    private boolean hasLostItsParent(SourceSnapshot snapshot, Turn previous) {
        return snapshot.timeMillis() > previous.sinceMillis()
                && head.find(snapshot.parentId()).isEmpty()
                && (snapshot.parentId() != SourceSnapshot.NO_ID || head.sequenceOf(snapshot) > 0);
    }

    private static int lastIndex(List<Logged> log, Predicate<Logged> wanted) {
        int index = log.size() - 1;
        while (index >= 0 && !wanted.test(log.get(index))) {
            index--;
        }
        return index;
    }
}
