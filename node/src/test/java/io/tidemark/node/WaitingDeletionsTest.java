package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With no worker, deletions wait for good. The servers exit if their heaps run out. */
@Tag("slow")
class WaitingDeletionsTest {
    @Test
    void longListsThroughSeveralServersEndNoneAndShutOutNoCommit(@TempDir Path dir) {
        LocalCluster cluster = LocalCluster.up(ClusterOptions.builder(dir)
                .servers(4)
                .workers(0)
                .serversWork(false)
                .serverHeapMib(256)
                .build());
        try {
            List<Api> servers = cluster.serverUrls().stream().map(Api::new).toList();
            Api events = servers.getFirst().createTable("events", "", "id long");
            Api other = servers.getFirst().createTable("other", "", "id long");
            long written = events.write("id\n1\n");
            Api.Reply[] parts = IntStream.range(0, 300)
                    .mapToObj(id -> other.upload("rows", "id\n" + id + "\n"))
                    .toArray(Api.Reply[]::new);

            for (int values = 140_000; values > 1000; values /= 2) {
                String list =
                        IntStream.range(0, values).mapToObj(id -> "" + 2 * id).collect(Collectors.joining(","));
                List<CompletableFuture<Api.Reply>> sent = IntStream.range(0, 3 * servers.size())
                        .mapToObj(i -> CompletableFuture.supplyAsync(
                                () -> servers.get(i % servers.size())
                                        .table("events")
                                        .post(
                                                "/deletes",
                                                "{'request_id': '%d-%d', 'column': 'id', 'in': [%s]}"
                                                        .formatted(list.length(), i, list)),
                                Thread::startVirtualThread))
                        .toList();
                Api.eventually()
                        .atMost(Duration.ofMinutes(2))
                        .until(() ->
                                sent.stream().filter(CompletableFuture::isDone).count() >= servers.size());
            }
            Api.eventually().until(() -> events.get("").ok().get("instant").asLong() >= written + servers.size());

            other.commit("many", parts).ok();
            servers.forEach(server ->
                    assertThat(server.table("events").get("/rows").rows()).hasSize(1));
        } finally {
            cluster.down();
        }
    }
}
