package io.tidemark.store.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.MissingObjectException;
import io.tidemark.core.StoreFault;
import io.tidemark.core.SystemScheduler;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.health.WatchedStore;
import io.tidemark.store.wrapper.ForwardingStore;
import java.util.List;
import org.junit.jupiter.api.Test;

class LastReadsTest {
    private boolean away;

    @Test
    void anEarlierReadIsUsedOnlyWhileTheStoreIsAway() {
        ObjectStore folder = new ForwardingStore(new MemoryStore()) {
            @Override
            protected ObjectStore holder(String location) {
                if (away) {
                    throw WatchedStore.unclaimed("folder");
                }
                return inner;
            }
        };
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
