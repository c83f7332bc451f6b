package io.tidemark.timeline.change;

import io.tidemark.timeline.state.TableState;

/** How many rows a record-key index has found to repeat the key of another. */
public record DuplicatesCounted(long index, long count) implements Change {
    @Override
    public Verdict decide(TableState state) {
        return Verdict.recordIf(state.indexes().containsKey(index), state);
    }

    @Override
    public void apply(Draft draft) {
        draft.updateIndex(index, counted -> counted.withDuplicateKeys(count));
    }
}
