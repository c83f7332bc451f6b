package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.SystemScheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class StarvationTest {
    private final AtomicLong nanos = new AtomicLong();
    private final Map<Integer, Starvation.Times> times = new HashMap<>();
    private final Starvation starvation = new Starvation(nanos::get, () -> Map.copyOf(times));

    @Test
    void tasksLeaveTheLowPriorityOnlyWhileTheyStarve() {
        ThreadLocal<Boolean> lowered = ThreadLocal.withInitial(() -> false);
        try (SystemScheduler forTasks = new SystemScheduler(() -> lowered.set(true), starvation::needsRelief)) {
            pass(10, 0.1, 0.9);
            assertThat(forTasks.fork(lowered::get).join()).isFalse();

            pass(10, 0.5, 0.5);
            assertThat(forTasks.fork(lowered::get).join()).isFalse();

            pass(30, 1, 0);
            assertThat(forTasks.fork(lowered::get).join()).isTrue();
        }
    }

    @Test
    void neitherAnIdleWorkerNorOneWhoseTasksCrowdEachOtherIsStarved() {
        pass(10, 0.01, 0.1);
        assertThat(starvation.needsRelief()).isFalse();

        pass(10, 1, 12);
        assertThat(starvation.needsRelief()).isFalse();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void theKernelsTimesCanBeRead() {
        assertThat(Starvation.timesOfThisProcess().values()).anyMatch(thread -> thread.ranNanos() > 0);
    }

    private void pass(int seconds, double running, double waiting) {
        long passed = seconds * 1_000_000_000L;
        nanos.addAndGet(passed);
        Starvation.Times before = times.getOrDefault(1, new Starvation.Times(0, 0));
        times.put(
                1,
                new Starvation.Times(
                        before.ranNanos() + (long) (running * passed),
                        before.waitedNanos() + (long) (waiting * passed)));
    }
}
