package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.SystemScheduler;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class StoreWaitTest {
    private static final Map<String, String> CREDENTIALS =
            Map.of("AWS_ACCESS_KEY_ID", "test", "AWS_SECRET_ACCESS_KEY", "test");
    private static final int NO_REPLY = 0;

    @TempDir
    Path dir;

    private volatile int status = NO_REPLY;

    @Test
    void aNodeWaitsWhileTheStoreIsAwayAndExitsWhenItRefuses() throws Exception {
        HttpServer store = startStore();
        Process node = null;
        try {
            ClusterOptions options = ClusterOptions.builder(dir)
                    .workers(0)
                    .store("s3://lake/t?endpoint=http://127.0.0.1:"
                            + store.getAddress().getPort())
                    .environment(CREDENTIALS)
                    .build();
            assertThatThrownBy(() -> LocalCluster.up(options))
                    .hasMessageContainingAll("check its address", "s3://lake");
            LocalCluster cluster = LocalCluster.open(dir);
            cluster.down();

            Path log = dir.resolve("by-hand.log");
            ProcessBuilder byHand = new ProcessBuilder(
                            cluster.servers().getFirst().command())
                    .redirectErrorStream(true)
                    .redirectOutput(log.toFile());
            byHand.environment().putAll(CREDENTIALS);
            node = byHand.start();
            Api.eventually().until(() -> Files.readString(log).contains(StoreWait.WAITING));
            status = 500;
            Api api = new Api(cluster.serverUrls().getFirst());
            Api.eventually()
                    .until(() -> api.get("/health").fails(503, "unavailable").contains("Status Code: 500"));
            status = 403;
            assertThat(node.waitFor(1, TimeUnit.MINUTES)).isTrue();
            assertThat(node.exitValue()).isEqualTo(1);
            assertThat(Files.readAllLines(log).getLast()).contains("403");
        } finally {
            if (node != null) {
                node.destroyForcibly();
            }
            store.stop(0);
        }
    }

    @Test
    void aNodeWaitsWhileAFolderIsFull() {
        List<String> notes = new ArrayList<>();
        try (SystemScheduler scheduler = new SystemScheduler()) {
            new StoreWait(scheduler, notes::add).until(() -> {
                if (notes.isEmpty()) {
                    throw ErrorCode.UNAVAILABLE.error("Cannot write", new IOException("No space left on device"));
                }
            });
        }
        assertThat(notes).hasSize(2).first().asString().contains("free space");
    }

    private HttpServer startStore() throws IOException {
        HttpServer store =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    try (exchange) {
                        if (status != NO_REPLY) {
                            exchange.sendResponseHeaders(status, -1);
                        }
                    }
                });
        store.start();
        return store;
    }
}
