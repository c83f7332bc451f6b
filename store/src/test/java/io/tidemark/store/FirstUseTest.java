package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.MissingObjectException;
import io.tidemark.core.SystemScheduler;
import io.tidemark.store.OwnerRecords.Owner;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A worker checks each data store when it first uses it. */
class FirstUseTest {
    private static final URI MAIN = bucket("main");
    private static final List<URI> DATA =
            IntStream.range(0, 8).mapToObj(i -> bucket("data-" + i)).toList();
    private static final URI USED = DATA.get(0);
    private static final String FILE = IntStream.range(0, 1000)
            .mapToObj(i -> "tables/t/work/" + i)
            .filter(name -> ClusterStore.dataStoreIndex(name, DATA.size() + 1) == 1)
            .findFirst()
            .orElseThrow();

    enum Mishap {
        EMPTIED,
        SWAPPED_WITH_ANOTHER,
        TAKEN_BY_A_COPY
    }

    private final SystemScheduler scheduler = new SystemScheduler();
    private final Map<URI, ObjectStore> buckets = new ConcurrentHashMap<>();
    private final List<URI> asked = new CopyOnWriteArrayList<>();
    private final Semaphore changes = new Semaphore(0);
    private final StoreConfig layout = new StoreConfig(MAIN, null, DATA);

    @BeforeEach
    void establish() {
        Stores.establish(layout, this::at, scheduler);
    }

    @AfterEach
    void stop() {
        scheduler.close();
    }

    @Test
    void onlyTheFirstNodeAsksEveryStoreAtItsStart() {
        startWorker();
        assertThat(asked).containsAll(DATA);

        asked.clear();
        ClusterStore worker = startWorker();
        worker.health().troubles();
        assertThat(asked).containsOnly(MAIN);

        worker.put(FILE, new byte[1]);
        assertThat(asked).containsOnly(MAIN, USED);
        // The claim, two for the owner, and the put between two looks at the claim.
        assertThat(asked).filteredOn(USED::equals).hasSize(6);
    }

    @ParameterizedTest
    @EnumSource
    void aStoreThatIsNotTheClustersIsNeverWrittenTo(Mishap mishap) {
        startWorker();
        switch (mishap) {
            case EMPTIED -> buckets.put(USED, new MemoryStore());
            case SWAPPED_WITH_ANOTHER -> buckets.put(USED, at(DATA.get(1)));
            case TAKEN_BY_A_COPY -> {
                OwnerRecords records = new OwnerRecords(at(USED));
                URI copy = StoreConfig.address("file:///absent/copy");
                records.append(records.list(), new Owner(new StorePlace.Main(copy, "", ""), USED, "mark", true));
            }
        }
        List<ObjectInfo> before = at(USED).list("", Integer.MAX_VALUE);
        ClusterStore worker = startWorker();

        assertThatThrownBy(() -> worker.put(FILE, new byte[1])).hasMessageContaining("data-0");
        assertThat(at(USED).list("", Integer.MAX_VALUE)).isEqualTo(before);
        assertThatThrownBy(() -> worker.get(FILE)).isNotInstanceOf(MissingObjectException.class);
    }

    @Test
    void aWorkerWithNoServerTurnsDownABidForEveryStoreThoughItsMainStoreIsAway() throws InterruptedException {
        startWorker();
        ClusterStore worker = startWorker();
        at(MAIN).delete(List.of(LayoutDescriptor.CLAIM));
        StorePlace.Main copy = new StorePlace.Main(bucket("copy"), "", "");
        List<OwnerRecords> all =
                DATA.stream().map(this::at).map(OwnerRecords::new).toList();
        all.forEach(records -> records.append(records.list(), new Owner(copy, USED, "mark", false)));

        changes.drainPermits();
        AtomicBoolean served = new AtomicBoolean();

        worker.keepWatching(() -> served.getAndSet(true));

        assertThat(changes.tryAcquire(DATA.size(), 1, TimeUnit.MINUTES)).isTrue();
        assertThat(all).allMatch(records -> records.read(records.list().get(0)).settled());
    }

    private ClusterStore startWorker() {
        ClusterStore worker = Stores.joined(layout, this::counted, scheduler);
        worker.acquireOnUse();
        return worker;
    }

    private ObjectStore counted(URI address) {
        return new ForwardingStore(at(address)) {
            @Override
            protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
                asked.add(address);
                return request.get();
            }

            @Override
            public boolean putIfAbsent(String location, byte[] bytes) {
                boolean created = super.putIfAbsent(location, bytes);
                changes.release(created ? 1 : 0);
                return created;
            }
        };
    }

    private ObjectStore at(URI address) {
        return buckets.computeIfAbsent(address, unused -> new MemoryStore());
    }

    private static URI bucket(String name) {
        return StoreConfig.address("s3://" + name + "/?endpoint=http://stores.invalid");
    }
}
