package io.tidemark.timeline.change;

import io.tidemark.timeline.state.TableState;
import org.pcollections.TreePMap;

/**
 * Expires everything at once. Only fences may follow.
 *
 * @param keepFiles the table's objects stay on the store, as Iceberg's drop without a purge promises
 */
public record TableDropped(boolean keepFiles) implements Change {
    @Override
    public Verdict decide(TableState state) {
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        draft.header = draft.header.asDropped(keepFiles, draft.caller);
        draft.horizon = draft.instant;
        draft.indexes = TreePMap.empty();
        draft.pins = TreePMap.empty();
    }
}
