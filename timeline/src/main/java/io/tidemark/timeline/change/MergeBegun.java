package io.tidemark.timeline.change;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.format.run.Cut;
import io.tidemark.format.run.Run;
import io.tidemark.timeline.state.Coverage;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.ErasedEntries;
import io.tidemark.timeline.state.Merge;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** Fixes the inputs and key ranges of a large merge, so that a later sequencer continues with the same ones. */
public record MergeBegun(
        long index,
        List<Long> inputs,
        List<Cut> cuts,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<Long, ErasedEntries> erased)
        implements Change {
    @Override
    public Verdict decide(TableState state) {
        Coverage coverage = state.index(index).coverage();
        Checks.require(
                coverage.runs().keySet().containsAll(inputs)
                        && coverage.mergesOf(inputs).isEmpty(),
                "An input of the merge is gone, or in another merge");
        if (erased != null) {
            erased.forEach((id, entries) -> Checks.require(
                    entries.through() <= state.horizon()
                            && (!(state.file(id) instanceof DataFile file) || entries.rows() <= file.deadRows()),
                    "A row whose entry the merge would erase can still be read"));
        }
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
            return coverage.with(new Merge(draft.instant, inputs, dropped, cuts, TreePMap.empty(), erased));
        });
    }
}
