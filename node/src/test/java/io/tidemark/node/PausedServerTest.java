package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import io.tidemark.node.local.LocalNode;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A request that waits in a paused server, which wakes with an old view of the table. */
@Tag("slow")
class PausedServerTest {
    private static final int ROUNDS = 3;

    @Test
    void aLateCommitOfFilesReplacesNoRowOfTheNextTable(@TempDir Path dir) throws Exception {
        Path lake = Files.createDirectory(dir.resolve("lake"));
        LocalCluster cluster = LocalCluster.up(ClusterOptions.builder(dir.resolve("cluster"))
                .servers(2)
                .workers(1)
                .serverHeapMib(512)
                .workerHeapMib(512)
                .allow(lake.toString())
                .build());
        try {
            for (int round = 0; round < ROUNDS; round++) {
                commitLate(cluster.servers(), "t" + round, lake.resolve(round + ".parquet"));
            }
        } finally {
            cluster.down();
        }
    }

    private static void commitLate(List<LocalNode> servers, String name, Path file) throws Exception {
        Api awake = new Api(servers.getFirst().url());
        LocalNode paused = servers.getLast();
        Api table = awake.createTable(name, "'key': ['n']", "n int", "age string");
        table.write("n,age\n7,old\n");
        Files.write(
                file, table.with("Accept", Api.PARQUET).get("/rows").response().body());
        String load = "{\"request_id\": \"load\", \"files\": [\"" + file.toUri() + "\"]}";
        new Api(paused.url()).table(name).get("").ok();

        URI address = URI.create(paused.url());
        try (Socket late = new Socket(address.getHost(), address.getPort())) {
            signal("STOP", paused);
            try {
                late.getOutputStream()
                        .write(("POST /v1/tables/" + name + "/commits HTTP/1.1\r\nHost: " + address.getAuthority()
                                        + "\r\nContent-Type: application/json\r\nContent-Length: " + load.length()
                                        + "\r\n\r\n" + load)
                                .getBytes(StandardCharsets.UTF_8));
                table.post("/commits", load).ok();
                table.delete("").ok();
                awake.createTable(name, "'key': ['n']", "n int", "age string").write("n,age\n7,new\n");
            } finally {
                signal("CONT", paused);
            }
            assertThat(new String(late.getInputStream().readNBytes(12), StandardCharsets.UTF_8))
                    .startsWith("HTTP/1.1");
        }

        assertThat(table.get("/rows").column("age")).containsExactly("new");
    }

    private static void signal(String name, LocalNode node) throws Exception {
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + node.pid())
                        .start()
                        .waitFor())
                .isZero();
    }
}
