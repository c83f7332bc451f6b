package io.tidemark.engine.index;

import io.tidemark.engine.RunIds;
import io.tidemark.engine.job.Groups;
import io.tidemark.timeline.state.StoredRun;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Which runs to merge. Tiers are of fourfold size. Low ones wait for several runs, so that an entry is rewritten once in
 * each. High ones keep one run each, because they are what a table gains with age, and a lookup reads a block of each run.
 *
 * @param behind all tiers then wait as long as the lowest, which leaves more runs and halves the rewriting
 */
record MergePolicy(long smallRunRows, boolean behind) {
    private static final int SMALL_RUNS_PER_MERGE = 8;
    private static final int RUNS_PER_MERGE = 4;
    private static final int FIRST_TIER_OF_ONE_RUN = 4;
    private static final int MOST_RUNS_PER_MERGE = 128;
    /** Such runs mostly expire before there are this many. */
    private static final int BRIEF_RUNS_PER_MERGE = 24;

    private static final int FIRST_TIER_LEFT_TO_EXPIRE = 2;

    /** At most a few groups for each tier of size; {@code runs} are those that are not being merged. */
    List<List<StoredRun>> choose(List<StoredRun> runs, Prospect prospect) {
        Map<Integer, List<StoredRun>> tiers = runs.stream()
                .collect(Collectors.groupingBy(
                        stored -> tier(RunIds.rowsOf(stored.run())), TreeMap::new, Collectors.toList()));
        List<List<StoredRun>> merges = new ArrayList<>();
        tiers.forEach((tier, members) -> {
            if (members.size() >= runsPerMerge(tier, prospect)) {
                Groups.ofSize(members, MOST_RUNS_PER_MERGE).stream()
                        .filter(group -> group.size() > 1)
                        .forEach(merges::add);
            }
        });
        return merges;
    }

    private int runsPerMerge(int tier, Prospect prospect) {
        if (prospect != Prospect.LASTING) {
            return tier < FIRST_TIER_LEFT_TO_EXPIRE ? SMALL_RUNS_PER_MERGE : BRIEF_RUNS_PER_MERGE;
        }
        return tier == 0 || behind ? SMALL_RUNS_PER_MERGE : tier < FIRST_TIER_OF_ONE_RUN ? RUNS_PER_MERGE : 2;
    }

    private int tier(long rows) {
        return (Long.SIZE - Long.numberOfLeadingZeros(rows / smallRunRows) + 1) / 2;
    }
}
