package io.tidemark.timeline.change;

import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;

/**
 * Expires some snapshots of a followed table, and keeps those before them.
 *
 * @param expiredFiles those that only lost snapshots have
 */
public record SnapshotsLost(List<Long> instants, List<Long> expiredFiles) implements Change {
    @Override
    public Verdict decide(TableState state) {
        Checks.require(
                state.following() != null
                        && !instants.contains(state.snapshots().lastKey()),
                "Only a followed table's earlier snapshots can be lost");
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        Following following = Objects.requireNonNull(draft.following);
        TreeSet<Long> lost = new TreeSet<>(instants);
        lost.addAll(Objects.requireNonNullElse(following.lost(), List.of()));
        draft.following = following.withLost(List.copyOf(lost.tailSet(draft.snapshots.firstKey())));
        new Cleaned(draft.horizon, draft.ledger.voidBefore(), expiredFiles, List.of()).apply(draft);
    }
}
