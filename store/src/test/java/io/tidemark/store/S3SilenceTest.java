package io.tidemark.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.core.StoreFault;
import io.tidemark.core.SystemScheduler;
import io.tidemark.store.s3.S3Errors;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Buckets that keep their connections open, and answer late or never. All wait side by side, since that takes real time. */
class S3SilenceTest {
    /** Under half of what six attempts take, with room for a crowded machine. */
    private static final Duration LIMIT = Duration.ofSeconds(45);

    private final SystemScheduler scheduler = new SystemScheduler();
    private final List<Runnable> stops = new ArrayList<>();

    @AfterEach
    void stop() {
        scheduler.close();
        stops.forEach(Runnable::run);
    }

    @Test
    void everyCallToASilentStoreEndsAndALongOneToALiveStoreDoesNot() throws IOException {
        ObjectStore silent = bucket(exchange -> {
            if (exchange.getRequestURI().getPath().endsWith("begun")) {
                exchange.getResponseHeaders().set("ETag", "\"tag\"");
                exchange.sendResponseHeaders(200, 1 << 20);
                exchange.getResponseBody().write(new byte[1 << 16]);
            }
            scheduler.sleep(Duration.ofMinutes(5));
        });
        ObjectStore live = bucket(exchange -> {
            if (exchange.getRequestMethod().equals("HEAD")) {
                exchange.sendResponseHeaders(403, -1);
            } else {
                scheduler.sleep(Duration.ofSeconds(12));
                byte[] page = "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>".getBytes(UTF_8);
                exchange.sendResponseHeaders(200, page.length);
                exchange.getResponseBody().write(page);
            }
            exchange.close();
        });
        byte[] large = new byte[17 << 20];
        Map<String, Runnable> calls = Map.of(
                "delete", () -> silent.delete(List.of("tables/t/a")),
                "list", () -> silent.list("tables/t/", 10),
                "read", () -> silent.read(new Slice("tables/t/a", 0, 1 << 20)),
                "read that has begun", () -> silent.get("tables/t/begun"),
                "put", () -> silent.put("tables/t/a", large),
                "copy", () -> silent.copyWithin(new ObjectInfo("tables/t/a", 1, "tag"), "tables/t/b"),
                "erase", () -> silent.eraseOldVersions("tables/t/", 0, name -> false),
                "discard", () -> silent.discardUnfinished(List.of("tables/t/"), write -> true),
                "upload",
                        () -> {
                            try (Upload upload = silent.upload("tables/t/a")) {
                                upload.write(large, 0, large.length);
                            }
                        });
        long startNanos = scheduler.nanoTime();

        Map<String, CompletableFuture<?>> outcomes = new TreeMap<>();
        calls.forEach((name, call) -> outcomes.put(name, scheduler.start(call)));

        assertThat(live.list("tables/t/", 10)).isEmpty();
        outcomes.forEach((name, outcome) -> {
            assertThat(scheduler.awaitDone(outcome, LIMIT.minus(scheduler.since(startNanos))))
                    .as(name)
                    .isTrue();
            assertThatThrownBy(() -> scheduler.await(outcome))
                    .as(name)
                    .isInstanceOf(StoreFault.class)
                    .hasMessageContaining("does not answer")
                    .matches(S3Errors::mayPass);
        });
    }

    private ObjectStore bucket(HttpHandler handler) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        server.createContext("/", handler);
        server.setExecutor(scheduler::start);
        server.start();
        System.setProperty("aws.accessKeyId", "test");
        System.setProperty("aws.secretAccessKey", "test");
        ObjectStore store = Stores.openPlain(URI.create(
                "s3://bucket?endpoint=http://127.0.0.1:" + server.getAddress().getPort()));
        stops.add(store::close);
        stops.add(() -> server.stop(0));
        return store;
    }
}
