package io.tidemark.timeline.change;

import io.tidemark.format.run.Run;
import io.tidemark.timeline.state.TableState;
import java.util.List;

/** Swaps runs for one that covers all their retained files. */
public record RunsMerged(long pin, long index, List<Long> inputs, Run run) implements Change {
    @Override
    public Verdict decide(TableState state) {
        Checks.pin(state, pin);
        Checks.require(
                state.index(index).coverage().runs().keySet().containsAll(inputs),
                "An input of the merge is no longer in the index");
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        draft.updateCoverage(index, coverage -> coverage.minusRuns(inputs).plus(run, draft.timeMillis));
    }
}
