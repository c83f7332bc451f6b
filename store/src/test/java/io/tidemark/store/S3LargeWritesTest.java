package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** It rests on a hook of the HTTP client, which a new version may call at another moment. */
class S3LargeWritesTest {
    @Test
    void aLargeBodyLeavesWholeInLargeWrites(@TempDir Path folder) throws IOException {
        byte[] body = new byte[(4 << 20) + 1];
        new Random(1).nextBytes(body);
        CompletableFuture<byte[]> received = new CompletableFuture<>();
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        server.createContext("/bucket/large", exchange -> {
            received.complete(exchange.getRequestBody().readAllBytes());
            exchange.getResponseHeaders().set("ETag", "\"tag\"");
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        server.start();
        int port = server.getAddress().getPort();
        System.setProperty("aws.accessKeyId", "test");
        System.setProperty("aws.secretAccessKey", "test");
        try (ObjectStore store = Stores.openPlain(URI.create("s3://bucket?endpoint=http://127.0.0.1:" + port));
                Recording writes = new Recording()) {
            writes.enable("jdk.SocketWrite").withThreshold(Duration.ZERO).with("throttle", "off");
            writes.start();
            store.put("large", body);
            writes.dump(folder.resolve("writes"));
        } finally {
            server.stop(0);
        }

        assertThat(received.join()).isEqualTo(body);
        assertThat(RecordingFile.readAllEvents(folder.resolve("writes")).stream()
                        .filter(write -> write.getInt("port") == port)
                        .count())
                .isBetween(32L, 40L);
    }
}
