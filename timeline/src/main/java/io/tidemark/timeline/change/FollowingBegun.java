package io.tidemark.timeline.change;

import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.TableState;

/** Makes a new table the mirror of an Iceberg or Delta table. */
public record FollowingBegun(SourceName source, String uuid) implements Change {
    @Override
    public Verdict decide(TableState state) {
        return Verdict.recordIf(state.following() == null, state);
    }

    @Override
    public void apply(Draft draft) {
        draft.following = new Following(source, uuid);
    }
}
