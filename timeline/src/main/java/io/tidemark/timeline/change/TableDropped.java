package io.tidemark.timeline.change;

import io.tidemark.timeline.state.TableState;
import org.pcollections.TreePMap;

/** Expires everything at once. Only fences may follow. */
public record TableDropped() implements Change {
    @Override
    public Verdict decide(TableState state) {
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        draft.header = draft.header.asDropped();
        draft.horizon = draft.instant;
        draft.indexes = TreePMap.empty();
        draft.pins = TreePMap.empty();
    }
}
