package io.tidemark.timeline.change;

import io.tidemark.timeline.state.TableState;
import java.util.Objects;

/** Sets {@link Following#doubtedThrough}. */
public record SnapshotsDoubted(long through) implements Change {
    @Override
    public Verdict decide(TableState state) {
        return Verdict.recordIf(Objects.requireNonNull(state.following()).doubtedThrough() != through, state);
    }

    @Override
    public void apply(Draft draft) {
        draft.following = Objects.requireNonNull(draft.following).withDoubtedThrough(through);
    }
}
