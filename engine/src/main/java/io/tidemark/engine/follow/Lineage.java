package io.tidemark.engine.follow;

import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.SourceHead.Logged;
import io.tidemark.timeline.state.SourceSnapshot;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Which snapshots have been on the source's main branch since the last one followed. Writers' clocks choose only which
 * snapshots get an instant, never what an instant holds.
 */
record Lineage(SourceHead head, SourceSnapshot position, long positionSinceMillis) {
    static Turn current(SourceHead head) {
        return new Turn(head.current(), head.log().getLast().sinceMillis(), true);
    }

    /** Oldest first, and ending with the current snapshot. Empty if the table is up to date. */
    List<Turn> pending() {
        return head.after(position)
                .map(line -> line.stream()
                        .map(snapshot -> new Turn(
                                snapshot,
                                snapshot.timeMillis(),
                                snapshot.equals(line.getFirst()) && snapshot.parentId() != position.id()))
                        .toList())
                .orElseGet(this::byLog);
    }

    private List<Turn> byLog() {
        List<Logged> log = head.log();
        int known = lastIndex(log, this::isPosition);
        if (known == log.size() - 1) {
            return List.of();
        }
        int first = known >= 0
                ? known + 1
                : Math.min(log.size() - 1, lastIndex(log, entry -> entry.sinceMillis() < positionSinceMillis) + 1);
        Set<Long> placed = new HashSet<>(Set.of(position.id()));
        log.forEach(entry -> placed.add(entry.snapshotId()));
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
        return turns;
    }

    /** An empty source has no log, and only the time of its last change of any kind. */
    private boolean isPosition(Logged entry) {
        return entry.snapshotId() == position.id()
                && (entry.sinceMillis() <= positionSinceMillis || position.id() == SourceSnapshot.NO_ID);
    }

    /** A branch or a transaction brings several snapshots at once, and a trimmed log no longer names the older ones. */
    private List<SourceSnapshot> withUnplacedAncestors(SourceSnapshot snapshot, Set<Long> placed, boolean logged) {
        List<SourceSnapshot> newestFirst = new ArrayList<>(List.of(snapshot));
        while (placed.add(newestFirst.getLast().parentId())) {
            Optional<SourceSnapshot> parent = head.find(newestFirst.getLast().parentId())
                    .filter(found -> logged || found.timeMillis() > position.timeMillis());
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
