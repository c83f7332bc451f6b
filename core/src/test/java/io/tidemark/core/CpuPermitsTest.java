package io.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CpuPermitsTest {
    private static final int THREADS = 50;

    private final SystemScheduler scheduler = new SystemScheduler();
    private final CpuPermits turns = new CpuPermits(scheduler, 2);
    private final AtomicInteger computing = new AtomicInteger();

    @AfterEach
    void stop() {
        scheduler.close();
    }

    @Test
    void anyNumberWaitAtOnceButFewCompute() {
        AtomicInteger waiting = new AtomicInteger();
        CompletableFuture<Boolean> allWait = new CompletableFuture<>();

        var most = scheduler.map(
                Collections.nCopies(THREADS, 0),
                THREADS,
                unused -> turns.during(() -> {
                    int before = compute();
                    turns.without(() -> waiting.incrementAndGet() == THREADS
                            ? allWait.complete(true)
                            : scheduler.awaitDone(allWait, Duration.ofMinutes(1)));
                    return Math.max(before, compute());
                }));

        assertThat(allWait).isDone();
        assertThat(Collections.max(most)).isLessThanOrEqualTo(2);
    }

    @Test
    void aFailureGivesItsTurnBack() {
        for (int i = 0; i < 3; i++) {
            var failing = scheduler.fork(() -> turns.during(() -> turns.without(() -> Integer.parseInt("x"))));
            assertThat(scheduler.awaitDone(failing, Duration.ofMinutes(1))).isTrue();
            assertThatThrownBy(() -> scheduler.await(failing)).isInstanceOf(NumberFormatException.class);
        }
    }

    @Test
    void aRequestIsRefusedAsItArrivesWhileAnotherHasWaitedLongAndOneThatLeavesTakesNoTurn() {
        CpuPermits one = new CpuPermits(scheduler, 1);
        CompletableFuture<Boolean> left = new CompletableFuture<>();
        Function<Requester, CompletableFuture<Boolean>> ask = caller -> scheduler.fork(() -> {
            try (Scheduler.Bound bound = scheduler.bound(caller)) {
                return one.during(() -> true);
            }
        });

        one.during(() -> {
            CompletableFuture<Boolean> first = ask.apply(() -> !left.isDone());
            String refusal;
            do {
                CompletableFuture<Boolean> next = ask.apply(() -> false);
                refusal = catchThrowable(() -> scheduler.await(next)).getMessage();
            } while (refusal.contains("caller has left"));
            assertThat(refusal).contains("overloaded");

            left.complete(true);
            assertThatThrownBy(() -> scheduler.await(first)).isInstanceOf(Deadline.Passed.class);
            return true;
        });

        assertThat(scheduler.await(ask.apply(() -> true))).isTrue();
    }

    private int compute() {
        int together = computing.incrementAndGet();
        scheduler.sleep(Duration.ofMillis(1));
        computing.decrementAndGet();
        return together;
    }
}
