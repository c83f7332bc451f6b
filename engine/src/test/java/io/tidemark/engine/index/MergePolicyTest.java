package io.tidemark.engine.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.run.Run;
import io.tidemark.timeline.state.StoredRun;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MergePolicyTest {
    private final MergePolicy policy = new MergePolicy(1 << 18, false);
    private final List<StoredRun> runs = new ArrayList<>();
    private long nextId;
    private long rewrittenRows;

    @Test
    void runsGrowByLessThanHalfFrom5000CommitsTo140000() {
        add(2_000_000_000);
        commit(2_500);
        double early = commit(5_000);
        commit(112_500);
        double late = commit(20_000);

        assertThat(late / early).isLessThan(1.5);
        assertThat(rewrittenRows / (140_000 * 9_000.0)).isLessThan(12);
    }

    @Test
    void upkeepThatIsBehindWaitsForEightRunsInEveryTier() {
        MergePolicy behind = new MergePolicy(1 << 18, true);
        IntStream.range(0, 7).forEach(_ -> add(20_000_000));
        assertThat(behind.choose(runs, Prospect.LASTING)).isEmpty();
        assertThat(policy.choose(runs, Prospect.LASTING)).hasSize(1);

        add(20_000_000);
        assertThat(behind.choose(runs, Prospect.LASTING)).containsExactly(runs);
    }

    @Test
    void largeRunsOfFilesThatCompactionReplacesAreLeftToExpireUpToABound() {
        IntStream.range(0, 23).forEach(_ -> add(2_400_000));
        assertThat(policy.choose(runs, Prospect.PASSING)).isEmpty();
        assertThat(policy.choose(runs, Prospect.GONE)).isEmpty();
        add(2_400_000);
        assertThat(policy.choose(runs, Prospect.PASSING)).containsExactly(runs);
        assertThat(policy.choose(runs, Prospect.GONE)).containsExactly(runs);
    }

    @Test
    void theRunsOfAnEarlierReleasesBackfillBecomeOne() {
        for (int segment = 0; segment < 15; segment++) {
            add(2_000_000_000);
        }

        assertThat(policy.choose(runs, Prospect.LASTING)).containsExactly(runs);
    }

    @Test
    void aMergeHasARangeForEachTaskUpToABound() {
        assertThat(RunUpkeep.rangesFor(10_000_000, 4 << 20)).isEqualTo(3);
        assertThat(RunUpkeep.rangesFor(354_000_000_000L, 4 << 20)).isEqualTo(4096);
        assertThat(RunUpkeep.rangesFor(Run.MAX_ROWS, 1)).isEqualTo(4096);
    }

    /** Returns the mean number of runs meanwhile. */
    private double commit(int commits) {
        long sum = 0;
        for (int i = 0; i < commits; i++) {
            add(9_000);
            for (List<StoredRun> group : policy.choose(runs, Prospect.LASTING)) {
                long rows =
                        group.stream().mapToLong(stored -> stored.run().rows()).sum();
                runs.removeAll(group);
                rewrittenRows += rows;
                add(rows);
            }
            sum += runs.size();
        }
        return (double) sum / commits;
    }

    private void add(long rows) {
        int[] files = LongStream.iterate(rows, left -> left > 0, left -> left - Integer.MAX_VALUE)
                .mapToInt(left -> (int) Math.min(left, Integer.MAX_VALUE))
                .toArray();
        runs.add(new StoredRun(nextId++, new Run(new long[files.length], files, List.of()), 0));
    }
}
