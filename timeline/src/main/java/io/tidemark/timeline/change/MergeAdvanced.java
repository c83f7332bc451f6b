package io.tidemark.timeline.change;

import io.tidemark.format.run.Run;
import io.tidemark.format.run.Shard;
import io.tidemark.timeline.state.Coverage;
import io.tidemark.timeline.state.ErasedEntries;
import io.tidemark.timeline.state.Merge;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** One finished task of a large merge. The last swaps the inputs for the merged run. */
public record MergeAdvanced(long index, long merge, int range, List<Shard> shards) implements Change {
    @Override
    public Verdict decide(TableState state) {
        Checks.require(state.index(index).coverage().merges().containsKey(merge), "The merge has ended");
        return Verdict.recordIf(!in(state.index(index).coverage()).ranges().containsKey(range), state);
    }

    @Override
    public void apply(Draft draft) {
        draft.updateCoverage(index, coverage -> {
            Merge grown = in(coverage).plus(range, shards);
            return grown.ranges().size() <= grown.cuts().size()
                    ? coverage.with(grown)
                    : coverage.minusRuns(grown.inputs())
                            .plus(Run.merged(grown.runsIn(coverage), grown.shards()), draft.timeMillis)
                            .plusErased(ofKnownFiles(grown.erasing(), draft));
        });
    }

    private static Map<Long, ErasedEntries> ofKnownFiles(Map<Long, ErasedEntries> erased, Draft draft) {
        Map<Long, ErasedEntries> known = new TreeMap<>(erased);
        known.keySet().removeIf(id -> draft.files.find(id) == null);
        return known;
    }

    private Merge in(Coverage coverage) {
        return Objects.requireNonNull(coverage.merges().get(merge));
    }
}
