package io.tidemark.timeline.change;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.Since;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.Shard;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.Coverage;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.ErasedEntries;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the shards of a run that had entries of erased rows. The run keeps its ordinals, and gets a new id.
 *
 * @param replaced by the shard's place in the run
 * @param erased by file id, what the run now lacks
 * @param vectors by file id, those from which {@code erased} was worked out
 * @param screenedAt as in {@link StoredRun}
 */
@Since(RunSifted.LEVEL)
public record RunSifted(
        long pin,
        long index,
        long run,
        Map<Integer, List<Shard>> replaced,
        Map<Long, ErasedEntries> erased,
        Map<Long, Slice> vectors,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long screenedAt)
        implements Change {
    public static final int LEVEL = 6;

    @Override
    public Verdict decide(TableState state) {
        Checks.pin(state, pin);
        Coverage coverage = state.index(index).coverage();
        Checks.require(
                coverage.runs().get(run) instanceof StoredRun stored
                        && stored.damaged().isEmpty()
                        && coverage.mergesOf(List.of(run)).isEmpty(),
                "The run is gone, damaged or in a merge");
        // A repair may have made a vector anew, or given it up.
        erased.forEach((id, entries) -> Checks.require(
                entries.through() <= state.horizon()
                        && state.file(id) instanceof DataFile file
                        && file.vector() instanceof VectorRef vector
                        && vector.slice().equals(vectors.get(id)),
                "A row whose entry has been left out may still be read"));
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        draft.updateCoverage(index, coverage -> {
            StoredRun old = Objects.requireNonNull(coverage.runs().get(run));
            List<Shard> shards = new ArrayList<>();
            for (int place = 0; place < old.run().shards().size(); place++) {
                shards.addAll(
                        replaced.getOrDefault(place, List.of(old.run().shards().get(place))));
            }
            Run sifted = new Run(old.run().fileIds(), old.run().fileRows(), shards);
            long timeMillis = screenedAt == null ? old.timeMillis() : draft.timeMillis;
            return coverage.minusRuns(List.of(run))
                    .plus(sifted, timeMillis)
                    .with(new StoredRun(coverage.nextRunId(), sifted, timeMillis, List.of(), screenedAt))
                    .plusErased(erased);
        });
    }
}
