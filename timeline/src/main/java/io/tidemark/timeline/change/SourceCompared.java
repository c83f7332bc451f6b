package io.tidemark.timeline.change;

import io.tidemark.timeline.state.TableState;
import java.util.Objects;

/** Sets {@link Following#comparedAt}. */
public record SourceCompared(long instant) implements Change {
    @Override
    public Verdict decide(TableState state) {
        return Verdict.recordIf(Objects.requireNonNull(state.following()).comparedAt() != instant, state);
    }

    @Override
    public void apply(Draft draft) {
        draft.following = Objects.requireNonNull(draft.following).withComparedAt(instant);
    }
}
