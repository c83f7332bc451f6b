package io.tidemark.timeline.change;

import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.TableState;

/** Ends a build for good, by abort or because a file cannot be read. Changes nothing unless the index is building. */
public record IndexFailed(long index, String reason) implements Change {
    @Override
    public Verdict decide(TableState state) {
        return Verdict.recordIf(state.index(index).building(), state);
    }

    @Override
    public void apply(Draft draft) {
        draft.updateIndex(index, building -> building.failedAt(draft.instant, reason));
        draft.note(Event.Kind.FAIL, draft.before.index(index).name());
    }
}
