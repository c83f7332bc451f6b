package io.tidemark.engine.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.liveness.Readers;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CacheWarmerTest {
    private final AtomicInteger reads = new AtomicInteger();
    private final AtomicInteger inFlight = new AtomicInteger();
    private final AtomicInteger mostInFlight = new AtomicInteger();

    @Test
    void aFewDozenDirectoriesAreReadTwoAtATime() {
        try (HandDrivenTable table = new HandDrivenTable()) {
            IntStream.range(0, 16).forEach(i -> table.upsert(new Object[] {"id" + i, "A", 1L}));
            ObjectStore watched = new ForwardingStore(table.store) {
                @Override
                protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
                    reads.incrementAndGet();
                    mostInFlight.accumulateAndGet(inFlight.incrementAndGet(), Math::max);
                    table.scheduler.sleep(Duration.ofMillis(5));
                    inFlight.decrementAndGet();
                    return request.get();
                }
            };

            new CacheWarmer(Readers.of(table.contextWithCache(16 << 20)).through(watched), 1)
                    .loadDirectories(table.fresh());
        }

        assertThat(reads).hasValue(32);
        assertThat(mostInFlight).hasValueLessThanOrEqualTo(2);
    }
}
