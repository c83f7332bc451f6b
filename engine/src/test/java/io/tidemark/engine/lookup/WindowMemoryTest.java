package io.tidemark.engine.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.ReadRoom;
import io.tidemark.engine.liveness.Address;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A window is charged for what it keeps. One that is refused keeps fewer, and still all up to its ceiling. */
class WindowMemoryTest {
    private static final int ROWS = 200_000;

    @ParameterizedTest
    @CsvSource({"1024, true", "4, false"})
    void ofAddresses(long heapMib, boolean fits) {
        Heap heap = new Heap(heapMib << 20);
        try (AddressWindow window =
                new AddressWindow(Address.BEFORE_ALL, ROWS, _ -> true, _ -> false, ReadRoom.frugalIn(heap))) {
            scattered().forEach(position -> window.accept(1, position));
            long[] kept = window.finish();

            assertThat(kept.length == ROWS).isEqualTo(fits);
            assertThat(kept[kept.length - 1]).isEqualTo(Address.of(1, kept.length - 1));
            assertThat(window.ceiling()).isEqualTo(fits ? Address.AFTER_ALL : kept[kept.length - 1]);
            assertThat(heap.heldOf(HeapAccount.PAGES)).isGreaterThan(8L * kept.length);
        }
        assertThat(heap.heldOf(HeapAccount.PAGES)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1024, true", "4, false"})
    void ofEntries(long heapMib, boolean fits) {
        Heap heap = new Heap(heapMib << 20);
        try (ReadRoom room = ReadRoom.frugalIn(heap)) {
            EntryWindow window = new EntryWindow(new Entry(new byte[0], Address.BEFORE_ALL), false, 16 << 20, room);
            scattered().forEach(position -> window.offer(new Entry(new byte[1], Address.of(1, position))));
            List<Entry> kept = window.finish();

            assertThat(kept.size() == ROWS).isEqualTo(fits);
            assertThat(kept.getLast().address()).isEqualTo(Address.of(1, kept.size() - 1));
            assertThat(window.ceiling()).isSameAs(fits ? null : kept.getLast());
            assertThat(room.ownBytes()).isGreaterThan(50L * kept.size());
        }
    }

    private static IntStream scattered() {
        return IntStream.range(0, ROWS).map(n -> (int) (n * 7919L % ROWS));
    }
}
