package io.tidemark.engine.build;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidemark.format.run.Layout;
import io.tidemark.format.run.Run;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackfillSizesTest {
    private static final long TASK_ROWS = 4 << 20;
    private static final long ROWS = 300_000_000;

    @Test
    void piecesShrinkAsTheWorkRunsOut() {
        BackfillSizes sizes = new BackfillSizes(TASK_ROWS, 8, 0, false);
        assertThat(sizes.pieceRows(ROWS, ROWS)).isEqualTo(6 << 20);
        assertThat(sizes.pieceRows(ROWS, 60_000_000)).isEqualTo(5_000_000);
        assertThat(sizes.pieceRows(ROWS, 1)).isEqualTo(ROWS / 96);
    }

    @Test
    void aThrottledBuildTakesHalfASecondAtATimeUnlessThatMakesTooManyPieces() {
        assertThat(new BackfillSizes(TASK_ROWS, 8, 2_000_000, false).pieceRows(ROWS, ROWS))
                .isEqualTo(1_000_000);
        assertThat(new BackfillSizes(TASK_ROWS, 8, 10, false).pieceRows(ROWS, ROWS))
                .isEqualTo(ROWS / BackfillSizes.MAX_FAN);
    }

    @Test
    void aSmallSegmentIsOnePieceAndOneRange() {
        BackfillSizes sizes = new BackfillSizes(TASK_ROWS, 8, 0, false);
        assertThat(sizes.pieceRows(1_000_000, 1_000_000)).isGreaterThan(1_000_000);
        assertThat(sizes.ranges(1_000_000, 1)).isEqualTo(1);
        assertThat(sizes.pieceRows(2_000_000, 2_000_000)).isLessThan(500_000);
    }

    @Test
    void atADistantStoreTasksAreWorthTheirWait() {
        BackfillSizes sizes = new BackfillSizes(TASK_ROWS, 36, 0, true);
        assertThat(sizes.pieceRows(100_000_000, 1)).isEqualTo(100_000_000 / 3 / 36);
        assertThat(sizes.pieceRows(ROWS, 1)).isEqualTo(TASK_ROWS / 2);
        assertThat(sizes.ranges(100_000_000, 100)).isEqualTo(36);
    }

    @Test
    void aBuildIsWorthAWorkerForEachEightMillionRowsUntilTheirCallsOutweighThat() {
        assertThat(WorkersWanted.workersFor(1_000_000, 10, TASK_ROWS)).isEqualTo(4);
        assertThat(WorkersWanted.workersFor(1_000_000_000, 7_630, TASK_ROWS)).isBetween(100, 150);
        assertThat(WorkersWanted.workersFor(30_000_000_000L, 240_000, TASK_ROWS))
                .isBetween(1000, 1100);
    }

    @Test
    void rangesComeInWholeRounds() {
        assertThat(new BackfillSizes(TASK_ROWS, 8, 0, false).ranges(ROWS, 50)).isEqualTo(48);
        assertThat(new BackfillSizes(TASK_ROWS, 0, 0, false).ranges(0, 0)).isEqualTo(1);
    }

    @Test
    void aLargeMergeOnVeryManyWorkersHasFewerRanges() {
        long rows = 3_000_000_000L;
        List<Run> pieces = Collections.nCopies(950, new Run(new long[0], new int[0], List.of()));
        assertThat(new LargeSizes(TASK_ROWS, 120, Long.MAX_VALUE, 0).cuts(Layout.HASH, pieces, rows))
                .hasSizeGreaterThan(350);
        assertThat(new LargeSizes(TASK_ROWS, 1920, Long.MAX_VALUE, 0).cuts(Layout.HASH, pieces, rows))
                .hasSizeBetween(150, 200);
    }

    @ParameterizedTest
    @CsvSource({"100, 1", "400, 1", "762, 2", "900, 3", "1090, 3", "64000, 3"})
    void aLargePieceFitsTheHeapOfASlot(long heapMib, int tasks) {
        long rows = 31_500_000_000L;
        assertThat(new LargeSizes(TASK_ROWS, 250, heapMib << 20, 0).pieceRows(rows, rows))
                .isEqualTo(tasks * TASK_ROWS);
    }

    @ParameterizedTest
    @CsvSource({"762, 4300, 1378", "900, 3000, 1065", "1090, 3000, 1065", "64000, 3000, 1065"})
    void aLargeRangeFitsTheHeapOfASlot(long heapMib, int pieces, int cuts) {
        List<Run> runs = Collections.nCopies(pieces, new Run(new long[0], new int[0], List.of()));
        assertThat(new LargeSizes(TASK_ROWS, 250, heapMib << 20, 0)
                        .cuts(Layout.HASH, runs, 31_500_000_000L)
                        .size())
                .isCloseTo(cuts, within(2));
    }

    @Test
    void manySlotsDoNotMakeAShuffleOfTinyReads() {
        long rows = 1_500_000_000;
        assertThat(new BackfillSizes(TASK_ROWS, 100, 0, false).pieceRows(rows, 1))
                .isEqualTo(rows / 256);
        assertThat(new BackfillSizes(TASK_ROWS, 100, 0, false).ranges(rows, 240))
                .isEqualTo(200);
        assertThat(new BackfillSizes(TASK_ROWS, 1000, 0, false).ranges(rows, 512))
                .isEqualTo(128);
    }
}
