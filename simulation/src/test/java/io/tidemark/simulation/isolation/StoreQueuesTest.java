package io.tidemark.simulation.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Errand;
import io.tidemark.core.Urgency;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.isolation.StoreQueues;
import io.tidemark.engine.isolation.Writers;
import io.tidemark.simulation.world.Faults;
import io.tidemark.simulation.world.SimulatedProcess;
import io.tidemark.simulation.world.World;
import io.tidemark.store.Capabilities;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.gate.Gate;
import io.tidemark.store.gate.Gates;
import io.tidemark.store.gate.Prefix;
import io.tidemark.store.wrapper.ForwardingStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server steers workers that always have more requests, against modelled stores. A commit is five requests in turn. */
class StoreQueuesTest {
    private static final int SLOTS = 16;
    private static final String OWN = "tables/t/uploads/x";
    private static final String DATA = "tables/t/work/x";
    private static final String LAKE = "s3://lake/t/x";
    private static final String ON_AWS = "s3://aws/t/x";

    /** Each request travels, and then waits for one of the store's cores. */
    private final class Model {
        final PriorityQueue<Long> busyUntil = new PriorityQueue<>();
        int cores = 8;
        double travelMillis = 1;
        double spread = 0.2;
        double shareStalled;

        void answer(double meanMillis) {
            process.sleep(Duration.ofNanos(
                    (long) (1e6 * travelMillis * Math.exp(spread * world.dice().nextGaussian()))));
            if (shareStalled > 0 && world.dice().chance(shareStalled)) {
                process.sleep(Duration.ofMillis(40));
            }
            long start = world.nanos();
            while (busyUntil.size() >= cores) {
                start = Math.max(start, busyUntil.remove());
            }
            long end = start + (long) (1e6 * meanMillis * world.dice().nextDouble(0.5, 1.5));
            busyUntil.add(end);
            process.sleep(Duration.ofNanos(end - world.nanos()));
        }

        void becomeDistant(int withCores) {
            cores = withCores;
            travelMillis = 30;
            spread = 0.69;
        }
    }

    private record Seen(double commitP99, double readsPerSecond) {}

    private final World world = new World(1, null);
    private final SimulatedProcess process = new SimulatedProcess(world, new Faults(world), "all");
    private final Model own = new Model();
    private final Model other = new Model();
    private final List<Long> commitNanos = new ArrayList<>();
    private List<Writers> writers = List.of();
    private boolean building;
    private int reads;
    private int pings;

    private final ObjectStore stores = new ForwardingStore(new MemoryStore()) {
        @Override
        public Capabilities capabilitiesOf(String location) {
            return location.startsWith("s3://aws")
                    ? Capabilities.AWS
                    : Capabilities.selfHosted(
                            location.startsWith("s3:") || location.contains("/work/") ? "other" : "own");
        }

        @Override
        public byte[] get(String location) {
            modelOf(location).answer(5);
            reads++;
            return new byte[0];
        }

        @Override
        public void put(String location, byte[] bytes) {
            modelOf(location).answer(1);
        }

        @Override
        public void ping(String location) {
            pings++;
            modelOf(location).answer(0.5);
        }

        private Model modelOf(String location) {
            return capabilitiesOf(location).queue().equals(Optional.of("own")) ? own : other;
        }
    };

    private final StoreQueues queues = new StoreQueues(process, stores, new StoreQueues.Workers() {
        @Override
        public boolean haveTasks() {
            return building;
        }

        @Override
        public boolean haveLongTasks() {
            return building;
        }

        @Override
        public Duration betweenNews() {
            return Duration.ofMillis(100);
        }
    });

    StoreQueuesTest() {
        queues.watch(new Lifetime(process), () -> writers);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aSmallStoreStaysBusyWithNoLongQueue(int workers) {
        commit(OWN, new Writers(true, null));

        assertKeepsThePromise(() -> build(OWN, workers), 0.7 * 1600);
    }

    @Test
    void aFollowedTablesWritersGetTheSameRoom() {
        commit(LAKE, new Writers(false, LAKE));

        assertKeepsThePromise(() -> build(LAKE, 2), 0.7 * 1600);
        assertThat(queues.rooms()).containsOnlyKeys("other");
    }

    @Test
    void aQuickStoreGetsAllThatItHasRoomForUntilAFewPingsAreLate() {
        other.cores = 1000;
        commit(LAKE, new Writers(false, LAKE));
        Gates limits = build(LAKE, 1);
        watch(20);
        assertThat(limits.leastLimit()).isGreaterThanOrEqualTo(4 * SLOTS);

        other.shareStalled = 0.06;
        watch(5);
        assertThat(limits.leastLimit()).isLessThan(SLOTS);
    }

    @Test
    void writersThatNoServerKnowsOfWaitManyTimesAsLong() {
        commit(OWN);
        Seen idle = watch(30);
        build(OWN, 1);

        assertThat(watch(10).commitP99).isGreaterThan(3 * idle.commitP99);
        assertThat(pings).isZero();
    }

    @Test
    void aDistantStoresRandomTimesDoNotPassForAQueue() {
        own.becomeDistant(1000);
        build(OWN, 1);
        Seen free = watch(10);
        commit(OWN, new Writers(true, null));

        assertThat(watch(100).readsPerSecond).isGreaterThan(0.93 * free.readsPerSecond);
    }

    @Test
    void aDistantStoreThatSlowsByItselfDoesNotStopTheWorkers() {
        own.becomeDistant(1000);
        commit(OWN, new Writers(true, null));
        build(OWN, 1);
        Seen before = watch(12);
        own.travelMillis *= 1.5;

        assertThat(watch(20).readsPerSecond).isGreaterThan(0.8 * before.readsPerSecond / 1.5);
    }

    @Test
    void aDistantStoresQueueShowsThroughItsRandomTimes() {
        own.becomeDistant(4);
        commit(OWN, new Writers(true, null));

        assertKeepsThePromise(() -> build(OWN, 2), 0.8 * 800);
    }

    @Test
    void theLimitFollowsAStoreThatShrinksAndThenMovesAway() {
        commit(OWN, new Writers(true, null));
        Seen idle = watch(60);
        build(OWN, 1);
        watch(10);
        own.cores = 3;
        watch(1);
        assertThat(watch(60).commitP99).isLessThan(1.2 * idle.commitP99);

        own.becomeDistant(1000);
        watch(40);
        assertThat(watch(10).readsPerSecond).isGreaterThan(1300);
    }

    @Test
    void aStoreThatNoCommitUsesHasNoLimitUntilLookupsWaitThere() {
        commit(OWN, new Writers(true, ON_AWS));
        other.cores = 2;
        Gates limits = build(DATA, 1);
        assertThat(watch(5).readsPerSecond).isGreaterThan(390);
        assertThat(queues.rooms()).containsOnlyKeys("own");
        assertThat(limits.leastLimit()).isZero();

        new Lifetime(process).repeat("Looking up", Duration.ofSeconds(1), queues::noteLookup);
        watch(15);
        assertThat(watch(10).readsPerSecond).isGreaterThan(390);
        assertThat(limits.leastLimit()).isBetween(10, 30);
    }

    @Test
    void oneStoreAmongManyDoesNotGetAllOfAWorkersRequests() {
        AtomicInteger inFlight = new AtomicInteger();
        ObjectStore many = new ForwardingStore(new MemoryStore()) {
            @Override
            public Capabilities capabilitiesOf(String location) {
                return Capabilities.selfHosted(location);
            }

            @Override
            public byte[] get(String location) {
                inFlight.addAndGet(location.equals("slow") ? 1 : 0);
                process.sleep(Duration.ofSeconds(location.equals("slow") ? 9 : 0));
                return new byte[0];
            }
        };
        Gates gates = new Gates(process);
        gates.setSlots(8);
        var unused = process.launch(() -> {
            IntStream.range(0, 99).forEach(store -> read(gates, many, "store-" + store));
            IntStream.range(0, 400).forEach(_ -> process.launch(() -> read(gates, many, "slow")));
        });
        watch(1);

        assertThat(inFlight).hasValue(8);
    }

    @Test
    void aServerPingsOnlyWhileWorkersHaveTasks() {
        commit(OWN, new Writers(true, null));
        watch(60);

        assertThat(pings).isZero();
    }

    private void assertKeepsThePromise(Runnable build, double leastReadsPerSecond) {
        Seen idle = watch(300);
        build.run();
        Seen busy = watch(150);

        assertThat(busy.commitP99).isLessThan(1.2 * idle.commitP99);
        assertThat(busy.readsPerSecond).isGreaterThan(leastReadsPerSecond);
    }

    private void commit(String location, Writers... known) {
        writers = List.of(known);
        new Lifetime(process).repeat("Writing", Duration.ofMillis(50), () -> {
            var unused = process.launch(() -> {
                long start = world.nanos();
                process.sleep(world.dice().millis(15, 40));
                for (int request = 0; request < 5; request++) {
                    stores.put(location, new byte[0]);
                }
                commitNanos.add(world.nanos() - start);
            });
        });
    }

    /** Returns the last worker's limits. */
    private Gates build(String location, int workers) {
        building = true;
        Gates limits = new Gates(process);
        limits.setSlots(SLOTS);
        limits.heed("server", queues.rooms());
        new Lifetime(process).repeat("Polling", Duration.ofMillis(100), () -> limits.heed("server", queues.rooms()));
        for (int thread = 0; thread < 4 * SLOTS; thread++) {
            new Lifetime(process).repeat("Reading", Duration.ZERO, () -> read(limits, stores, location));
        }
        return workers == 1 ? limits : build(location, workers - 1);
    }

    private static void read(Gates gates, ObjectStore store, String location) {
        Gate gate = gates.of(store.capabilitiesOf(location));
        try (Gate.Request request = gate.request(Prefix.of(location, false), 0, Errand.of(Urgency.BUILD));
                var _ = request.enter()) {
            store.get(location);
        }
    }

    private Seen watch(int seconds) {
        commitNanos.clear();
        reads = 0;
        world.runUntil(process.start(() -> process.sleep(Duration.ofSeconds(seconds))));
        long p99 = commitNanos.stream()
                .sorted()
                .skip(commitNanos.size() * 99L / 100)
                .findFirst()
                .orElse(0L);
        return new Seen(p99 / 1e6, reads / (double) seconds);
    }
}
