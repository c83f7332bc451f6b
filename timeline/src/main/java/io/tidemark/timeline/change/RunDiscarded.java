package io.tidemark.timeline.change;

import io.tidemark.timeline.state.Coverage;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Gives up a small damaged run. Its files are debt again, so lookups read them directly until they are indexed anew. */
public record RunDiscarded(long index, long run) implements Change {
    @Override
    public Verdict decide(TableState state) {
        return Verdict.recordIf(state.index(index).coverage().runs().containsKey(run), state);
    }

    @Override
    public void apply(Draft draft) {
        draft.updateCoverage(index, coverage -> without(coverage, run, draft.before));
    }

    public static Coverage without(Coverage coverage, long run, TableState state) {
        long[] covered = Objects.requireNonNull(coverage.runs().get(run)).run().fileIds();
        return coverage.minusRuns(List.of(run))
                .plusDebt(Arrays.stream(covered).filter(state::retains).boxed().toList());
    }
}
