package io.tidemark.bench.rig;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class PooledLimitTest {
    private static final class Clock implements Scheduler {
        long millis;

        @Override
        public long nowMillis() {
            return millis;
        }

        @Override
        public long nanoTime() {
            return Duration.ofMillis(millis).toNanos();
        }

        @Override
        public RandomGenerator random() {
            throw new UnsupportedOperationException();
        }

        @Override
        public <T> CompletableFuture<T> fork(Supplier<T> work) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
            throw new UnsupportedOperationException();
        }
    }

    private final Clock clock = new Clock();
    private final PooledLimit share = new PooledLimit(clock);

    @Test
    void eachAdmittedReadIsReportedOnceUnderItsFolderWhateverItsBucket() {
        List<Map<String, Integer>> reports = new ArrayList<>();
        PooledLimit.Keeper keeper = reads -> {
            reports.add(reads);
            return Map.of("/day=1", 500L);
        };
        assertThat(List.of("/a/day=1/x", "/b/day=1/y", "/a/day=2/x")).allMatch(share::admits);

        share.reportTo(keeper);
        assertThat(share.admits("/a/day=1/x")).isFalse();
        share.reportTo(keeper);

        assertThat(reports).containsExactly(Map.of("/day=1", 2, "/day=2", 1));
    }

    @Test
    void onlyAFolderThatIsOverASecondAheadIsRefusedAndOnlyUntilItIsNot() {
        for (int read = 0; read < 3_000; read++) {
            assertThat(share.admits("/a/day=1/x")).isTrue();
        }
        for (int read = 0; read < 1_000; read++) {
            assertThat(share.admits("/a/day=2/x")).isTrue();
        }

        share.reportTo(PooledLimit.keeper(1_000));

        assertThat(share.admits("/a/day=2/x")).isTrue();
        clock.millis = 1_990;
        assertThat(share.admits("/a/day=1/x")).isFalse();
        clock.millis = 2_000;
        assertThat(share.admits("/a/day=1/x")).isTrue();
    }

    @Test
    void aShareAlsoPaysForTheReadsOfOthers() {
        PooledLimit.Keeper keeper = PooledLimit.keeper(1);
        assertThat(keeper.charge(Map.of("/day=1", 100_000))).containsOnlyKeys("/day=1");
        assertThat(share.admits("/a/day=1/x")).isTrue();

        share.reportTo(keeper);

        assertThat(share.admits("/a/day=1/x")).isFalse();
    }
}
