package io.tidemark.timeline.change;

import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;

/** Gives up a large merge that has failed. Its inputs stay. */
public record MergeAbandoned(long index, long merge) implements Change {
    @Override
    public Verdict decide(TableState state) {
        return Verdict.recordIf(
                state.indexes().get(index) instanceof Index found
                        && found.coverage().merges().containsKey(merge),
                state);
    }

    @Override
    public void apply(Draft draft) {
        draft.updateCoverage(index, coverage -> coverage.minusMerge(merge));
    }
}
