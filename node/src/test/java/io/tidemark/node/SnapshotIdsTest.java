package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An id or a token means one snapshot of one table, though instants come again. */
@Tag("slow")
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
