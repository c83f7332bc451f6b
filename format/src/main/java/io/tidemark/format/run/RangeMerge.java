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

    boolean isOnlyRange() {
        return to == null && from.equals(Cut.START);
    }
}
