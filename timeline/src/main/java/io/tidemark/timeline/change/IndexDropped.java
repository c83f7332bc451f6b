package io.tidemark.timeline.change;

import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.TableState;

/** Removes an index in any state, and frees its name. */
public record IndexDropped(long index) implements Change {
    @Override
    public Verdict decide(TableState state) {
        return Verdict.recordIf(state.indexes().containsKey(index), state);
    }

    @Override
    public void apply(Draft draft) {
        draft.indexes = draft.indexes.minus(index);
        draft.note(Event.Kind.DROP_INDEX, draft.before.index(index).name());
    }
}
