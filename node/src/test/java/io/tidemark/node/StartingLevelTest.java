package io.tidemark.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tidemark.core.FeatureLevel;
import io.tidemark.engine.rpc.ServerDirectory;
import io.tidemark.node.http.HttpTransport;
import io.tidemark.store.FolderStore;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The feature level at which a server begins, and the nodes that are too old for it. */
class StartingLevelTest {
    private static final String STEP = "First upgrade every node to 0.5.0";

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
    void aRestingTableRisesForOneWhoOnlyWatchesIt() {
        Api held = cluster.start("both", "--feature-level", "" + FeatureLevel.LEAST);
        held.createTable("awake", "", "n int").write("n\n1\n");
        assertThat(held.createTable("resting", "", "n int").get("").ok().hasNonNull("sequencer"))
                .isFalse();
        cluster.stopAll();

        Api table = cluster.start("both", "--level-delay-seconds", "1").table("resting");

        Api.eventually().until(() -> table.get("").ok().get("feature_level").asInt() == FeatureLevel.NEWEST);
    }

    @Test
    void aRestingTableTakesTheFirstRequestForAnIndexThatNeedsTheNewLevel() {
        Api held = cluster.start("both", "--feature-level", "" + FeatureLevel.LEAST);
        held.createTable("awake", "", "n int").write("n\n1\n");
        held.createTable("resting", "", "note string");
        cluster.stopAll();
        Api server = cluster.start("both", "--level-delay-seconds", "1");
        Api.eventually()
                .until(() ->
                        server.table("awake").get("").ok().get("feature_level").asInt() == FeatureLevel.NEWEST);

        server.table("resting")
                .post("/indexes", "{'name': 'words', 'columns': ['words(note)']}")
                .ok();
    }

    @Test
    void noNodeCanBeHeldBelowTheLeastLevel() {
        assertThatThrownBy(() -> cluster.start("both", "--feature-level", "4"))
                .hasMessageContaining("Leave --feature-level out");
    }

    @Test
    void aCallOfAnOlderNodeIsRefusedWithTheStep() {
        Api server = cluster.start("server");
        HttpRequest greeting = HttpRequest.newBuilder(URI.create(server.url() + HttpTransport.GREETING_PATH))
                .header("Tidemark-Level", "4")
                .POST(BodyPublishers.noBody())
                .build();

        Api.Reply reply = new Api.Reply(
                server.client().sendAsync(greeting, BodyHandlers.ofByteArray()).join());

        assertThat(reply.fails(503, "unavailable")).contains(STEP);
    }

    @ParameterizedTest
    @CsvSource({"server, 2, 2", "server, 3, 3", "both, 4, 4", "server, 5, 4", "worker, 3, 3", "worker, 5, 3"})
    void noNodeStartsBesideAServerBelowTheLeastLevel(String role, int newest, int agreed) throws IOException {
        leaveAnOldStore();
        try (OldServer _ = new OldServer(newest, agreed, true)) {
            List<Path> before = cluster.objects(".*");

            assertThatThrownBy(() -> cluster.start(role)).hasMessageContaining(STEP);

            assertThat(cluster.objects(".*")).containsExactlyInAnyOrderElementsOf(before);
        }
        assertThat(levelOfANewTable(cluster.start("both"), "later")).isEqualTo(FeatureLevel.LEAST);
        assertThat(cluster.store().resolve("catalog/@level/" + FeatureLevel.LEAST))
                .exists();
    }

    @ParameterizedTest
    @CsvSource({"5, 5, true", "3, 3, false", "5, 4, false"})
    void aNodeStartsBesideTheLastReleaseAndBesideTheOriginalOfItsStore(int newest, int agreed, boolean sameStore)
            throws IOException {
        leaveAnOldStore();
        try (OldServer _ = new OldServer(newest, agreed, sameStore)) {
            assertThat(levelOfANewTable(cluster.start("both"), "later")).isEqualTo(FeatureLevel.LEAST);
        }
    }

    /** One with no mark of a level, as release 0.4.0 leaves it. */
    private void leaveAnOldStore() throws IOException {
        cluster.start("both", "--feature-level", "" + FeatureLevel.LEAST).createTable("first", "", "n int");
        cluster.stopAll();
        Files.delete(cluster.store().resolve("catalog/@level/" + FeatureLevel.LEAST));
    }

    /** A listed server that answers what a starting node asks, as the release with this newest level does. */
    private final class OldServer implements AutoCloseable {
        private final HttpServer http = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);

        OldServer(int newest, int agreed, boolean sameStore) throws IOException {
            answer(
                    newest < 3 ? HttpTransport.GREETING_PATH : "/internal/v1/introduction",
                    newest,
                    proof -> sameStore && !proof.isEmpty() ? proof + " pass" : "");
            answer(
                    "/metrics",
                    newest,
                    _ -> "# TYPE tidemark_feature_level_agreed gauge\ntidemark_feature_level_agreed " + agreed
                            + ".0\n");
            http.start();
            try (FolderStore store = new FolderStore(cluster.store())) {
                new ServerDirectory(store)
                        .add("http://127.0.0.1:" + http.getAddress().getPort());
            }
        }

        private void answer(String path, int newest, UnaryOperator<String> replyTo) {
            http.createContext(path, exchange -> {
                try (exchange) {
                    String reply =
                            replyTo.apply(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
                    exchange.getResponseHeaders().add("Tidemark-Level", "" + newest);
                    exchange.sendResponseHeaders(200, 0);
                    exchange.getResponseBody().write(reply.getBytes(UTF_8));
                }
            });
        }

        @Override
        public void close() {
            http.stop(0);
        }
    }

    private static int levelOfANewTable(Api server, String name) {
        return server.createTable(name, "", "n int")
                .get("")
                .ok()
                .get("feature_level")
                .asInt();
    }
}
