package io.tidemark.format.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.store.wrapper.RequestKind;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MergeMemoryTest {
    @ParameterizedTest
    @EnumSource
    void inAFullHeapAMergeReadsInMoreTurns(Layout layout) {
        Heap heap = new Heap(128 << 20);
        try (RunFixture fixture =
                new RunFixture(layout, new RunLimits(1 << 26, 1 << 26, 4096, 10_000, 0, 1 << 16), 0, heap)) {
            List<Run> pieces = pieces(fixture, 24);
            fixture.merge(pieces, 1);
            long withRoom = fixture.counted.count(RequestKind.READ).requests();
            assertThat(heap.heldOf(HeapAccount.ALL)).isZero();

            heap.claim(HeapAccount.READS).set(heap.sizeOf(HeapAccount.LASTING));
            Run merged = fixture.merge(pieces, 1);

            assertThat(fixture.counted.count(RequestKind.READ).requests() - withRoom)
                    .isGreaterThan(withRoom);
            assertThat(fixture.scan(merged)).isEqualTo(fixture.expectedScan(merged));
            assertThat(heap.heldOf(HeapAccount.MERGES)).isZero();
        }
    }

    @ParameterizedTest
    @EnumSource
    void aRangeHoldsOnlyItsOwnBlocksOfASmallShard(Layout layout) {
        try (RunFixture fixture = new RunFixture(layout, RunLimits.DEFAULT);
                SystemScheduler scheduler = new SystemScheduler()) {
            List<Run> pieces = pieces(fixture, 3);
            ShardReader all = ShardReader.open(
                    fixture.store,
                    new ReadCache(scheduler, 0),
                    RunLimits.DEFAULT,
                    layout,
                    MergePlan.sources(pieces).get(0).address());
            assertThat(all.inMemory()).isTrue();

            assertThat(all.narrowed(1, 2).read(fixture.store, 1, 2).bytes()).hasSize(all.bytesOf(1, 2));
            Run merged = fixture.merge(pieces, 8);
            assertThat(fixture.scan(merged)).isEqualTo(fixture.expectedScan(merged));
        }
    }

    private static List<Run> pieces(RunFixture fixture, int count) {
        Random random = new Random(5);
        return Stream.generate(() -> fixture.index(List.of(KeyShape.INTEGERS.keys(random, 50_000)), true))
                .limit(count)
                .toList();
    }
}
