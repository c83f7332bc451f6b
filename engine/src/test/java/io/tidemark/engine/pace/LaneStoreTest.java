package io.tidemark.engine.pace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidemark.store.MemoryStore;
import io.tidemark.store.Place;
import io.tidemark.store.wrapper.ForwardingStore;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LaneStoreTest {
    private final SteppingClock clock = new SteppingClock();
    private final LaneStore store = new LaneStore(
            new ForwardingStore(new MemoryStore()) {
                @Override
                public Place placeOf(String location) {
                    return location.startsWith("apart/") ? Place.APART_FROM_INGEST : Place.WITH_INGEST;
                }
            },
            clock);

    @Test
    void eachKindOfStoreHasItsOwnRate() {
        store.setRates(10, 100);
        IntStream.range(0, 100).forEach(i -> store.stat("apart/x"));
        assertThat(clock.seconds()).isCloseTo(1, within(0.02));
        IntStream.range(0, 11).forEach(i -> store.stat("shared/x"));
        assertThat(clock.seconds()).isCloseTo(2, within(0.02));
    }

    @Test
    void tellsWhichStoresItHasJustUsed() {
        store.stat("shared/x");
        assertThat(store.use()).isEqualTo(new StoreUse(0, true, false));
        store.stat("apart/x");
        assertThat(store.use()).isEqualTo(new StoreUse(0, true, true));
        clock.sleep(Duration.ofSeconds(2));
        store.stat("apart/x");
        assertThat(store.use().onlyApart()).isTrue();
    }

    @Test
    void deletesFromBothKinds() {
        List<String> names = List.of("apart/x", "shared/x");
        names.forEach(name -> store.put(name, new byte[1]));
        store.delete(names);
        assertThat(names).allMatch(name -> store.stat(name).isEmpty());
    }
}
