package io.tidemark.timeline.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.format.run.Cut;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.Shard;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * A large merge of runs that is under way. It is a pin of its own, and outlasts a sequencer.
 *
 * @param id the instant at which it began
 * @param dropped ascending, the inputs' files that had expired by then. All ranges must leave out the same rows.
 * @param cuts between the ranges
 * @param ranges the merged ones, by number
 * @param erased by file id, what the merged run is to lack; null if it erases nothing
 */
@SuppressWarnings("ArrayRecordComponent")
public record Merge(
        long id,
        List<Long> inputs,
        long[] dropped,
        List<Cut> cuts,
        TreePMap<Integer, List<Shard>> ranges,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<Long, ErasedEntries> erased) {
    public Map<Long, ErasedEntries> erasing() {
        return Objects.requireNonNullElse(erased, Map.of());
    }

    public List<Run> runsIn(Coverage coverage) {
        return inputs.stream()
                .map(input -> Objects.requireNonNull(coverage.runs().get(input)).run())
                .map(run -> run.retaining(file -> Arrays.binarySearch(dropped, file) < 0))
                .toList();
    }

    public Merge plus(int range, List<Shard> shards) {
        return new Merge(id, inputs, dropped, cuts, ranges.plus(range, shards), erased);
    }

    public List<Shard> shards() {
        return ranges.values().stream().flatMap(List::stream).toList();
    }
}
