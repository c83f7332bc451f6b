package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tidemark.core.FeatureLevel;
import io.tidemark.engine.cluster.rpc.ServerDirectory;
import io.tidemark.node.http.HttpTransport;
import io.tidemark.store.FolderStore;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The feature level at which a server begins, and the nodes that are too old for it. */
class StartingLevelTest {
    private static final String STEP = "Upgrade the cluster to 0.4.0 first";

    private TestCluster cluster;

    @BeforeEach
    void open(@TempDir Path dir) {
        cluster = new TestCluster(dir);
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void everyServerOfANewStoreMakesTablesAtTheNewestLevel() {
        assertThat(levelOfANewTable(cluster.start("both"), "first")).isEqualTo(FeatureLevel.NEWEST);
        assertThat(levelOfANewTable(cluster.start("server"), "second")).isEqualTo(FeatureLevel.NEWEST);
        cluster.stopAll();
        assertThat(levelOfANewTable(cluster.start("both"), "third")).isEqualTo(FeatureLevel.NEWEST);
    }

    @Test
    void aStoreThatWasHeldDownWaitsForItsOlderNodes() {
        Api held = cluster.start("both", "--feature-level", "" + FeatureLevel.LEAST);
        assertThat(levelOfANewTable(held, "first")).isEqualTo(FeatureLevel.LEAST);
        cluster.stopAll();
        assertThat(levelOfANewTable(cluster.start("both"), "second")).isEqualTo(FeatureLevel.LEAST);
    }

    @Test
    void noNodeCanBeHeldBelowTheLeastLevel() {
        assertThatThrownBy(() -> cluster.start("both", "--feature-level", "2"))
                .hasMessageContaining("Leave --feature-level out");
    }

    @Test
    void aCallOfAnOlderNodeIsRefusedWithTheStep() {
        Api server = cluster.start("server");
        HttpRequest greeting = HttpRequest.newBuilder(URI.create(server.url() + HttpTransport.GREETING_PATH))
                .header("Tidemark-Level", "2")
                .POST(BodyPublishers.noBody())
                .build();

        Api.Reply reply = new Api.Reply(
                server.client().sendAsync(greeting, BodyHandlers.ofByteArray()).join());

        assertThat(reply.fails(503, "unavailable")).contains(STEP);
    }

    @Test
    void aServerDoesNotStartWhileAnOlderOneRuns() throws IOException {
        cluster.start("both");
        cluster.stopAll();
        HttpServer older =
                HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, HttpTransport.GREETING_PATH, exchange -> {
                    try (exchange) {
                        exchange.getResponseHeaders().add("Tidemark-Level", "2");
                        exchange.sendResponseHeaders(200, -1);
                    }
                });
        older.start();
        try (FolderStore store = new FolderStore(cluster.store())) {
            new ServerDirectory(store)
                    .add("http://127.0.0.1:" + older.getAddress().getPort());
            assertThatThrownBy(() -> cluster.start("both")).hasMessageContaining(STEP);
        } finally {
            older.stop(0);
        }
        cluster.start("both").get("/health").ok();
    }

    private static int levelOfANewTable(Api server, String name) {
        return server.createTable(name, "", "n int")
                .get("")
                .ok()
                .get("feature_level")
                .asInt();
    }
}
