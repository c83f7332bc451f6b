package io.tidemark.engine.cluster.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.task.Lane;
import io.tidemark.store.Capabilities;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LanesTest {
    private static final Message.Assignments STOP =
            new Message.Assignments(List.of(), false, Duration.ofMinutes(5).toNanos(), null);
    private static final Message.Assignments GO = new Message.Assignments(List.of(), false, 0, null);

    private final ThreadLocal<Boolean> lowered = ThreadLocal.withInitial(() -> false);
    private final AtomicBoolean starved = new AtomicBoolean();
    private final SystemScheduler scheduler = new SystemScheduler(() -> lowered.set(true), starved::get);
    private final ObjectStore stores = new ForwardingStore(new MemoryStore()) {
        @Override
        public Capabilities capabilitiesOf(String location) {
            return location.equals("upload") ? Capabilities.selfHosted(location) : Capabilities.AWS;
        }
    };
    private final Lanes lanes = new Lanes(
            new NodeContext(
                    scheduler,
                    stores,
                    new ReadCache(scheduler, 1 << 20),
                    (_, _, _) -> new byte[0],
                    new SimpleMeterRegistry(),
                    Settings.DEFAULT),
            4,
            scheduler,
            UnaryOperator.identity());
    private final NodeContext build = lanes.contextOf(Lane.BUILD);

    @AfterEach
    void stop() {
        scheduler.close();
    }

    @Test
    void aWriteOnAnotherMachineHoldsNothing() {
        lanes.heed("server", false, STOP);

        build.scheduler().giveWay();
        assertThat(build.store().stat("upload")).isEmpty();
    }

    @Test
    void aWriteOnThisMachineHoldsTheTasks() {
        lanes.heed("server", true, STOP);

        assertWaitsUntilLifted(scheduler.start(build.scheduler()::giveWay));
    }

    @Test
    void onlyUpkeepThatIsBehindEscapesTheLowPriority() {
        assertThat(Lane.values()).allMatch(lane -> forksAtLowPriority(lane, false));
        assertThat(Lane.values())
                .filteredOn(lane -> forksAtLowPriority(lane, true))
                .containsExactly(Lane.READ, Lane.BUILD);
    }

    @Test
    void aTaskThatStarvesBeginsAgainAtTheUsualPriority() {
        List<Boolean> low = new CopyOnWriteArrayList<>();

        lanes.start(
                        Lane.BUILD,
                        () -> lanes.run(Lane.BUILD, node -> {
                            low.add(lowered.get());
                            starved.set(true);
                            node.scheduler().giveWay();
                            return true;
                        }))
                .join();

        assertThat(low).containsExactly(true, false);
    }

    private boolean forksAtLowPriority(Lane lane, boolean behind) {
        lanes.heed("server", true, new Message.Assignments(List.of(), behind, 0, null));
        CompletableFuture<Boolean> seen = new CompletableFuture<>();
        lanes.start(lane, () -> lanes.contextOf(lane).scheduler().start(() -> seen.complete(lowered.get())))
                .join();
        return seen.join();
    }

    private void assertWaitsUntilLifted(CompletableFuture<?> held) {
        assertThat(scheduler.awaitDone(held, Duration.ofMillis(100))).isFalse();
        lanes.heed("server", true, GO);
        held.join();
    }
}
