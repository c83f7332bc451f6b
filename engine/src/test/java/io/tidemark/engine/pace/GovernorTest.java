package io.tidemark.engine.pace;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.task.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GovernorTest {
    private static final long MILLI = 1_000_000;
    private static final int SLOTS = 8;
    private static final long BYTES = 500_000;
    /** What the build would use with no limit. */
    private static final double DEMAND = 20_000;

    private Governor governor = new Governor(true, 0);
    private final Random random = new Random(1);
    private final List<Long> times = new ArrayList<>();
    private long gapMillis = 150;
    private double roundsInTail = 1;
    private long now;

    @Test
    void setsNoLimitWithoutIngest() {
        assertThat(governor.pace(now)).isEqualTo(Pace.UNLIMITED);
        idle(10, 1);
        assertThat(governor.pace(now).build()).isFinite();
        assertThat(governor.pace(now + 2001 * MILLI)).isEqualTo(Pace.UNLIMITED);
    }

    @ParameterizedTest
    @ValueSource(longs = {15, 150, 800})
    void aHarmlessBuildSoonRunsAtFullSpeed(long gap) {
        gapMillis = gap;
        idle(60, 1);
        build(10, used -> 1);
        assertThat(build(60, used -> 1)).isGreaterThan(0.9 * DEMAND);
    }

    @ParameterizedTest
    @ValueSource(longs = {15, 150})
    void findsTheLoadThatIngestCanBear(long gap) {
        gapMillis = gap;
        idle(60, 1);
        assertThat(build(300, used -> used > 3000 ? 3 : 1)).isBetween(800.0, 3000.0);
    }

    @Test
    void aRushThatDidHarmIsTakenBack() {
        gapMillis = 15;
        idle(60, 1);
        build(4, used -> used > 1500 ? 1.5 : 1);
        assertThat(build(4, used -> used > 1500 ? 1.5 : 1)).isLessThan(1700);
    }

    @Test
    void learnsTheUsualInTheMiddleOfABuild() {
        build(30, used -> 1);
        assertThat(build(30, used -> 1)).isGreaterThan(0.5 * DEMAND);
    }

    @ParameterizedTest
    @ValueSource(longs = {15, 150})
    void keepsThePromiseOnAStoreWhoseQueueGrowsWithTheLoad(long gap) {
        gapMillis = gap;
        assertThat(p99RiseWith(used -> 1 + random.nextExponential() * Math.pow(used / 8000, 2)))
                .isLessThan(1.2);
    }

    @ParameterizedTest
    @ValueSource(longs = {15, 150})
    void keepsThePromiseOnAStoreThatStallsMoreOftenWithTheLoad(long gap) {
        gapMillis = gap;
        assertThat(p99RiseWith(used -> random.nextDouble() < used / 100_000 ? 1 + 3 * random.nextDouble() : 1))
                .isLessThan(1.2);
    }

    @Test
    void triesAgainWhenHarmHasPassed() {
        idle(60, 1);
        build(60, used -> used > 500 ? 3 : 1);
        build(180, used -> 1);
        assertThat(build(60, used -> 1)).isGreaterThan(0.8 * DEMAND);
    }

    @Test
    void setsNoLimitForATrickle() {
        gapMillis = 1500;
        idle(120, 1);
        assertThat(governor.pace(now)).isEqualTo(Pace.UNLIMITED);
    }

    @Test
    void aBuildBeginsGentlyAndNeverStops() {
        idle(60, 1);
        assertThat(governor.pace(now).build()).isBetween(50.0, 150.0);
        assertThat(build(2, used -> 10)).isBetween(50.0, 150.0);
    }

    @Test
    void aBurstOfSlowWritesWhileIdleIsNoExcuseForLaterStalls() {
        idle(120, 1);
        idle(3, 10);
        idle(10, 1);
        assertThat(build(120, used -> used > 500 && random.nextDouble() < 0.04 ? 5 : 1))
                .isLessThan(DEMAND / 4);
    }

    @Test
    void burstsThatComeAgainAndAgainAreNoExcuseEither() {
        for (int round = 0; round < 20; round++) {
            idle(5, 1);
            idle(1, 6);
        }
        assertThat(build(60, used -> used > 1000 ? 3 : 1)).isLessThan(2000);
    }

    @Test
    void aCostThatYieldingDoesNotRemoveBecomesTheUsual() {
        idle(60, 1);
        build(60, used -> 2);
        assertThat(build(60, used -> 2)).isGreaterThan(0.5 * DEMAND);
    }

    @Test
    void aSlowStartOfIngestIsNoExcuseForLaterHarm() {
        idle(30, 100);
        build(60, used -> used > 3000 ? 3 : 1);
        assertThat(build(120, used -> used > 3000 ? 3 : 1)).isLessThan(3000);
    }

    @Test
    void writesThatHaveBecomeALittleFasterSetTheMeasure() {
        idle(60, 1.4);
        idle(35, 1);
        assertThat(build(30, used -> used > 1000 ? 1.4 : 1)).isLessThan(2000);
    }

    @Test
    void upkeepsLeastPaceFollowsIngest() {
        gapMillis = 15;
        idle(60, 1);
        assertThat(governor.pace(now).upkeep()).isGreaterThan(1.5 * Load.ofCommit(BYTES) * 1000 / gapMillis);
    }

    @Test
    void anOverlongTailHurriesUpkeep() {
        idle(60, 1);
        double usual = governor.pace(now).upkeep();
        double usualOfBuilds = governor.pace(now).build();
        assertThat(governor.upkeepIsBehind(now)).isFalse();
        roundsInTail = 7;
        idle(60, 1);
        assertThat(governor.pace(now).upkeep()).isGreaterThan(5 * usual);
        assertThat(governor.pace(now).build()).isGreaterThan(3 * usualOfBuilds);
        assertThat(governor.upkeepIsBehind(now)).isTrue();
        assertThat(governor.usefulUpkeepTasks(0, now)).isGreaterThan(10);
    }

    @Test
    void upkeepTakesOnlyTheSlotsThatItsPaceCanUse() {
        assertThat(governor.usefulUpkeepTasks(0, now)).isGreaterThan(1000);
        idle(60, 1);
        assertThat(governor.usefulUpkeepTasks(0, now)).isEqualTo(4);
        assertThat(governor.usefulUpkeepTasks(40, now)).isBetween(41, 50);
        governor.used(Lane.UPKEEP, new StoreUse(1, true, false), now);
        assertThat(governor.usefulUpkeepTasks(40, now)).isEqualTo(4);
    }

    @Test
    void oneStallCutsTheRateOnce() {
        idle(60, 1);
        build(10, used -> 1);
        double before = governor.pace(now).build();
        now += 1000 * MILLI;
        for (int i = 0; i < 6; i++) {
            governor.wrote(
                    new Write("table", Duration.ZERO, Duration.ofMillis(900 - 100 * i), BYTES, roundsInTail),
                    SLOTS,
                    now + i * MILLI);
        }
        assertThat(governor.pace(now).build()).isBetween(before / 2, before / 1.25);
    }

    @Test
    void aStallThatComesAgainCutsByItsLength() {
        idle(60, 1);
        build(10, used -> 1);
        write(10);
        double before = governor.pace(now).build();
        now += 1000 * MILLI;
        write(10);
        assertThat(governor.pace(now).build()).isLessThan(before / 8);
    }

    @ParameterizedTest
    @ValueSource(longs = {15, 150})
    void harmlessWorkApartFromIngestRunsAtFullSpeedFromItsStart(long gap) {
        gapMillis = gap;
        idle(60, 1);
        assertThat(buildApart(5, used -> 1.1)).isEqualTo(DEMAND);
        assertThat(buildApart(600, used -> 1.1)).isGreaterThan(0.9 * DEMAND);
    }

    @ParameterizedTest
    @ValueSource(longs = {15, 150})
    void workApartFromIngestYieldsToLastingHarm(long gap) {
        gapMillis = gap;
        idle(60, 1);
        buildApart(5, used -> used > 1000 ? 3 : 1);
        takeP99();
        assertThat(buildApart(600, used -> used > 1000 ? 3 : 1)).isBetween(500.0, 1000.0);
        assertThat(times.stream().filter(nanos -> nanos > 30 * MILLI).count()).isLessThan(times.size() / 20);
    }

    @Test
    void workApartFromIngestWaitsUntilTheUsualIsKnown() {
        idle(3, 1);
        assertThat(governor.pace(now).apartOf(Lane.BUILD))
                .isEqualTo(governor.pace(now).build());
        buildApart(5, used -> 1);
        assertThat(governor.pace(now).apartOf(Lane.BUILD)).isInfinite();
    }

    @Test
    void aBuildInAFoldersGapsHasNoLimitUntilItDoesHarm() {
        governor.setInGaps(true);
        idle(60, 1);
        assertThat(build(120, used -> 1)).isGreaterThan(0.95 * DEMAND);
        build(30, used -> used > 1000 ? 3 : 1);
        assertThat(build(120, used -> used > 1000 ? 3 : 1)).isLessThan(1200);
    }

    @Test
    void onAQuickObjectStoreABuildRushesOnlyALittleWay() {
        governor = new Governor(false, 0);
        idle(60, 1);
        assertThat(build(10, used -> 1)).isBetween(300.0, 1000.0);
    }

    @Test
    void longWritesGiveNoReasonToBeWary() {
        gapMillis = 800;
        governor = new Governor(false, 0);
        idle(60, 20);
        build(10, used -> 20);
        assertThat(build(60, used -> 20)).isGreaterThan(0.9 * DEMAND);
    }

    @Test
    void oneHugeCommitLeavesNoHighPaceBehind() {
        governor.wrote(new Write("table", Duration.ZERO, Duration.ofMillis(10), 10L << 30, 1), SLOTS, now);
        idle(60, 1);
        assertThat(governor.pace(now).build()).isLessThan(150);
    }

    @Test
    void aRegisteredFileIsTakenToHaveBeenWrittenAsFastAsParts() {
        UsualLatency usual = new UsualLatency();
        Duration call = Duration.ofMillis(5);
        for (int i = 0; i < 8; i++) {
            usual.wholeNanos(new Write("table", Duration.ofMillis(20), call, BYTES, 1));
        }
        assertThat(usual.wholeNanos(new Write("table", Duration.ZERO, call, BYTES, 1)))
                .isEqualTo(25 * MILLI);
    }

    @Test
    void theRateGoesToTheTasksThatUseSharedStores() {
        idle(60, 1);
        governor.running(0, 64, now);
        double even = governor.pace(now).build();
        governor.onlyApart(0, 48);
        assertThat(governor.pace(now).build()).isEqualTo(4 * even);
        governor.onlyApart(0, 64);
        assertThat(governor.pace(now).build()).isEqualTo(8 * even);
    }

    private double p99RiseWith(DoubleUnaryOperator slowdownOfLoad) {
        idle(600, 1);
        double before = takeP99();
        build(600, slowdownOfLoad);
        return takeP99() / before;
    }

    private double takeP99() {
        long p99 = times.stream().sorted().toList().get(times.size() * 99 / 100);
        times.clear();
        return (double) p99;
    }

    private void idle(int seconds, double slowdown) {
        for (long end = now + seconds * 1000 * MILLI; now < end; ) {
            write(slowdown);
        }
    }

    private double build(int seconds, DoubleUnaryOperator slowdownOfLoad) {
        return meanLoad(seconds, slowdownOfLoad, () -> {
            double allowed = governor.pace(now).build() * SLOTS;
            double used = Math.min(DEMAND, allowed);
            governor.used(Lane.BUILD, new StoreUse(used / allowed, true, false), now);
            return used;
        });
    }

    /** As {@link #build}, on stores that no commit uses. */
    private double buildApart(int seconds, DoubleUnaryOperator slowdownOfLoad) {
        return meanLoad(seconds, slowdownOfLoad, () -> {
            governor.used(Lane.BUILD, new StoreUse(0, false, true), now);
            return Math.min(DEMAND, governor.pace(now).apartOf(Lane.BUILD) * SLOTS);
        });
    }

    private double meanLoad(int seconds, DoubleUnaryOperator slowdownOfLoad, DoubleSupplier work) {
        double sum = 0;
        int writes = 0;
        for (long end = now + seconds * 1000 * MILLI; now < end; writes++) {
            governor.running(0, SLOTS, now);
            double used = work.getAsDouble();
            write(slowdownOfLoad.applyAsDouble(used));
            sum += used;
        }
        return sum / writes;
    }

    private void write(double slowdown) {
        now += gapMillis * MILLI;
        long nanos = (long) ((10 + random.nextExponential() * 3) * MILLI * slowdown);
        times.add(nanos);
        governor.wrote(new Write("table", Duration.ZERO, Duration.ofNanos(nanos), BYTES, roundsInTail), SLOTS, now);
    }
}
