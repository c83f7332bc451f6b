package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A balancer has given a call to a server that does not answer, while healthy ones answer the probes of its address. */
@Timeout(30)
@Tag("slow")
class OneAddressTest {
    private final CompletableFuture<Boolean> thawed = new CompletableFuture<>();
    private final HttpHandler held = exchange -> {
        thawed.join();
        FakeServer.reply(200, "{\"files\":[\"first\"]}").handle(exchange);
    };

    @AfterEach
    void thaw() {
        thawed.complete(true);
    }

    @Test
    void aLengthyCallThatNoServerHasIsSentAgain() throws IOException {
        assertThat(filesWhenOthersSay(FakeServer.reply(200, "{\"running\":[],\"silent_server\":true}")))
                .containsExactly("second");
    }

    @Test
    void aSlowCallThatAServerHasIsNotSentAgain() throws IOException {
        AtomicInteger questions = new AtomicInteger();
        assertThat(filesWhenOthersSay(exchange -> {
                    if (questions.incrementAndGet() == 6) {
                        thaw();
                    }
                    String id = exchange.getRequestHeaders().getFirst("Tidemark-Call");
                    FakeServer.reply(200, "{\"running\":[\"" + id + "\"],\"silent_server\":true}")
                            .handle(exchange);
                }))
                .containsExactly("first");
    }

    @Test
    void aCallThatAProxyIsSlowToPassOnIsGivenUpOnlyOnce() throws IOException {
        AtomicInteger questions = new AtomicInteger();
        try (FakeServer server = new FakeServer(held);
                TidemarkClient client =
                        TidemarkClient.builder(List.of(server.url())).build()) {
            server.runningCalls = exchange -> {
                if (questions.incrementAndGet() == 12) {
                    thaw();
                }
                FakeServer.reply(200, "{\"running\":[],\"silent_server\":true}").handle(exchange);
            };

            assertThat(client.filesAt("file:///lake/")).containsExactly("first");
            assertThat(server.bodies).hasSizeLessThanOrEqualTo(2);
        }
    }

    private List<String> filesWhenOthersSay(HttpHandler answer) throws IOException {
        try (FakeServer server = new FakeServer(held, FakeServer.reply(200, "{\"files\":[\"second\"]}"));
                TidemarkClient client = TidemarkClient.builder(List.of(server.url()))
                        .patience(Duration.ofSeconds(20))
                        .build()) {
            server.runningCalls = answer;
            return client.filesAt("file:///lake/");
        }
    }
}
