package io.tidemark.format.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SortShareTest {
    @ParameterizedTest
    @EnumSource(Layout.class)
    void aSortSpillsMoreOftenWhileOthersHaveTheMemory(Layout layout) {
        Heap heap = new Heap(8 << 20);
        // The keys grow, so the first ones give too low an estimate.
        List<List<byte[]>> files = List.of(IntStream.range(0, 50_000)
                .mapToObj(i -> (i % 977 + "x".repeat(i / 1000)).getBytes(StandardCharsets.UTF_8))
                .toList());
        try (RunFixture fixture = new RunFixture(layout, RunLimits.DEFAULT, 0, heap)) {
            assertThat(fixture.index(files, RunUse.PIECE).shards()).hasSize(1);

            try (Heap.Claim others = heap.claim(HeapAccount.SORTS)) {
                others.set(heap.sizeOf(HeapAccount.SORTS));
                assertThat(fixture.index(files, RunUse.PIECE).shards()).hasSizeGreaterThan(4);
                Run merged = fixture.index(files, RunUse.FINAL);
                assertThat(fixture.scan(merged)).isEqualTo(fixture.expectedScan(merged));
            }
        }
        assertThat(heap.heldOf(HeapAccount.ALL)).isZero();
    }
}
