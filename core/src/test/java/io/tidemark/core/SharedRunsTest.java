package io.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SharedRunsTest {
    @Test
    void aRunDoesNotEndWithTheRequestThatBeganIt() {
        try (SystemScheduler scheduler = new SystemScheduler();
                Scheduler.Bound bound = scheduler.bound(() -> false)) {
            SharedRuns<Boolean> runs = new SharedRuns<>(scheduler, () -> {
                scheduler.betweenSteps();
                return true;
            });
            scheduler.sleep(Duration.ofMillis(300));
            assertThatThrownBy(scheduler::betweenSteps).hasMessageContaining("caller has left");

            assertThat(scheduler.await(runs.next())).isTrue();
        }
    }

    @Test
    void thoseWhoAskDuringARunShareTheNextOneEvenIfThatRunFails() {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            AtomicInteger count = new AtomicInteger();
            CompletableFuture<Void> begun = new CompletableFuture<>();
            CompletableFuture<Void> released = new CompletableFuture<>();
            SharedRuns<Integer> runs = new SharedRuns<>(scheduler, () -> {
                if (count.incrementAndGet() == 1) {
                    begun.complete(null);
                    scheduler.await(released);
                    throw new IllegalStateException("first");
                }
                return count.get();
            });
            CompletableFuture<Integer> first = runs.next();
            scheduler.await(begun);
            List<CompletableFuture<Integer>> later = List.of(runs.next(), runs.next(), runs.next());
            released.complete(null);

            assertThatThrownBy(() -> scheduler.await(first)).hasMessage("first");
            assertThat(later.stream().map(scheduler::await)).containsExactly(2, 2, 2);
            assertThat(scheduler.await(runs.next())).isEqualTo(3);
        }
    }
}
