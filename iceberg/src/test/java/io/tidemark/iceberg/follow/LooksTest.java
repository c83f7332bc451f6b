package io.tidemark.iceberg.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.source.Sources;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class LooksTest {
    /** Its time passes only in sleeps, and it runs work at once. */
    private static final class Instantly implements Scheduler {
        private long nanos;

        @Override
        public long nowMillis() {
            return 0;
        }

        @Override
        public long nanoTime() {
            return nanos;
        }

        @Override
        public RandomGenerator random() {
            return new Random(0);
        }

        @Override
        public <T> CompletableFuture<T> fork(Supplier<T> work) {
            return CompletableFuture.supplyAsync(work, Runnable::run);
        }

        @Override
        public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
            nanos += future.isDone() ? 0 : timeout.toNanos();
            return future.isDone();
        }
    }

    private final Scheduler scheduler = new Instantly();
    private boolean failing = true;
    private int requests;

    @Test
    void aFailingCatalogIsAskedLessOftenUntilItAnswers() {
        Looks<Integer> looks = new Looks<>(scheduler, 4, () -> {
            requests++;
            if (failing) {
                throw ErrorCode.UNAVAILABLE.error("Rate exceeded");
            }
            return requests;
        });
        while (scheduler.since(0).toSeconds() < 60) {
            assertThatThrownBy(looks::next).hasMessage("Rate exceeded");
        }
        assertThat(requests).isLessThan(40);
        failing = false;
        looks.next();
        long recovered = scheduler.nanoTime();
        looks.next();
        assertThat(scheduler.since(recovered)).isLessThanOrEqualTo(Sources.GAP_OF_LOOKS);
    }
}
