package io.tidemark.engine.job;

import io.tidemark.format.run.Run;
import io.tidemark.timeline.state.StoredRun;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Which runs to merge, so that an index keeps about 20 and each entry is rewritten once for each fourfold growth. */
record MergePolicy(long smallRunRows) {
    private static final int SMALL_RUNS_PER_MERGE = 8;
    private static final int RUNS_PER_MERGE = 4;
    private static final int MOST_RUNS_PER_MERGE = 128;

    /** At most a few groups for each tier of size; {@code runs} are those that are not being merged. */
    List<List<StoredRun>> choose(List<StoredRun> runs) {
        Map<Integer, List<StoredRun>> tiers = runs.stream()
                .filter(stored -> stored.run().rows() <= Run.MAX_ROWS / 2)
                .collect(Collectors.groupingBy(stored -> tier(stored.run().rows()), TreeMap::new, Collectors.toList()));
        List<List<StoredRun>> merges = new ArrayList<>();
        tiers.forEach((tier, members) -> {
            if (members.size() >= (tier == 0 ? SMALL_RUNS_PER_MERGE : RUNS_PER_MERGE)) {
                Groups.packed(
                                members,
                                stored ->
                                        Math.max((stored.run().rows() + 1.0) / Run.MAX_ROWS, 1.0 / MOST_RUNS_PER_MERGE))
                        .stream()
                        .filter(group -> group.size() > 1)
                        .forEach(merges::add);
            }
        });
        return merges;
    }

    private int tier(long rows) {
        return (Long.SIZE - Long.numberOfLeadingZeros(rows / smallRunRows) + 1) / 2;
    }
}
