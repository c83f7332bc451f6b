package io.tidemark.engine.liveness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.NoRoomException;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.tail.StoredTail;
import io.tidemark.format.tail.TailHit;
import io.tidemark.format.tail.TailSearch;
import io.tidemark.format.tail.WriteOrder;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class StoredHitsTest {
    @Test
    void onlyALargeBatchNeedsRoomToWaitForAPassOverTheStore() {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            TailSearch search = new StoredTail(null, scheduler).search(List.of(), 1);
            Liveness liveness = new Liveness(
                    new Readers(null, scheduler, null, null, null, null, null, null),
                    List.of(),
                    null,
                    new LoggedDeletes(List.of(), 1),
                    new Liveness.Unsettled(search, 1, _ -> 0));
            List<TailHit> hits = Stream.generate(() -> search.last(new byte[1], WriteOrder.endOf(0)))
                    .limit(8192)
                    .toList();
            Heap heap = scheduler.heap();
            long before = heap.heldOf(HeapAccount.PAGES);

            try (Heap.Claim others = heap.claim(HeapAccount.PAGES)) {
                others.set(heap.sizeOf(HeapAccount.PAGES));
                liveness.confirmHits(hits.subList(0, 100));
                assertThatThrownBy(() -> liveness.confirmHits(hits)).isInstanceOf(NoRoomException.class);
            }
            liveness.confirmHits(hits);

            assertThat(heap.heldOf(HeapAccount.PAGES)).isLessThanOrEqualTo(before);
        }
    }
}
