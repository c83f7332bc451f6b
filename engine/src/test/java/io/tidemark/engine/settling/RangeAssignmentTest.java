package io.tidemark.engine.settling;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.dispatch.WorkerNames;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RangeAssignmentTest {
    private static final double TASKS_IN_30_BILLION_ROWS = 30e9 / (4 << 20);

    private final List<String> workers = new ArrayList<>(
            IntStream.range(0, 25).mapToObj(i -> "node-" + i + "#first").toList());

    @ParameterizedTest
    @CsvSource({"1,1", "4,4", "25,32", "100,32", "200,64", "1000,128"})
    void theKeepersOfALargeTableFollowTheCluster(int cluster, int keepers) {
        assertThat(RangeAssignment.count(TASKS_IN_30_BILLION_ROWS, 0, cluster, 0))
                .isEqualTo(keepers);
        assertThat(RangeAssignment.count(1, 0, cluster, 0)).isOne();
    }

    @Test
    void aClusterThatShrinksALittleKeepsItsRanges() {
        assertThat(RangeAssignment.count(TASKS_IN_30_BILLION_ROWS, 0, 13, 32)).isEqualTo(32);
        assertThat(RangeAssignment.count(TASKS_IN_30_BILLION_ROWS, 0, 6, 32)).isEqualTo(8);
    }

    @Test
    void aRollingRestartHasNoRangeCopied() {
        List<String> keepers = nodesOf(RangeAssignment.of("t", 32, workers, List.of()));

        for (int i = 0; i < 25; i++) {
            String node = WorkerNames.nodeOf(workers.removeFirst());
            RangeAssignment meanwhile = RangeAssignment.of("t", 32, workers, List.of(node));
            assertThat(meanwhile.workers()).isSubsetOf(workers);
            assertThat(IntStream.range(0, 32))
                    .allMatch(range -> meanwhile.lent().contains(range)
                            != nodesOf(meanwhile).get(range).equals(keepers.get(range)));
            workers.add(node + "#second");
        }

        assertThat(nodesOf(RangeAssignment.of("t", 32, workers, List.of()))).isEqualTo(keepers);
    }

    @Test
    void whenManyHaveStoppedTheirRangesGoToOthers() {
        List<String> stopped =
                workers.subList(15, 25).stream().map(WorkerNames::nodeOf).toList();

        assertThat(RangeAssignment.of("t", 32, workers.subList(0, 15), stopped).lent())
                .isEmpty();
    }

    private static List<String> nodesOf(RangeAssignment assignment) {
        return assignment.workers().stream().map(WorkerNames::nodeOf).toList();
    }
}
