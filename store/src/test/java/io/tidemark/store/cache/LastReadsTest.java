package io.tidemark.store.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.MissingObjectException;
import io.tidemark.core.StoreFault;
import io.tidemark.core.SystemScheduler;
import io.tidemark.store.Excerpt;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.health.WatchedStore;
import io.tidemark.store.wrapper.ForwardingStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LastReadsTest {
    private boolean away;

    private final ObjectStore folder = new ForwardingStore(new MemoryStore()) {
        @Override
        protected ObjectStore holder(String location) {
            if (away) {
                throw WatchedStore.unclaimed("folder");
            }
            return inner;
        }
    };

    @Test
    void allTheReadsOfOneLargeLookupAreKept() {
        Slice whole = new Slice("tables/t/a", 0, 1 << 20);
        folder.put(whole.location(), new byte[1 << 20]);
        List<Excerpt> reads = Stream.of(
                        List.of(whole),
                        IntStream.range(0, 1000)
                                .mapToObj(i -> whole.slice(i * 100L, 10))
                                .toList(),
                        List.of(whole.slice(0, 1)),
                        List.of(whole.slice(1, 1)))
                .map(parts -> new Excerpt(whole, null, parts))
                .toList();
        try (SystemScheduler scheduler = new SystemScheduler()) {
            ObjectStore store = new LastReads(folder, 4 << 20, scheduler);
            List<List<ByteBuffer>> answers =
                    reads.stream().map(read -> store.readParts(read, scheduler)).toList();

            away = true;
            assertThat(reads).map(read -> store.readParts(read, scheduler)).isEqualTo(answers);
        }
    }

    @Test
    void anEarlierReadIsUsedOnlyWhileTheStoreIsAway() {
        Slice whole = new Slice("tables/t/a", 0, 2);
        folder.put(whole.location(), new byte[] {1, 2});
        try (SystemScheduler scheduler = new SystemScheduler()) {
            ObjectStore store = new LastReads(folder, 1 << 20, scheduler);
            store.readPart(whole, null, 0, 1, scheduler)[0] = 9;

            away = true;
            assertThat(store.readPart(whole, null, 0, 1, scheduler)).containsExactly(1);
            assertThatThrownBy(() -> store.readPart(whole, null, 1, 1, scheduler))
                    .isInstanceOf(StoreFault.class);

            away = false;
            folder.delete(List.of(whole.location()));
            assertThatThrownBy(() -> store.readPart(whole, null, 0, 1, scheduler))
                    .isInstanceOf(MissingObjectException.class);
        }
    }
}
