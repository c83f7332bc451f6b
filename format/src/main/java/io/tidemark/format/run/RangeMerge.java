package io.tidemark.format.run;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One task of a merge: the entries from one cut up to another, or to the end. It names only the shards that can hold
 * some. Cuts are in the merged run's ordinals.
 */
public record RangeMerge(Cut from, @Nullable Cut to, List<Input> inputs) {
    /** The shards of one input run. */
    public record Input(Renumbering renumbering, List<ShardAddress> shards) {}

    /** Writes one shard of a run of so many rows again, with the same ordinals. */
    public static RangeMerge ofShard(Shard shard, long runRows) {
        return new RangeMerge(
                Cut.START, null, List.of(new Input(Renumbering.unchanged(runRows), List.of(shard.address()))));
    }

    boolean isOnlyRange() {
        return to == null && from.equals(Cut.START);
    }
}
