package io.tidemark.engine.follow;

import io.tidemark.timeline.change.SnapshotsFollowed;
import io.tidemark.timeline.state.Naming;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Which snapshot each {@linkplain SnapshotInstants name} has been given to, by a read or by the follower. A source that is put back to a
 * backup counts again, so two of its snapshots may come to the same name. The first keeps it. This lives in the sequencer's memory,
 * and decides only at level 6, for the reads of nodes that store no {@linkplain NameClaims claims}.
 */
final class GivenNames {
    /** A read that asks for an older one waits for the follower. */
    private static final int RECORDED_ONES_KEPT = 128;

    private final NavigableMap<Long, String> owners = new TreeMap<>();

    /** A name has only ten bits of this checksum. */
    static String identityOf(SnapshotInstants.Next next) {
        return next.snapshot().id() + " " + (next.naming() instanceof Naming naming ? naming.checksum() : 0);
    }

    /**
     * Returns whether a read may use all these names.
     *
     * @param wanted by name, the {@linkplain #identityOf identity} of each snapshot
     */
    synchronized boolean giveToARead(TableState state, Map<Long, String> wanted) {
        forgetOldOnes(state);
        return wanted.keySet().stream()
                        .allMatch(name -> owners.containsKey(name) || SnapshotInstants.mayAwaitItsSnapshot(state, name))
                && give(wanted);
    }

    synchronized boolean hasAll(Set<Long> names) {
        return owners.keySet().containsAll(names);
    }

    /** The same change, in which a snapshot whose name is another's passes all that reads may have named. */
    synchronized SnapshotsFollowed giveTo(SnapshotsFollowed change, TableState state) {
        forgetOldOnes(state);
        List<Long> before = SnapshotInstants.namesOfTheLast(state.snapshots());
        List<SnapshotsFollowed.Step> steps = new ArrayList<>();
        for (SnapshotsFollowed.Step step : change.steps()) {
            Map<Long, String> wanted = new TreeMap<>();
            before.forEach(after -> SnapshotInstants.nameAfter(after, step.next(), Long.MAX_VALUE)
                    .ifPresent(name -> wanted.put(name, identityOf(step.next()))));
            boolean given = give(wanted);
            steps.add(given ? step : step.unnamed());
            before = given ? List.copyOf(wanted.keySet()) : List.of();
        }
        return new SnapshotsFollowed(steps, change.vectors(), change.unappliedKey(), change.deletes());
    }

    private void forgetOldOnes(TableState state) {
        while (owners.size() > RECORDED_ONES_KEPT && !SnapshotInstants.mayAwaitItsSnapshot(state, owners.firstKey())) {
            owners.pollFirstEntry();
        }
    }

    private boolean give(Map<Long, String> wanted) {
        boolean free = wanted.entrySet().stream()
                .allMatch(name ->
                        owners.getOrDefault(name.getKey(), name.getValue()).equals(name.getValue()));
        if (free) {
            owners.putAll(wanted);
        }
        return free;
    }
}
