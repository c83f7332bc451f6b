package io.tidemark.timeline.change;

import io.tidemark.core.ErrorCode;
import io.tidemark.timeline.state.TableState;

/** Changes a build's rate limit; 0 removes it. */
public record IndexLimited(long index, long maxRowsPerSecond) implements Change {
    static void checkRate(long rate) {
        if (rate < 0) {
            throw ErrorCode.INVALID.error("Invalid rate limit " + rate + ": it cannot be negative");
        }
    }

    @Override
    public Verdict decide(TableState state) {
        checkRate(maxRowsPerSecond);
        return Verdict.recordIf(state.index(index).building(), state);
    }

    @Override
    public void apply(Draft draft) {
        draft.updateIndex(index, building -> building.limitedTo(maxRowsPerSecond));
        draft.noteAlteration("rate limit of index " + draft.before.index(index).name());
    }
}
