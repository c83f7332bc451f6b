package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.MissingObjectException;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.cluster.identity.Proofs;
import io.tidemark.node.http.HttpTransport;
import io.tidemark.node.http.Security;
import io.tidemark.store.FolderStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.CountingStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import io.tidemark.timeline.log.Smile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes on a copy of a store, which still lists the original's servers. */
@Tag("slow")
class CopiedStoreTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final SystemScheduler scheduler = new SystemScheduler();
    private TestCluster live;
    private TestCluster copy;

    @BeforeEach
    void open(@TempDir Path dir) {
        live = new TestCluster(dir.resolve("live"));
        copy = new TestCluster(dir.resolve("copy"));
    }

    @AfterEach
    void close() {
        copy.close();
        live.close();
        scheduler.close();
    }

    @Test
    void aCopyThatWasMadeWhileTheNodesRanIsAClusterOfItsOwn() {
        Api server = live.start("both", "--name", "live");
        Api table = server.createTable("t", "", "n int");
        IntStream.range(0, 4).forEach(n -> table.write("n\n" + n + "\n"));
        table.buildIndex("i", "n");
        sync(live.store(), copy.store());

        Api trial = copy.start("both", "--name", "trial");
        Api.eventually().until(() -> trial.table("t").delete("").status() == 200);

        assertThat(table.get("/rows").rows()).hasSize(4);
        assertThat(trial.table("t").get("/rows").status()).isEqualTo(404);
        assertThat(running(server)).hasSize(2).noneMatch(name -> name.startsWith("trial"));
        assertThat(running(trial))
                .noneMatch(name -> name.startsWith("live") || server.url().endsWith(name));
    }

    @Test
    void noInternalRouteAnswersACallerThatHasShownNothing() {
        String url = live.start("both").url();
        try (HttpTransport stranger = new HttpTransport(Security.NONE)) {
            for (String route : List.of("call", "piece", "greeting", "call?pass=guessed")) {
                assertThatThrownBy(() -> stranger.call(url, "/internal/v1/" + route, new byte[0], PATIENCE))
                        .hasMessageMatching(".*(has not shown|must introduce).*");
            }
        }
    }

    @Test
    void aCallerThatHasAllTheOriginalsObjectsIsStillAStranger() {
        String url = live.start("server").url();
        ObjectStore synced = new ForwardingStore(new FolderStore(copy.store())) {
            @Override
            public Optional<ObjectInfo> stat(String location) {
                sync(live.store(), copy.store());
                return super.stat(location);
            }
        };
        try (HttpTransport same = transportOn(new FolderStore(live.store()));
                HttpTransport other = transportOn(synced)) {
            assertThat(same.healthy(url, PATIENCE)).isTrue();
            assertThat(other.healthy(url, PATIENCE)).isFalse();
        }
    }

    @Test
    void aCallerThatAWorkersServerKnowsGetsItsPiecesWithNoNewProof() {
        String server = live.start("server").url();
        String worker = live.start("worker").url();
        Api.eventually().untilAsserted(() -> {
            CountingStore counted = new CountingStore(new FolderStore(live.store()));
            try (HttpTransport peer = transportOn(counted)) {
                assertThat(peer.healthy(server, PATIENCE)).isTrue();
                peer.askWorker(worker, Smile.write(Map.of("slices", List.of())), PATIENCE);
                assertThat(counted.count(RequestKind.STAT).requests()).isOne();
            }
        });
    }

    @Test
    void aCallerThatOnlyACopysServerKnowsGetsNoPieces() {
        live.start("server");
        String worker = live.start("worker").url();
        sync(live.store(), copy.store());
        String serverOfCopy = copy.start("server").url();
        try (HttpTransport peer = transportOn(new FolderStore(copy.store()))) {
            assertThat(peer.healthy(serverOfCopy, PATIENCE)).isTrue();
            assertThatThrownBy(() -> peer.askWorker(worker, Smile.write(Map.of("slices", List.of())), PATIENCE))
                    .hasMessageContaining("has not shown");
        }
    }

    @Test
    void aPassEndsWithTheProcessThatGaveIt() {
        Node first = live.start("server", Map.of());
        try (HttpTransport transport = transportOn(new FolderStore(live.store()))) {
            assertThat(transport.healthy(first.url(), PATIENCE)).isTrue();
            first.close();
            Node second = live.startAt(first.url(), "server");
            Api.eventually().until(() -> transport.healthy(second.url(), PATIENCE));
            second.close();

            copy.startAt(first.url(), "server");
            Api.eventually()
                    .untilAsserted(() -> assertThatThrownBy(() ->
                                    transport.call(first.url(), HttpTransport.GREETING_PATH, new byte[0], PATIENCE))
                            .hasMessageContaining("has not shown"));
        }
    }

    @Test
    void aWorkerThatRanThroughARestoreLeavesNoSupersededRowAlive() {
        live.start("worker");
        Node server = live.start("server", Map.of());
        Api table = new Api(server.url()).createTable("t", "'key': ['id']", "id long", "version long");
        table.write(IntStream.range(0, 100).mapToObj(id -> id + ",0\n").reduce("id,version\n", String::concat));
        table.buildIndex("by_id", "id");
        table.post("/compact", "{}").ok();
        server.close();
        sync(live.store(), copy.store());

        server = live.startAt(server.url(), "server");
        for (int version = 1; version <= 12; version++) {
            table.write("id,version\n7," + version + "\n");
            if (version % 3 == 0) {
                table.post("/compact", "{}").ok();
            }
        }
        server.close();
        sync(copy.store(), live.store());

        live.startAt(server.url(), "server");
        table.write("id,version\n7,99\n");
        table.post("/compact", "{}").ok();
        assertThat(table.get("/rows").rows()).hasSize(100);
    }

    private HttpTransport transportOn(ObjectStore store) {
        HttpTransport transport = new HttpTransport(Security.NONE);
        transport.keepToNodesOf(new Proofs(store, scheduler), scheduler);
        return transport;
    }

    private static List<String> running(Api server) {
        return server.get("/v1/nodes")
                .ok()
                .get("nodes")
                .valueStream()
                .filter(node -> node.get("up").asBoolean())
                .map(node -> node.get("name").asText())
                .toList();
    }

    /** As {@code rclone sync}. A running node may write during a pass, which tears the copy, so it is then repeated. */
    static void sync(Path from, Path to) {
        FolderStore source = new FolderStore(from);
        FolderStore target = new FolderStore(to);
        Api.eventually().ignoreException(MissingObjectException.class).until(() -> {
            List<String> wanted = keysOf(source);
            target.delete(
                    keysOf(target).stream().filter(key -> !wanted.contains(key)).toList());
            wanted.forEach(key -> target.putIfAbsent(key, source.get(key)));
            return keysOf(source).equals(wanted);
        });
    }

    private static List<String> keysOf(ObjectStore store) {
        return store.list("", Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .toList();
    }
}
