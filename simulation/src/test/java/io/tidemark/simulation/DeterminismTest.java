package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simulation.mutation.ChildSimulation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class DeterminismTest {
    private static final int SEEDS = 40;

    @Test
    void aSeedRunsTheSameWhetherOrNotItIsTraced() {
        List<String> trace = new ArrayList<>();
        SeedResult traced = SeedResult.of(7, trace::add);

        assertThat(SeedResult.of(7, null)).isEqualTo(traced);
        assertThat(trace).anyMatch(line -> line.contains("instant 1: TableCreated"));
        assertThat(SeedResult.of(8, null).digest()).isNotEqualTo(traced.digest());
    }

    /** Identity hashes and the order of {@code Set.of} differ between JVMs, and pools are shared between threads. */
    @Test
    void seedsRunTheSameInAnotherJvmAndOnOtherThreads() throws IOException {
        String here = Campaign.run(1, SEEDS, 1, SEEDS, null).summary();

        assertThat(ChildSimulation.run(List.of(), "--seeds", SEEDS, "--threads", 3, "--failures", SEEDS))
                .contains(here);
    }
}
