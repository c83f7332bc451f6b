package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A folder store is taken away by putting a file in its place. */
@Tag("slow")
class LimpingStoreTest {
    @TempDir
    Path dir;

    @Test
    void anUploadStoreThatIsAwayIsPassedOverAndShowsInHealth() throws IOException {
        try (TestCluster cluster = new TestCluster(dir)) {
            Api server = cluster.start(
                    "both",
                    "--upload-store",
                    dir.resolve("one").toString(),
                    "--upload-store",
                    dir.resolve("two").toString());
            Api table = server.createTable("t", "'key': ['n']", "n int");
            takeAway(dir.resolve("two"));

            IntStream.range(0, 20).forEach(i -> table.write("n\n" + i % 10 + "\n"));
            table.post("/compact", "{}").ok();

            assertThat(table.get("").ok().get("files").asInt()).isEqualTo(1);
            assertThat(table.get("/rows").rows()).hasSize(10);
            Api.eventually()
                    .until(() -> server.get("/health")
                            .ok()
                            .path("problems")
                            .toString()
                            .contains("two"));
            bringBack(dir.resolve("two"));
            Api.eventually()
                    .until(() ->
                            server.get("/health").ok().get("status").asText().equals("ready"));
        }
    }

    @Test
    void aMainStoreThatTakesNoWritesFailsHealthUntilItDoes() throws IOException {
        try (TestCluster cluster = new TestCluster(dir)) {
            Api server =
                    cluster.start("server", "--log-store", dir.resolve("log").toString());
            Api table = server.createTable("t", "", "n int");
            takeAway(cluster.store());

            table.upload("rows", "n\n1\n").fails(503, "unavailable");
            Api.eventually().until(() -> server.get("/health").status() == 503);

            bringBack(cluster.store());
            Api.eventually().until(() -> server.get("/health").status() == 200);
            table.write("n\n1\n");
        }
    }

    @Test
    void healthShowsPathsOnlyToATokenForAllTables() throws IOException {
        try (TestCluster cluster = new TestCluster(dir)) {
            Api stranger = cluster.start(
                    "server",
                    "--log-store=" + dir.resolve("log"),
                    "--token-file=" + Files.writeString(dir.resolve("token"), "root"),
                    "--access-file=" + Files.writeString(dir.resolve("users"), "ana admin ana other"));
            Api root = stranger.with("Authorization", "Bearer root");
            Api table = root.createTable("t", "", "n int");
            takeAway(cluster.store());
            table.upload("rows", "n\n1\n").fails(503, "unavailable");
            Api.eventually().until(() -> stranger.get("/health").status() == 503);

            assertThat(root.get("/health").fails(503, "unavailable"))
                    .contains(cluster.store().toString());
            for (Api other : List.of(
                    stranger,
                    stranger.with("Authorization", "Bearer ana"),
                    stranger.with("Authorization", "Bearer wrong"))) {
                assertThat(other.get("/health").fails(503, "unavailable")).doesNotContain("/");
            }
            bringBack(cluster.store());
        }
    }

    private void takeAway(Path store) throws IOException {
        Files.move(store, dir.resolve("away"));
        Files.createFile(store);
    }

    private void bringBack(Path store) throws IOException {
        Files.delete(store);
        Files.move(dir.resolve("away"), store);
    }
}
