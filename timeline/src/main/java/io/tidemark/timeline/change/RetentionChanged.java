package io.tidemark.timeline.change;

import io.tidemark.core.Since;
import io.tidemark.timeline.state.TableState;

/** Sets how long instants stay readable. The horizon stays, so none that has expired comes back. */
@Since(6)
public record RetentionChanged(long instantSeconds) implements Change {
    @Override
    public Verdict decide(TableState state) {
        return Verdict.recordIf(
                !state.header()
                        .retention()
                        .withInstantSeconds(instantSeconds)
                        .equals(state.header().retention()),
                state);
    }

    @Override
    public void apply(Draft draft) {
        draft.header = draft.header.withRetention(draft.header.retention().withInstantSeconds(instantSeconds));
        draft.noteAlteration("retention of " + instantSeconds + " s");
    }
}
