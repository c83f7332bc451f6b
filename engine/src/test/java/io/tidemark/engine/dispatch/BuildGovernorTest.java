package io.tidemark.engine.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BuildGovernorTest {
    private static final long MILLI = 1_000_000;
    private static final int SLOTS = 100;

    private final BuildGovernor governor = new BuildGovernor(0);
    private final Random random = new Random(1);
    private long now;

    @BeforeEach
    void learnTheUsualLatency() {
        commits(1000, 0, 1);
    }

    @Test
    void aHarmlessBuildKeepsEverySlot() {
        commits(1000, SLOTS, 1);
        assertThat(governor.allowedTasks(now, SLOTS)).isGreaterThanOrEqualTo(SLOTS);
    }

    @Test
    void findsTheLoadThatIngestCanBear() {
        for (int i = 0; i < 2000; i++) {
            int tasks = Math.min(SLOTS, governor.allowedTasks(now, SLOTS));
            commits(1, tasks, tasks > 30 ? 3 : 1);
        }
        assertThat(governor.allowedTasks(now, SLOTS)).isBetween(10, 33);
    }

    @Test
    void aBuildNeverStopsAndRecoversWhenIngestEnds() {
        commits(100, SLOTS, 10);
        governor.buildTaskEnded(100 * MILLI, now, SLOTS);
        assertThat(governor.allowedTasks(now + 299 * MILLI, SLOTS)).isZero();
        assertThat(governor.allowedTasks(now + 301 * MILLI, SLOTS)).isOne();
        for (int i = 0; i < 20; i++) {
            governor.review(now += 250 * MILLI);
        }
        assertThat(governor.share()).isOne();
    }

    private void commits(int count, int buildTasks, int slowdown) {
        for (int i = 0; i < count; i++) {
            now += 150 * MILLI;
            governor.commitTook(
                    (long) ((10 + random.nextExponential() * 3) * MILLI * slowdown), now, buildTasks, SLOTS);
            governor.review(now);
        }
    }
}
