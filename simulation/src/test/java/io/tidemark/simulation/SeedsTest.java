package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeedsTest {
    private static final int CORES = Runtime.getRuntime().availableProcessors();

    /** The rarest path is reached by about one seed in a hundred, so fewer seeds might miss it. */
    private static final int SEEDS_TO_REACH_EVERY_PATH = 1000;

    @Test
    void seedsKeepEveryInvariantAndReachEveryRarePath() {
        int seeds =
                Integer.getInteger("tidemark.seeds", System.getenv("CI") != null ? 3000 : Math.min(3000, 100 * CORES));
        Campaign campaign = Campaign.run(1, seeds, CORES, 1, null);

        assertThat(campaign.failures().stream().map(SeedResult::complaint)).isEmpty();
        assertThat(campaign.seeds()).isEqualTo(seeds);
        if (seeds >= SEEDS_TO_REACH_EVERY_PATH) {
            assertThat(campaign.seedsByPath())
                    .allSatisfy((path, count) ->
                            assertThat(count).as("seeds that reached %s", path).isPositive());
        }
    }

    /** See journal/bugs/what-many-seeds-found.md. */
    @ParameterizedTest
    @ValueSource(longs = {6692, 7917, 7011047})
    void aSeedThatOnceFailedPasses(long seed) {
        assertThat(Campaign.run(seed, 1, 1, 1, null).failures().stream().map(SeedResult::complaint))
                .isEmpty();
    }
}
