package io.tidemark.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.engine.cluster.rpc.ServerDirectory;
import io.tidemark.store.FolderStore;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An id or a token means one snapshot of one table, though instants come again. */
class SnapshotIdsTest {
    private static final String ICEBERG = "/iceberg/v1/namespaces/default/tables/t";

    private TestCluster cluster;
    private Path backup;

    @BeforeEach
    void open(@TempDir Path dir) {
        cluster = new TestCluster(dir);
        backup = dir.resolve("backup");
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aTableThatIsMadeAgainKnowsNoIdOfTheOldOne() {
        Api server = cluster.start("both");
        writeAndCompact(server.createTable("t", "", "n int"));
        List<Long> old = idsAt(server);
        server.table("t").delete("").ok();
        writeAndCompact(server.createTable("t", "", "n int"));

        assertThat(idsAt(server)).hasSize(3).doesNotContainAnyElementsOf(old);
        old.forEach(id -> assertThat(plan(server, id).text()).contains("Cannot find snapshot"));
        for (JsonNode snapshot : snapshotsAt(server)) {
            plan(server, snapshot.get("snapshot-id").asLong()).ok();
            assertThat(plan(server, snapshot.get("sequence-number").asLong()).text())
                    .contains("Cannot find snapshot");
        }
    }

    @Test
    void aRestoredTableKeepsTheIdsOfItsBackupAndNoLaterOnes() {
        Api server = cluster.start("both");
        Api table = server.createTable("t", "", "n int");
        writeAndCompact(table);
        table.buildIndex("i", "n");
        List<Long> kept = idsAt(server);
        String keptPage = table.get("/rows?limit=1").ok().get("next").asText();
        server = restartAfterCopying(cluster.store(), backup);
        table = server.table("t");
        writeAndCompact(table);
        List<Long> lost =
                idsAt(server).stream().filter(id -> !kept.contains(id)).toList();
        String lostPage = table.get("/rows?limit=1").ok().get("next").asText();
        String ordered = "{'from': 0, 'order': 'index', 'limit': 1";
        String lostOrderedPage =
                table.lookup("i", ordered + "}").ok().get("next").asText();
        long lostInstant = table.get("").instant();

        server = restartAfterCopying(backup, cluster.store());
        table = server.table("t");
        while (table.get("").instant() < lostInstant) {
            writeAndCompact(table);
        }

        assertThat(lost).hasSize(3);
        assertThat(idsAt(server)).containsAll(kept).doesNotContainAnyElementsOf(lost);
        assertThat(table.get("/rows?after=" + keptPage).column("n")).containsExactly("2");
        assertThat(table.get("/rows?after=" + lostPage).text()).contains("restored from a backup");
        assertThat(table.lookup("i", ordered + ", 'after': '" + lostOrderedPage + "'}")
                        .text())
                .contains("restored from a backup");
    }

    @Test
    void icebergFilesOfALostHistoryDoNotPassForThoseOfTheNext() {
        cluster.start("both").createTable("t", "'key': ['n']", "n int").write("n\n1\n2\n3\n");
        List<String> lost = filesAfterDeleting(1, restartAfterCopying(cluster.store(), backup));
        List<String> next = filesAfterDeleting(2, restartAfterCopying(backup, cluster.store()));
        assertThat(next).doesNotContainAnyElementsOf(lost);
    }

    @Test
    void idsThatAnOlderReleaseShowsStayWhenTheLevelRises() {
        Api server = cluster.start("both", "--feature-level", "2");
        writeAndCompact(server.createTable("t", "", "n int"));
        List<Long> known = idsAt(server);
        assertThat(snapshotsAt(server).getLast().get("sequence-number").asLong())
                .as("the instant, which is all that 0.3.0 can call a compaction")
                .isEqualTo(known.getLast());
        cluster.stopAll();

        server = cluster.start("both", "--level-delay-seconds", "1");
        Api table = server.table("t");
        Api.eventually().until(() -> table.get("").ok().get("feature_level").asInt() >= 3);
        writeAndCompact(table);

        List<Long> ids = idsAt(server);
        assertThat(ids).startsWith(known.toArray(Long[]::new));
        assertThat(ids.getLast()).isGreaterThan(table.get("").instant());
        assertThat(load(server).text()).doesNotContain("tidemark.derived");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOlderServerThatHasNotCalledYetHoldsIdsBackWhileItRuns(boolean running) throws IOException {
        cluster.start("both");
        cluster.stopAll();
        try (FolderStore store = new FolderStore(cluster.store())) {
            HttpServer older = olderServerOn(store);
            try {
                new ServerDirectory(store)
                        .add("http://127.0.0.1:" + older.getAddress().getPort());
                if (!running) {
                    older.stop(0);
                }
                Api server = cluster.start("both");
                writeAndCompact(server.createTable("t", "", "n int"));

                long instant =
                        snapshotsAt(server).getLast().get("sequence-number").asLong();
                assertThat(idsAt(server).getLast() == instant).isEqualTo(running);
            } finally {
                older.stop(0);
            }
        }
    }

    /** It knows no introductions, and lists its directory. */
    private static HttpServer olderServerOn(FolderStore store) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/v1/nodes", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody()
                        .write(store.list("nodes/", 100).stream()
                                .map(entry ->
                                        HexFormat.of().parseHex(entry.location().substring("nodes/".length())))
                                .map(url -> "{\"url\": \"" + new String(url, UTF_8) + "\"}")
                                .collect(Collectors.joining(",", "[", "]"))
                                .getBytes(UTF_8));
            }
        });
        server.start();
        return server;
    }

    private Api restartAfterCopying(Path from, Path to) {
        cluster.stopAll();
        CopiedStoreTest.sync(from, to);
        return new Api(cluster.start("both", Map.of()).url());
    }

    /** The manifest list and the delete file, which servers write only if no object has their names. */
    private static List<String> filesAfterDeleting(int key, Api server) {
        server.table("t").erase("n\n" + key + "\n");
        JsonNode current = snapshotsAt(server).getLast();
        JsonNode plan = plan(server, current.get("snapshot-id").asLong()).ok();
        return List.of(
                current.required("manifest-list").asText(),
                plan.requiredAt("/delete-files/0/file-path").asText());
    }

    private static void writeAndCompact(Api table) {
        table.write("n\n1\n");
        table.write("n\n2\n");
        table.post("/compact", "{}").ok();
    }

    private static Api.Reply plan(Api server, long id) {
        return send(server, request(server, "/plan").POST(BodyPublishers.ofString("{\"snapshot-id\": " + id + "}")));
    }

    private static Api.Reply load(Api server) {
        return send(server, request(server, ""));
    }

    private static HttpRequest.Builder request(Api server, String path) {
        return HttpRequest.newBuilder(URI.create(server.url() + ICEBERG + path))
                .header("User-Agent", "PyIceberg/0.11.1");
    }

    private static Api.Reply send(Api server, HttpRequest.Builder request) {
        return new Api.Reply(server.client()
                .sendAsync(request.build(), BodyHandlers.ofByteArray())
                .join());
    }

    private static List<JsonNode> snapshotsAt(Api server) {
        return load(server).ok().at("/metadata/snapshots").valueStream().toList();
    }

    private static List<Long> idsAt(Api server) {
        return snapshotsAt(server).stream()
                .map(snapshot -> snapshot.get("snapshot-id").asLong())
                .toList();
    }
}
