package io.tidemark.engine.cluster.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.commit.Commit;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.PartWriter;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.health.ClusterHealth;
import io.tidemark.store.health.StoreHealth;
import io.tidemark.store.health.WatchedStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Two servers, each with its own links to a main store and an upload store. */
@Tag("slow")
class StepDownPolicyTest {
    private final class Link extends ForwardingStore {
        private volatile boolean cut;
        private volatile boolean silent;
        private volatile boolean full;
        private volatile Duration logPutTime = Duration.ZERO;
        private final AtomicInteger refused = new AtomicInteger();
        private final AtomicBoolean losesNextLogPut = new AtomicBoolean();

        Link() {
            super(objects);
        }

        @Override
        protected ObjectStore holder(String location) {
            if (cut) {
                refused.incrementAndGet();
                throw ErrorCode.UNAVAILABLE.error("503");
            }
            return inner;
        }

        @Override
        protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
            while (silent) {
                scheduler.sleep(Duration.ofMillis(50));
            }
            return request.get();
        }

        @Override
        protected <T> T around(RequestKind kind, long bytes, Supplier<T> request) {
            if (full && kind != RequestKind.READ) {
                throw ErrorCode.UNAVAILABLE.error("No space left");
            }
            if (kind == RequestKind.PUT_IF_ABSENT) {
                scheduler.sleep(logPutTime);
            }
            return request.get();
        }

        @Override
        public void put(String location, byte[] bytes) {
            if (location.startsWith("log/")) {
                scheduler.sleep(losesNextLogPut.getAndSet(false) ? Duration.ofDays(1) : logPutTime);
            }
            super.put(location, bytes);
        }
    }

    private final SystemScheduler scheduler = new SystemScheduler();
    private final ObjectStore objects = new MemoryStore();
    private final Map<String, Link> links = Map.of("a", new Link(), "b", new Link());
    private final Map<String, Link> uploadLinks = Map.of("a", new Link(), "b", new Link());
    private final Map<String, Server> servers = new ConcurrentHashMap<>();
    private TableSpec table;
    private String first;

    @BeforeEach
    void start() {
        links.forEach(this::startServer);
        Schema schema = Schemas.create(List.of(new ColumnDefinition("n", "long", false)), List.of());
        table = servers.get("a")
                .createTable(new TableDefinition("t", schema, Retention.DEFAULT))
                .spec();
        commit("a");
        first = sequencer();
    }

    @AfterEach
    void stop() {
        servers.values().forEach(Server::close);
        scheduler.close();
    }

    @Test
    void aSequencerThatAloneCannotReadUploadsGivesUpTheTable() {
        uploadLinks.get(first).cut = true;

        commit(first);

        assertThat(sequencer()).isNotEqualTo(first);
        assertThat(servers.get(first).unfitness()).get().asString().contains("503", "It works for " + sequencer());
    }

    @Test
    void aSequencerWhoseMainStoreAloneFallsSilentGivesUpTheTable() {
        String other = first.equals("a") ? "b" : "a";
        commit(other);
        links.get(first).silent = true;

        await().atMost(Duration.ofSeconds(30))
                .until(() -> servers.get(first).unfitness().isPresent());

        commit(other);
        assertThat(servers.get(other).table("t").leader().url()).isEqualTo(other);
        links.get(first).silent = false;
    }

    @Test
    void aSequencerWhoseLogPutsAloneTakeSecondsGivesUpTheTable() {
        links.get(first).logPutTime = Duration.ofSeconds(4);

        await().atMost(Duration.ofMinutes(1))
                .until(() -> commit(first) > 0 && !sequencer().equals(first));
    }

    @Test
    void slownessThatComesWithTheTableMovesItOnlyOnce() {
        links.values().forEach(link -> link.logPutTime = Duration.ofMillis(1300));
        await().atMost(Duration.ofMinutes(1))
                .until(() -> commit(first) > 0 && !sequencer().equals(first));
        String second = sequencer();

        await().during(Duration.ofSeconds(16)).atMost(Duration.ofMinutes(1)).until(() -> commit(second) > 0);

        assertThat(servers.get(second).unfitness()).isEmpty();
        assertThat(sequencer()).isEqualTo(second);
    }

    @Test
    void aStoreThatComesBackForAllMovesNoTable() {
        uploadLinks.values().forEach(link -> link.cut = true);
        CompletableFuture<?> waiting = scheduler.start(() -> commit(first));
        Link other = uploadLinks.get(first.equals("a") ? "b" : "a");
        await().atMost(Duration.ofMinutes(1)).until(() -> other.refused.get() > 0);

        uploadLinks.values().forEach(link -> link.cut = false);

        await().during(Duration.ofSeconds(3))
                .until(() -> servers.get(first).unfitness().isEmpty());
        scheduler.await(waiting);
        assertThat(sequencer()).isEqualTo(first);
    }

    @Test
    void oneUnansweredLogPutFailsNothing() {
        links.get(first).losesNextLogPut.set(true);

        commit(first);

        assertThat(sequencer()).isEqualTo(first);
    }

    @Test
    void onAFullStoreNobodyStandsDownAndCleanupEndsWithTheReason() {
        links.values().forEach(link -> link.full = true);

        assertThatThrownBy(() -> servers.get(first).execute("t", new Clean(0L, false)))
                .hasMessageContaining("No space left");
        assertThat(servers.values()).allMatch(server -> server.unfitness().isEmpty());

        links.values().forEach(link -> link.full = false);
        commit(first);
    }

    private void startServer(String url, Link link) {
        WatchedStore watched = new WatchedStore(link, scheduler, null);
        WatchedStore uploads = new WatchedStore(uploadLinks.get(url), scheduler, null);
        StoreHealth health = new ClusterHealth(
                scheduler,
                List.of(watched, uploads),
                List.of(),
                List.of(watched),
                _ -> watched,
                _ -> watched,
                () -> {});
        ObjectStore store = new ForwardingStore(watched) {
            @Override
            protected ObjectStore holder(String location) {
                return location.contains("/uploads/") ? uploads : inner;
            }

            @Override
            public StoreHealth health() {
                return health;
            }
        };
        NodeContext node = new NodeContext(
                scheduler,
                store,
                new ReadCache(scheduler, 0),
                (to, message, _) -> servers.get(to).handle(message),
                new SimpleMeterRegistry(),
                Settings.DEFAULT);
        servers.put(url, new Server(node, url, new ImportPolicy(List.of(), List.of()), new Membership() {
            @Override
            public List<String> liveServers() {
                return List.of("a", "b");
            }
        }));
        servers.get(url).start();
    }

    private long commit(String through) {
        String part = new PartWriter(objects, scheduler)
                .write(
                        table,
                        PartKind.ROWS,
                        List.<Object[]>of(new Object[] {1L}).iterator());
        return servers.get(through).execute("t", new Commit(part, List.of(part), List.of(), false));
    }

    private String sequencer() {
        return servers.get("a").table("t").leader().url();
    }
}
