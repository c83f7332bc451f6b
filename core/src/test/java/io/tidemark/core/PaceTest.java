package io.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PaceTest {
    @Test
    void aBurstUsesWhatASecondHasSavedAndThenKeepsTheGap() {
        ManualClock clock = new ManualClock();
        Pace pace = new Pace(clock, Duration.ofMillis(20));
        clock.sleep(Duration.ofHours(1));
        long startNanos = clock.nowNanos;

        for (int turn = 0; turn <= 50; turn++) {
            pace.awaitTurn();
        }
        assertThat(clock.since(startNanos)).isZero();
        for (int turn = 0; turn < 100; turn++) {
            pace.awaitTurn();
        }
        assertThat(clock.since(startNanos)).isEqualTo(Duration.ofSeconds(2));
    }
}
