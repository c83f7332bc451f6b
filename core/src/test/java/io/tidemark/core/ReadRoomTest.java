package io.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class ReadRoomTest {
    private static final long MIB = 1 << 20;

    private final Heap heap = new Heap(1024 * MIB);

    @Test
    void eagerReadsLeaveRoomForFrugalAndSmallOnes() {
        try (ReadRoom first = ReadRoom.eagerIn(heap);
                ReadRoom second = ReadRoom.eagerIn(heap);
                ReadRoom frugal = ReadRoom.frugalIn(heap)) {
            first.take(256 * MIB);

            assertThatThrownBy(() -> second.take(5 * MIB)).isInstanceOf(NoRoomException.class);
            second.take(3 * MIB);
            frugal.take(100 * MIB);
            assertThatThrownBy(() -> frugal.take(100 * MIB)).isInstanceOf(NoRoomException.class);
        }
        assertThat(heap.heldOf(HeapAccount.PAGES)).isZero();
    }

    @Test
    void closingGivesBackThePartsOnceAndEndsThem() {
        ReadRoom answer = ReadRoom.eagerIn(heap);
        ReadRoom batch = answer.part(10 * MIB);
        ReadRoom pages = batch.part();
        pages.take(50 * MIB);
        batch.take(10 * MIB);
        assertThatThrownBy(() -> batch.take(1)).isInstanceOf(NoRoomException.class);

        answer.close();
        pages.close();

        assertThat(heap.heldOf(HeapAccount.PAGES)).isZero();
        assertThatThrownBy(() -> batch.part().take(MIB)).hasMessageContaining("ended");
    }
}
