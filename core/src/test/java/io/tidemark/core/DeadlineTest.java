package io.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DeadlineTest {
    private static final Duration HOUR = Duration.ofHours(1);

    private record Key(int number) implements CacheKey, Origin {
        @Override
        public Origin origin() {
            return this;
        }
    }

    private final ManualClock clock = new ManualClock();

    static Stream<Named<Consumer<Scheduler>>> waits() {
        return Stream.of(
                Named.of("for work", scheduler -> scheduler.awaitWhileWanted(new CompletableFuture<>())),
                Named.of("in line", scheduler -> scheduler.awaitInLine(new CompletableFuture<>(), HOUR)),
                Named.of("between tries", scheduler -> scheduler.backOff(HOUR)));
    }

    @ParameterizedTest
    @MethodSource("waits")
    void aWaitEndsWithinASecondOfItsCallerLeaving(Consumer<Scheduler> wait) {
        clock.deadline = new Deadline(clock::nanoTime, () -> clock.nowMillis() < 10_100);

        assertThatThrownBy(() -> wait.accept(clock)).isInstanceOf(Deadline.Passed.class);
        assertThat(clock.nowMillis()).isBetween(10_100L, 11_100L);
    }

    @Test
    void waitsInLineAddUpAndWorkDoesNot() {
        clock.deadline = new Deadline(clock::nanoTime, new Requester() {
            @Override
            public boolean isWaiting() {
                return true;
            }

            @Override
            public Duration longestInLine() {
                return Deadline.LONGEST_IN_LINE;
            }
        });
        clock.backOff(Duration.ofSeconds(20));
        clock.awaitWhileWanted(new CompletableFuture<>(), HOUR);
        clock.awaitInLine(new CompletableFuture<>(), Duration.ofSeconds(30));
        assertThat(clock.deadline.left()).hasSeconds(10);

        assertThatThrownBy(() -> clock.backOff(HOUR)).hasMessageContaining("has waited for 60 s");
        assertThat(clock.since(0)).isEqualTo(HOUR.plusMinutes(1));

        clock.deadline.renew();
        assertThat(clock.deadline.left()).hasSeconds(60);
    }

    @Test
    void onlyTheThreadsThatARequestWaitsForHaveItsDeadline() {
        try (SystemScheduler scheduler = new SystemScheduler();
                Scheduler.Bound bound = scheduler.bound(() -> true)) {
            Deadline own = scheduler.deadline();
            CompletableFuture<Deadline> ofStarted = new CompletableFuture<>();
            scheduler.start(() -> ofStarted.complete(scheduler.deadline()));

            assertThat(own.canPass()).isTrue();
            assertThat(scheduler.await(scheduler.fork(scheduler::deadline))).isSameAs(own);
            assertThat(scheduler.map(List.of(1, 2, 3), 3, input -> scheduler.deadline()))
                    .containsOnly(own);
            assertThat(scheduler.await(ofStarted)).isSameAs(Deadline.NONE);
            assertThat(scheduler.forAll(scheduler::deadline)).isSameAs(Deadline.NONE);
        }
    }

    @Test
    void aSharedLoadOutlivesTheRequestThatBeganIt() {
        CompletableFuture<Boolean> joined = new CompletableFuture<>();
        try (SystemScheduler scheduler = new SystemScheduler()) {
            ReadCache cache = new ReadCache(scheduler, 1 << 20);
            CacheKey key = new Key(1);
            CompletableFuture<Boolean> loading = new CompletableFuture<>();
            CompletableFuture<String> first = scheduler.fork(() -> {
                try (Scheduler.Bound bound = scheduler.bound(() -> !joined.isDone())) {
                    return cache.get(
                            key,
                            () -> {
                                loading.complete(true);
                                return scheduler.awaitWhileWanted(new CompletableFuture<String>());
                            },
                            String::length);
                }
            });
            scheduler.await(loading);

            // It is asked for its caller only once it waits.
            try (Scheduler.Bound bound = scheduler.bound(() -> joined.complete(true) || joined.isDone())) {
                assertThat(cache.get(key, () -> "own", String::length)).isEqualTo("own");
            }
            assertThatThrownBy(() -> scheduler.await(first)).isInstanceOf(Deadline.Passed.class);
        }
    }
}
