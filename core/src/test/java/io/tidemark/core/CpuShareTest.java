package io.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class CpuShareTest {
    private static final long MILLI = 1_000_000;

    private final ManualClock clock = new ManualClock();
    private long cpuNanos;
    private boolean wanted = true;
    private final CpuShare share = new CpuShare(clock, () -> cpuNanos, 4);

    @Test
    void aSmallRequestNeverWaits() {
        try (Scheduler.Bound bound = share.bound(() -> true)) {
            assertThat(millisFor(25, true)).isEqualTo(25);
        }
    }

    @Test
    void aLookupOfOneValueIsNotLargeBecauseItsCodeIsCold() {
        try (Scheduler.Bound bound = share.bound(() -> true)) {
            assertThat(share.brief(() -> millisFor(500, true))).isEqualTo(500);
            assertThat(millisFor(25, true)).isEqualTo(25);
            assertThat(millisFor(1000, true)).isGreaterThan(1900);
        }
        try (Scheduler.Bound bound = share.bound(() -> true)) {
            assertThat(share.brief(() -> millisFor(2000, true))).isBetween(2950L, 3000L);
        }
    }

    @Test
    void aLargeRequestGetsAnEighthOfTheCoresOnlyBesideCommits() {
        try (Scheduler.Bound bound = share.bound(() -> true)) {
            assertThat(millisFor(1000, false)).isEqualTo(1000);
            assertThat(millisFor(1000, true)).isBetween(1990L, 2010L);
        }
        assertThat(millisFor(1000, true)).isEqualTo(1000);
    }

    @Test
    void paysForTheWorkOfItsOtherThreads() {
        Scheduler.Bound bound = share.bound(() -> true);
        millisFor(100, false);
        Supplier<Long> helper = share.handOn(() -> cpuNanos += 500 * MILLI);
        share.noteCommit();
        long before = cpuNanos;
        CompletableFuture.supplyAsync(helper).join();
        cpuNanos = before;

        assertThat(millisFor(1, true)).isGreaterThan(490);
        bound.close();
    }

    @Test
    void endsSoonAfterItsCallerLeaves() {
        try (Scheduler.Bound bound = share.bound(() -> wanted)) {
            millisFor(1000, false);
            wanted = false;

            assertThatThrownBy(() -> millisFor(300, false)).hasMessageContaining("caller has left");
        }
    }

    @Test
    void aRequestThatOwesMinutesEndsWithinASecondOfItsCallerLeaving() {
        try (Scheduler.Bound bound = share.bound(() -> clock.nowMillis() < 5000)) {
            clock.deadline = share.deadline();
            millisFor(100, true);
            cpuNanos += 120_000 * MILLI;

            assertThatThrownBy(share::betweenSteps).hasMessageContaining("caller has left");
            assertThat(clock.nowMillis()).isBetween(5000L, 6000L);
        }
    }

    @Test
    void whatALargeRequestReadsAheadEndsWithIt() {
        Supplier<Long> ahead;
        try (Scheduler.Bound bound = share.bound(() -> true)) {
            millisFor(100, false);
            ahead = share.handOn(() -> millisFor(1, false));
        }

        assertThatThrownBy(ahead::get).hasMessageContaining("has ended");
    }

    private long millisFor(int stepsOfAMilli, boolean besideCommits) {
        long start = clock.nowNanos;
        for (int step = 0; step < stepsOfAMilli; step++) {
            if (besideCommits) {
                share.noteCommit();
            }
            cpuNanos += MILLI;
            clock.nowNanos += MILLI;
            share.betweenSteps();
        }
        return (clock.nowNanos - start) / MILLI;
    }
}
