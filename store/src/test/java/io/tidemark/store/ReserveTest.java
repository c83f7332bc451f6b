package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.SystemScheduler;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReserveTest {
    private final SystemScheduler scheduler = new SystemScheduler();
    private long capacity = Long.MAX_VALUE;
    private final ObjectStore store = new ForwardingStore(new MemoryStore()) {
        @Override
        protected <T> T around(RequestKind kind, long bytes, Supplier<T> request) {
            if ((kind == RequestKind.PUT || kind == RequestKind.PUT_IF_ABSENT) && used() + bytes > capacity) {
                throw ErrorCode.UNAVAILABLE.error("No space left on device");
            }
            return request.get();
        }
    };
    private final Reserve reserve = new Reserve(store, scheduler);

    @AfterEach
    void stop() {
        scheduler.close();
    }

    @Test
    void makesRoomForARecordOnlyInAFullStoreAndIsFilledAgain() {
        reserve.fill();
        long whole = used();
        reserve.drawIfFull();
        assertThat(used()).isEqualTo(whole);
        capacity = whole;
        assertThatThrownBy(() -> store.putIfAbsent("log/record", new byte[100])).hasMessageContaining("No space");

        reserve.drawIfFull();

        assertThat(store.putIfAbsent("log/record", new byte[100])).isTrue();
        reserve.fill();
        assertThat(used()).isLessThan(whole);
        capacity = Long.MAX_VALUE;
        reserve.fill();
        assertThat(used()).isEqualTo(whole + 100);
    }

    private long used() {
        return store.list("", Integer.MAX_VALUE).stream()
                .mapToLong(ObjectInfo::size)
                .sum();
    }
}
