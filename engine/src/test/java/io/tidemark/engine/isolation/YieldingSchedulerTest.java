package io.tidemark.engine.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Urgency;
import io.tidemark.store.Capabilities;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.gate.Gates;
import io.tidemark.store.gate.Room;
import io.tidemark.store.wrapper.ForwardingStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class YieldingSchedulerTest {
    private final SteppingClock clock = new SteppingClock();
    private final YieldingScheduler standstill = new YieldingScheduler(clock, 0.75);

    @Test
    void aStopEndsByItself() {
        standstill.set("a", Duration.ofMillis(100));
        standstill.giveWay();
        standstill.giveWay();
        assertThat(clock.seconds()).isEqualTo(0.1);
    }

    @Test
    void aServerLiftsOnlyItsOwnStop() {
        standstill.set("a", Duration.ofMillis(100));
        standstill.set("b", Duration.ofMillis(40));
        standstill.set("a", Duration.ZERO);
        standstill.giveWay();
        assertThat(clock.seconds()).isEqualTo(0.04);
    }

    @Test
    void aWaitingThreadKeepsToAStopThatWasExtended() {
        standstill.set("a", Duration.ofMillis(100));
        clock.afterSleep = () -> {
            clock.afterSleep = () -> {};
            standstill.set("a", Duration.ofMillis(100));
        };
        standstill.giveWay();
        assertThat(clock.seconds()).isEqualTo(0.2);
    }

    @Test
    void serversThatTakeTurnsDoNotStopAWorkerForGood() {
        List<String> servers = List.of("a", "b", "c");
        AtomicInteger turn = new AtomicInteger();
        clock.afterSleep = () -> {
            if (clock.seconds() < 60) {
                standstill.set(servers.get(turn.getAndIncrement() % servers.size()), Duration.ofMillis(100));
            }
        };
        clock.afterSleep.run();
        standstill.giveWay();
        assertThat(clock.seconds()).isBetween(3.0, 5.0);

        clock.afterSleep = () -> {};
        clock.sleep(Duration.ofSeconds(1));
        double rested = clock.seconds();
        standstill.set("a", Duration.ofMillis(100));
        standstill.giveWay();
        assertThat(clock.seconds()).isGreaterThan(rested);
    }

    @Test
    void aThreadOffersItsCoreNowAndThenWhileStopsKeepComing() {
        work(100);
        assertThat(clock.coreOffers).isZero();

        standstill.set("a", Duration.ofMillis(100));
        standstill.giveWay();
        standstill.set("a", Duration.ZERO);
        work(100);
        assertThat(clock.coreOffers).isBetween(30, 40);

        clock.sleep(Duration.ofMinutes(1));
        standstill.set("a", Duration.ZERO);
        clock.coreOffers = 0;
        work(100);
        assertThat(clock.coreOffers).isZero();
    }

    private void work(int tenthsOfAMillisecond) {
        for (int i = 0; i < tenthsOfAMillisecond; i++) {
            clock.sleep(Duration.ofNanos(100_000));
            standstill.giveWay();
        }
    }

    @Test
    void storeRequestsAndTheItemsOfAMapGiveWay() {
        standstill.set("a", Duration.ofMillis(100));
        ObjectStore folder = new ForwardingStore(new MemoryStore()) {
            @Override
            public Capabilities capabilitiesOf(String location) {
                return Capabilities.FOLDER;
            }
        };
        Gates gates = new Gates(clock);
        gates.heed("a", Map.of(Capabilities.FOLDERS, new Room(0, 0, false)));
        new LaneStore(folder, standstill, gates, () -> Urgency.BUILD).stat("x");
        assertThat(clock.seconds()).isEqualTo(0.1);

        standstill.set("a", Duration.ofMillis(100));
        assertThat(standstill.map(List.of(1), 1, item -> clock.seconds())).containsExactly(0.2);
    }
}
