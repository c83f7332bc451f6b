package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.rpc.ServerDirectory;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.node.http.ErrorStyle;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.HttpTransport;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import io.tidemark.node.http.Security;
import io.tidemark.node.roster.NodeHeader;
import io.tidemark.store.FolderStore;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that cannot introduce themselves, as those of release 0.3.0 cannot. */
class OlderPeersTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private record OlderServer(String url, AtomicInteger listings, AtomicInteger messages) {}

    private final SystemScheduler scheduler = new SystemScheduler();
    private final List<AutoCloseable> started = new ArrayList<>();
    private TestCluster cluster;
    private ObjectStore own;

    @BeforeEach
    void open(@TempDir Path dir) {
        cluster = new TestCluster(dir);
        own = new FolderStore(cluster.store());
    }

    @AfterEach
    void close() throws Exception {
        cluster.close();
        for (AutoCloseable one : started.reversed()) {
            one.close();
        }
        scheduler.close();
    }

    @Test
    void onlyAWorkerOfTheSameStoreGetsTasks() {
        Api server = cluster.start("server");
        ObjectStore other = new MemoryStore();
        new ServerDirectory(other).add(server.url());
        HttpTransport stranger = startOlderWorker("stranger", other);
        Api.eventually()
                .untilAsserted(() -> assertThatThrownBy(() -> stranger.call(server.url(), new byte[0], PATIENCE))
                        .hasMessageContaining("has not shown"));
        startOlderWorker("member", own);

        Api table = server.createTable("t", "", "n int");
        table.write("n\n1\n");
        table.buildIndex("i", "n");

        assertThat(server.get("/v1/nodes").text()).contains("member").doesNotContain("stranger");
    }

    @Test
    void onlyAServerOfTheSameStoreIsCalledOrObeyed() {
        Api node = cluster.start("both");
        OlderServer member = startOlderServer(own);
        OlderServer stranger = startOlderServer(new MemoryStore());

        assertThat(greet(node, member)).isEmpty();
        assertThatThrownBy(() -> greet(node, stranger)).hasMessageContaining("has not shown");
        Api.eventually()
                .until(() -> member.messages().get() > 0 && stranger.listings().get() > 1);
        assertThat(stranger.messages()).hasValue(0);
    }

    private byte[] greet(Api node, OlderServer from) {
        return transportOf("server", from.url()).call(node.url(), HttpTransport.GREETING_PATH, new byte[0], PATIENCE);
    }

    private HttpTransport startOlderWorker(String name, ObjectStore store) {
        HttpTransport transport = transportOf(name, "");
        NodeContext context = new NodeContext(
                scheduler,
                store,
                new ReadCache(scheduler, 1 << 24),
                transport,
                new SimpleMeterRegistry(),
                Settings.DEFAULT);
        Worker worker = new Worker(context, name, 2);
        started.add(worker);
        worker.start();
        return transport;
    }

    private HttpTransport transportOf(String name, String serverUrl) {
        HttpTransport transport = new HttpTransport(Security.NONE);
        started.add(transport);
        transport.introduceAs(new NodeHeader(scheduler.uniqueName(), 2, "0.3.0", name, serverUrl).toHeader());
        return transport;
    }

    /** The cluster's store lists it, whichever store it uses. */
    private OlderServer startOlderServer(ObjectStore store) {
        HttpServer http = new HttpServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                Security.NONE,
                1 << 24,
                ErrorStyle.API,
                new SimpleMeterRegistry());
        started.add(http);
        OlderServer server =
                new OlderServer("http://127.0.0.1:" + http.port(), new AtomicInteger(), new AtomicInteger());
        http.serve(List.of(
                Route.json("GET", "/v1/nodes", Lane.CONTROL, _ -> {
                    server.listings().incrementAndGet();
                    return store.list("nodes/", Integer.MAX_VALUE).stream()
                            .map(entry ->
                                    HexFormat.of().parseHex(entry.location().substring("nodes/".length())))
                            .map(url -> Map.of("url", new String(url, StandardCharsets.UTF_8)))
                            .toList();
                }),
                HttpTransport.route(HttpTransport.GREETING_PATH, message -> {
                    server.messages().incrementAndGet();
                    return message;
                })));
        new ServerDirectory(own).add(server.url());
        return server;
    }
}
