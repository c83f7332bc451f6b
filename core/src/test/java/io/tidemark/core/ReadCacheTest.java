package io.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadCacheTest {
    private record Key(int number) implements CacheKey, Origin {
        @Override
        public Origin origin() {
            return this;
        }
    }

    @Test
    void aFullCacheTakesWhatIsLoadedAheadUntilThatIsWithdrawn() {
        ReadCache cache = new ReadCache(new ManualClock(), 1 << 20);
        IntStream.range(0, 2000).forEach(number -> cache.put(new Key(number), "old", 1000));
        ReadCache ahead = cache.loadingAhead();

        ahead.put(new Key(-1), "expected", 100_000);
        assertThat(cache.<String>ifPresent(new Key(-1))).isEqualTo("expected");

        long full = cache.usedBytes();
        ahead.withdraw();
        assertThat(cache.<String>ifPresent(new Key(-1))).isNull();
        assertThat(full - cache.usedBytes()).isBetween(100_000L, 101_000L);
    }

    @Test
    void aCacheGivesWayToListsOfFiles() {
        Heap heap = new Heap(3 << 20);
        ReadCache cache = new ReadCache(new ManualClock(), 1 << 20, heap);
        IntStream.range(0, 2000).forEach(number -> cache.put(new Key(number), "footer", 1000));

        heap.keepFromCaches(9 << 18);

        assertThat(cache.usedBytes()).isLessThanOrEqualTo(3 << 17);
    }

    @Test
    void loadsAheadShareHalfTheBudget() {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            ReadCache cache = new ReadCache(scheduler, 1000);
            CompletableFuture<Boolean> end = new CompletableFuture<>();
            CompletableFuture<?> first =
                    cache.loadingAhead().startIfRoom(300, end::join).orElseThrow();
            assertThat(cache.loadingAhead().startIfRoom(300, () -> {})).isEmpty();

            end.complete(true);
            first.join();
            assertThat(cache.loadingAhead().startIfRoom(300, () -> {})).isPresent();
        }
    }
}
