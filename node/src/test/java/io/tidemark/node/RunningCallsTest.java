package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunningCallsTest {
    private static final String UNFINISHED_REQUEST =
            "POST /v1/tables HTTP/1.1\r\nHost: 127.0.0.1\r\nTidemark-Call: slow\r\nContent-Length: 99\r\n\r\n{";

    @TempDir
    Path dir;

    @Test
    void anyServerKnowsWhichCallsRunOnTheOthers() throws Exception {
        try (TestCluster cluster = new TestCluster(dir)) {
            Node asked = cluster.start("server", Map.of());
            Node other = cluster.start("server", Map.of());
            URI url = URI.create(other.url());
            try (Socket slow = new Socket(url.getHost(), url.getPort())) {
                slow.getOutputStream().write(UNFINISHED_REQUEST.getBytes(StandardCharsets.UTF_8));
                Api.eventually().until(() -> ask(asked).contains("\"running\":[\"slow\"]"));

                other.close();

                assertThat(ask(asked)).contains("\"running\":[]", "\"silent_server\":true");
            }
        }
    }

    private static String ask(Node server) throws IOException, InterruptedException {
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create(server.url() + "/v1/calls"))
                    .header("Tidemark-Call", "lost,slow")
                    .build();
            return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
        }
    }
}
