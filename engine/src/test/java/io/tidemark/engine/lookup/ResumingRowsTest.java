package io.tidemark.engine.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.timeline.state.TableState;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResumingRowsTest {
    @AutoClose
    private final HandDrivenTable table = new HandDrivenTable();

    /** The larger share is more than a read may take eagerly. */
    @ParameterizedTest
    @ValueSource(doubles = {0.2, 0.3})
    void aReadThatNobodyDrainsMakesWayAndLaterGoesOn(double shareOfHeap) {
        ResumingRows stopped = threeRowsHolding(shareOfHeap);
        assertThat(stopped.next().address()).isEqualTo(1);

        assertThat(threeRowsHolding(shareOfHeap))
                .toIterable()
                .extracting(Row::address)
                .containsExactly(1L, 2L, 3L);

        assertThat(stopped).toIterable().extracting(Row::address).containsExactly(2L, 3L);
    }

    @Test
    void aLargeRowStaysCountedUntilItsTakerIsCutOff() {
        ResumingRows stopped = threeRowsHolding(0.3, "x".repeat(4 << 20));
        AtomicLong countedWhenStuck = new AtomicLong();
        stopped.whenStuckOnALargeRow(() -> countedWhenStuck.set(Heap.OF_PROCESS.heldOf(HeapAccount.PAGES)));
        stopped.next();

        assertThat(threeRowsHolding(0.3)).toIterable().hasSize(3);

        assertThat(countedWhenStuck).hasValueGreaterThan(8 << 20);
        stopped.close();
    }

    private ResumingRows threeRowsHolding(double shareOfHeap, Object... values) {
        TableState state = table.fresh();
        ResumingRows.Query query = (_, place, room) -> {
            room.take((long) (shareOfHeap * Runtime.getRuntime().maxMemory()));
            return LongStream.rangeClosed(1, 3)
                    .filter(address -> address > place.lastAddress())
                    .mapToObj(address -> new Row(address, values))
                    .iterator();
        };
        return new ResumingRows(
                table.scheduler, new Recovery(table), query, state, PageToken.first(state, state.instant(), 0, false));
    }
}
