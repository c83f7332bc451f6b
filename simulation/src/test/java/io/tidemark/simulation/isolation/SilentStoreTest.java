package io.tidemark.simulation.isolation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.simulation.world.Faults;
import io.tidemark.simulation.world.SimulatedProcess;
import io.tidemark.simulation.world.World;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Upload;
import io.tidemark.store.health.ClusterHealth;
import io.tidemark.store.health.StoreHealth;
import io.tidemark.store.health.WatchedStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.HedgedStore;
import io.tidemark.store.wrapper.RequestKind;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

/** A server's only store leaves its connections open, and answers late or never. */
class SilentStoreTest {
    private final World world = new World(1, null);
    private final SimulatedProcess server = new SimulatedProcess(world, new Faults(world), "server");
    private boolean answersStats;
    private Duration delay = Duration.ZERO;
    private final WatchedStore watched = new WatchedStore(
            new ForwardingStore(new MemoryStore()) {
                @Override
                protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
                    server.sleep(kind == RequestKind.STAT && answersStats ? Duration.ZERO : delay);
                    return request.get();
                }
            },
            server,
            null);
    private final StoreHealth health = new ClusterHealth(
            server, List.of(watched), List.of(), List.of(watched), _ -> watched, _ -> watched, () -> {});
    private final ObjectStore store = new HedgedStore(
            new ForwardingStore(watched) {
                @Override
                public StoreHealth health() {
                    return health;
                }
            },
            server);
    private final List<Runnable> requests = List.of(
            () -> store.get("a"),
            () -> store.stat("a"),
            () -> store.read(new Slice("a", 0, 1)),
            () -> store.list("log/t/checkpoints/", 1),
            () -> store.put("b", new byte[1]),
            () -> store.putIfAbsent("catalog/t", new byte[1]),
            () -> store.putIfAbsent("log/t/slots/1", new byte[1]),
            () -> {
                try (Upload upload = store.upload("c")) {
                    upload.finish();
                }
            });

    @Test
    void everyWaitEndsSoonAfterTenSecondsAndTheStoreIsUsedOnceItIsBack() {
        tell(() -> {
            delay = Duration.ofMinutes(2);
            long startNanos = server.nanoTime();
            server.map(
                    requests,
                    requests.size(),
                    request -> assertThatThrownBy(request::run).hasMessageContaining("does not answer"));
            assertThat(server.since(startNanos)).isBetween(Duration.ofSeconds(10), Duration.ofSeconds(12));

            delay = Duration.ZERO;
            requests.forEach(Runnable::run);
        });
    }

    @Test
    void aStoreThatIsOnlySlowIsWaitedFor() {
        tell(() -> {
            delay = Duration.ofSeconds(8);
            requests.forEach(Runnable::run);
        });
    }

    @Test
    void aStoreThatAnswersOnlyReadsIsSilentToASequencer() {
        tell(() -> {
            answersStats = true;
            delay = Duration.ofMinutes(2);
            server.start(() -> watched.putIfAbsent("log/t/slots/1", new byte[1]));
            assertThat(isSilentAfterThreeLooks()).isTrue();

            // Now it is only that one put which hangs.
            delay = Duration.ZERO;
            assertThat(isSilentAfterThreeLooks()).isFalse();
        });
    }

    private boolean isSilentAfterThreeLooks() {
        boolean silent = false;
        for (int look = 0; look < 3; look++) {
            server.sleep(Duration.ofMillis(500));
            watched.stat("a");
            silent = !health.silences().isEmpty();
        }
        return silent;
    }

    private void tell(Runnable script) {
        world.runUntil(server.launch(() -> {
            store.put("a", new byte[1]);
            script.run();
        }));
    }
}
