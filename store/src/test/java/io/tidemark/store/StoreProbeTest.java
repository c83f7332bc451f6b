package io.tidemark.store;

import static io.tidemark.store.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.SystemScheduler;
import io.tidemark.store.wrapper.ForwardingStore;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

class StoreProbeTest {
    private final MemoryStore memory = new MemoryStore();

    private void probe(BiPredicate<String, byte[]> putIfAbsent) {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            StoreProbe.check(
                    new ForwardingStore(memory) {
                        @Override
                        public boolean putIfAbsent(String location, byte[] bytes) {
                            return putIfAbsent.test(location, bytes);
                        }
                    },
                    scheduler);
        }
    }

    @Test
    void refusesAStoreThatIgnoresTheCondition() {
        assertFails(
                ErrorCode.INVALID,
                "several writers",
                () -> probe((key, bytes) -> {
                    memory.put(key, bytes);
                    return true;
                }));
    }

    @Test
    void refusesAStoreWhoseLosersStillWrite() {
        assertFails(
                ErrorCode.INVALID,
                "replaced",
                () -> probe((key, bytes) -> {
                    memory.put(key, bytes);
                    return false;
                }));
    }

    @Test
    void refusesAStoreThatDropsWrites() {
        assertFails(ErrorCode.INVALID, "missing", () -> probe((key, bytes) -> false));
    }

    @Test
    void acceptsAWinnerThatMetItsOwnEarlierAttempt() {
        probe((key, bytes) -> {
            memory.putIfAbsent(key, bytes);
            return false;
        });
        assertThat(memory.list("", 9)).isEmpty();
    }
}
