package io.tidemark.timeline.change;

import io.tidemark.format.run.Run;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;

/** Pays debt. A file that is no longer debt is masked in the run, so no file is ever covered twice. */
public record FilesCovered(long pin, long index, Run run) implements Change {
    @Override
    public Verdict decide(TableState state) {
        Checks.pin(state, pin);
        return Verdict.recordIf(
                Arrays.stream(run.fileIds())
                        .anyMatch(state.index(index).coverage().debt()::contains),
                state);
    }

    @Override
    public void apply(Draft draft) {
        draft.updateCoverage(
                index,
                coverage -> coverage.plus(run.retaining(coverage.debt()::contains), draft.timeMillis)
                        .minusDebt(Arrays.stream(run.fileIds()).boxed().toList()));
    }
}
