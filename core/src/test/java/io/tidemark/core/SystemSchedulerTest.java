package io.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class SystemSchedulerTest {
    @Test
    void workAfterTheCloseIsUnavailableAndNotABug() {
        SystemScheduler scheduler = new SystemScheduler();
        scheduler.close();
        assertThatThrownBy(() -> scheduler.fork(() -> 1)).hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    }

    /** A thread starts with the priority of the one that made it, as it does with this variable. */
    @Test
    void aThreadOfLowPriorityMakesNoThreadOfTheOrdinaryPool() {
        InheritableThreadLocal<String> priority = new InheritableThreadLocal<>();
        priority.set("normal");
        try (SystemScheduler ordinary = new SystemScheduler();
                SystemScheduler forTasks = new SystemScheduler(() -> priority.set("low"))) {
            assertThat(forTasks.fork(priority::get).join()).isEqualTo("low");
            assertThat(forTasks.fork(() -> ordinary.fork(priority::get).join()).join())
                    .isEqualTo("normal");
        }
    }

    @Test
    void anErrorInAMapIsThrownOnlyOnceItsOtherThreadsHaveEnded() {
        CompletableFuture<Void> otherBegan = new CompletableFuture<>();
        CompletableFuture<Void> callerBegan = new CompletableFuture<>();
        Thread caller = Thread.currentThread();
        AtomicBoolean otherEnded = new AtomicBoolean();
        try (SystemScheduler scheduler = new SystemScheduler()) {
            assertThatThrownBy(() -> scheduler.map(List.of(1, 2), 2, input -> {
                        if (Thread.currentThread().equals(caller)) {
                            callerBegan.complete(null);
                            otherBegan.join();
                            throw new OutOfMemoryError("planned");
                        }
                        otherBegan.complete(null);
                        callerBegan.join();
                        scheduler.sleep(Duration.ofMillis(200));
                        return otherEnded.getAndSet(true);
                    }))
                    .isInstanceOf(OutOfMemoryError.class);
            assertThat(otherEnded).isTrue();
        }
    }
}
