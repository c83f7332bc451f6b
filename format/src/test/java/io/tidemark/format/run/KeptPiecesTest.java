package io.tidemark.format.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.RequestKind;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class KeptPiecesTest {
    /** Writes are large enough for their buffers to be recycled, and reads cross from one into the next. */
    private static final RunLimits LIMITS = new RunLimits(1 << 26, 1 << 18, 4096, 10_000, 0, 1 << 16);

    @ParameterizedTest
    @EnumSource
    void aMergeReadsFromTheStoreOnlyWhatTheBudgetLeftOut(Layout layout) {
        long withNone = bytesReadByMerge(layout, 0);
        assertThat(bytesReadByMerge(layout, withNone / 2)).isBetween(withNone / 3, withNone * 3 / 4);
        assertThat(bytesReadByMerge(layout, 2 * withNone)).isZero();
    }

    @Test
    void keptPiecesAreCountedAndGiveWayInAFullHeap() {
        Heap heap = new Heap(1 << 20);
        KeptPieces counted = new KeptPieces(new MemoryStore(), PieceSpace.inHeap(1 << 20), heap);
        counted.keep("a", 0, new byte[1000], 1000);
        assertThat(heap.heldOf(HeapAccount.ALL)).isEqualTo(1000);

        heap.claim(HeapAccount.SORTS).set(heap.sizeOf(HeapAccount.LASTING) - 1500);
        counted.keep("b", 0, new byte[1000], 1000);

        assertThat(counted.has(new Slice("a", 0, 1000))).isFalse();
        assertThat(counted.has(new Slice("b", 0, 1000))).isTrue();
    }

    @Test
    void piecesGoOnceNobodyHasUsedThemBetweenTwoLooks() {
        KeptPieces kept = new KeptPieces(new MemoryStore(), 100);
        Slice slice = new Slice("piece", 0, 3);
        kept.keep("piece", 0, new byte[] {1, 2, 3}, 3);

        kept.forgetIfUnused();
        assertThat(kept(kept, slice)).containsExactly(1, 2, 3);
        kept.forgetIfUnused();
        assertThat(kept(kept, slice)).containsExactly(1, 2, 3);

        kept.forgetIfUnused();
        kept.forgetIfUnused();
        assertThat(kept(kept, slice)).isEmpty();
    }

    @Test
    void aFullDiskLeavesThePieceToTheStore() {
        MemoryStore store = new MemoryStore();
        store.put("piece", new byte[] {1, 2, 3});
        KeptPieces kept = new KeptPieces(
                store,
                new PieceSpace(
                        0,
                        bytes -> {
                            throw new IOException("No space left on device");
                        },
                        100));
        kept.keepOnDisk("piece", 0, new byte[] {1, 2, 3}, 3);

        assertThat(kept.has(new Slice("piece", 0, 3))).isFalse();
        assertThat(kept.read(new Slice("piece", 1, 2))).containsExactly(2, 3);
    }

    private static byte[] kept(KeptPieces kept, Slice slice) {
        byte[] bytes = new byte[(int) slice.length()];
        return kept.copy(slice, bytes, 0) ? bytes : new byte[0];
    }

    private static long bytesReadByMerge(Layout layout, long keptBytes) {
        Random random = new Random(5);
        try (RunFixture fixture = new RunFixture(layout, LIMITS, keptBytes)) {
            List<Run> pieces = Stream.generate(
                            () -> fixture.index(List.of(KeyShape.INTEGERS.keys(random, 60_000)), true))
                    .limit(4)
                    .toList();
            Run merged = fixture.merge(pieces, 3);
            assertThat(fixture.scan(merged)).isEqualTo(fixture.expectedScan(merged));
            return fixture.counted.count(RequestKind.READ).bytes();
        }
    }
}
