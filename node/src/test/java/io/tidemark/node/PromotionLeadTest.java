package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PromotionLeadTest {
    private static final long MIB = 1 << 20;

    private PromotionLead lead = new PromotionLead(2, true);

    @Test
    void itKeepsAheadOfWhatIsUsedAndWithinWhatIsCommitted() {
        assertThat(stepsInMib(10, 1000)).startsWith(0, 16).endsWith(240);
        assertThat(stepsInMib(100, 1000)).isEmpty();
        assertThat(stepsInMib(500, 1000)).startsWith(496).endsWith(608);
        assertThat(stepsInMib(990, 1000)).containsExactly(976);
    }

    @Test
    void aWorkerWithItsOwnMachineMapsAllThatIsCommitted() {
        lead = new PromotionLead(2, false);
        assertThat(stepsInMib(10, 8000)).hasSize(500).endsWith(7984);
    }

    private long[] stepsInMib(long used, long committed) {
        return LongStream.generate(() -> lead.nextStep(used * MIB, committed * MIB))
                .takeWhile(start -> start >= 0)
                .map(start -> start / MIB)
                .toArray();
    }
}
