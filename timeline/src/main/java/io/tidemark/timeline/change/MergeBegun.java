package io.tidemark.timeline.change;

import io.tidemark.format.run.Cut;
import io.tidemark.format.run.Run;
import io.tidemark.timeline.state.Coverage;
import io.tidemark.timeline.state.Merge;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.pcollections.TreePMap;

/** Fixes the inputs and key ranges of a large merge, so that a later sequencer continues with the same ones. */
public record MergeBegun(long index, List<Long> inputs, List<Cut> cuts) implements Change {
    @Override
    public Verdict decide(TableState state) {
        Coverage coverage = state.index(index).coverage();
        Checks.require(
                coverage.runs().keySet().containsAll(inputs)
                        && coverage.mergesOf(inputs).isEmpty(),
                "An input of the merge is gone, or in another merge");
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        draft.updateCoverage(index, coverage -> {
            long[] dropped = inputs.stream()
                    .flatMapToLong(input ->
                            Arrays.stream(Objects.requireNonNull(coverage.runs().get(input))
                                    .run()
                                    .fileIds()))
                    .filter(file -> file != Run.DROPPED && !draft.before.retains(file))
                    .sorted()
                    .toArray();
            return coverage.with(new Merge(draft.instant, inputs, dropped, cuts, TreePMap.empty()));
        });
    }
}
