package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.node.access.Tokens;
import io.tidemark.node.http.HttpTransport;
import io.tidemark.node.http.Route;
import io.tidemark.node.http.Security;
import io.tidemark.node.http.Tls;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class SecurityTest {
    private static final String TOKEN = "test-token";
    private static final String PASSWORD = "test-password";
    private static final Map<String, String> SECRETS =
            Map.of("TIDEMARK_TOKEN", TOKEN, "TIDEMARK_TLS_PASSWORD", PASSWORD);

    @TempDir
    Path dir;

    private TestCluster cluster;

    @BeforeEach
    void prepare() {
        cluster = new TestCluster(dir);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void refusesToListenBeyondLoopbackWithNoToken() {
        NodeOptions options =
                NodeOptions.parse(List.of("--store", cluster.store().toString(), "--listen", "0.0.0.0:0"));
        assertThatThrownBy(() -> Node.start(options.withEnvironment(Map.of()))).hasMessageContaining("no token");
        assertThatThrownBy(() -> Node.start(options.withEnvironment(Map.of("TIDEMARK_TOKEN", " "))))
                .hasMessageContaining("empty");
    }

    @Test
    void everyRouteWithDataNeedsTheToken() throws Exception {
        Node node = cluster.start("both", SECRETS);
        Api api = new Api(node.url());
        assertThat(node.routes())
                .filteredOn(Route::open)
                .map(Route::path)
                .allMatch(path -> path.matches("/|/health|/\\w+\\.\\w+"));
        for (Route route : node.routes().stream().filter(route -> !route.open()).toList()) {
            HttpRequest request = HttpRequest.newBuilder(
                            URI.create(node.url() + route.path().replaceAll("[{}*]", "")))
                    .method(route.method().replace(Route.ANY_METHOD, "GET"), HttpRequest.BodyPublishers.noBody())
                    .build();
            assertThat(api.client()
                            .send(request, HttpResponse.BodyHandlers.discarding())
                            .statusCode())
                    .as(route.path())
                    .isEqualTo(401);
        }
        api.get("/health").ok();
        api.with("Authorization", "Bearer " + TOKEN + "x").get("/v1/tables").fails(401, "unauthorized");
        api.with("Authorization", "Bearer " + TOKEN).get("/v1/tables").ok();
        api.with("Authorization", "Bearer " + TOKEN.toUpperCase(Locale.ROOT))
                .get("/v1/tables")
                .fails(401, "unauthorized");
    }

    @Test
    void workersExchangePiecesOverTlsWithTheToken() throws Exception {
        Path keys = cluster.selfSignedKeyStore(PASSWORD);
        String[] options = {
            "--tls-keystore", keys.toString(), "--tls-truststore", keys.toString(), "--set", "task_rows=16"
        };
        HttpClient client = HttpClient.newBuilder()
                .sslContext(Tls.trusting(keys, PASSWORD.toCharArray()))
                .build();
        Map<String, String> token = Map.of("Authorization", "Bearer " + TOKEN);
        List<Api> nodes = Stream.of("server", "worker", "worker")
                .map(role ->
                        new Api(client, cluster.start(role, SECRETS, options).url(), token))
                .toList();
        Api table = nodes.getFirst().createTable("t", "", "n int");
        IntStream.range(0, 12).forEach(_ -> table.write("n\n" + "1\n2\n3\n4\n".repeat(4)));
        Api.eventually()
                .until(() -> nodes.getFirst().get("/v1/nodes").ok().get("nodes").size() == 3);

        table.buildIndex("i", "n");
        assertThat(table.lookup("i", "{'equals': 1}").rows()).hasSize(48);
        assertThat(nodes.stream()
                        .mapToLong(node -> node.get("/v1/stats")
                                .ok()
                                .get("bytes_from_peers")
                                .asLong())
                        .sum())
                .isPositive();
    }

    @Test
    void nodesCallEachOtherOverTlsWithTheToken() throws Exception {
        Path keys = cluster.selfSignedKeyStore(PASSWORD);
        String[] tls = {"--tls-keystore", keys.toString(), "--tls-truststore", keys.toString()};
        String first = cluster.start("server", SECRETS, tls).url();
        String second = cluster.start("server", SECRETS, tls).url();
        cluster.start("worker", SECRETS, "--tls-truststore", keys.toString());
        assertThat(first).startsWith("https://");

        SSLContext context = Tls.trusting(keys, PASSWORD.toCharArray());
        HttpClient client = HttpClient.newBuilder().sslContext(context).build();
        Map<String, String> token = Map.of("Authorization", "Bearer " + TOKEN);
        Api table = new Api(client, first, token).createTable("t", "", "n int");
        table.write("n\n1\n");
        String sequencer = table.get("").ok().get("sequencer").asText();
        Api forwarding = new Api(client, sequencer.equals(first) ? second : first, token).table("t");
        forwarding.write("n\n1\n");
        forwarding.buildIndex("i", "n");
        assertThat(forwarding.lookup("i", "{'equals': 1}").rows()).hasSize(2);
        assertThat(table.get("").ok().get("sequencer").asText()).isEqualTo(sequencer);

        try (Socket probe = context.getSocketFactory()
                .createSocket("127.0.0.1", URI.create(first).getPort())) {
            probe.getOutputStream()
                    .write("GET /health HTTP/1.1\r\nHost: 127.0.0.2\r\nConnection: close\r\n\r\n"
                            .getBytes(StandardCharsets.UTF_8));
            assertThat(probe.getInputStream())
                    .as("a balancer's probe of an address that the certificate lacks")
                    .asString(StandardCharsets.UTF_8)
                    .startsWith("HTTP/1.1 200");
        }
        assertThatThrownBy(() -> new Api(first).get("/health")).hasCauseInstanceOf(javax.net.ssl.SSLException.class);
        try (HttpTransport stranger = new HttpTransport(
                new Security(Optional.of(Tokens.of("other")), Optional.empty(), Optional.of(context)))) {
            assertThatThrownBy(() -> stranger.call(first, new byte[1], Duration.ofMinutes(1)))
                    .hasMessageContaining("token is wrong");
            assertThat(stranger.healthy(first, Duration.ofMinutes(1))).isTrue();
            assertThat(stranger.healthy(first.replace("127.0.0.1", "localhost"), Duration.ofMinutes(1)))
                    .as("a name that the certificate lacks")
                    .isFalse();
        }
    }

    @Test
    void importsStayInsideTheAllowedPlaces() throws IOException {
        Api server = cluster.start("both", "--allow", cluster.store().toString());
        Api secret = server.createTable("secret", "", "n int");
        secret.write("n\n1\n");
        Path own = cluster.objects("tables/.*\\.parquet").getFirst();
        Path outside = Files.copy(own, dir.resolve("outside.parquet"));
        Path link = Files.createSymbolicLink(cluster.lake().resolve("link.parquet"), outside);

        Api table = server.createTable("t", "", "n int");
        for (Path file : List.of(own, outside, link, cluster.lake().resolve("../outside.parquet"))) {
            table.importFiles(file).invalid();
            server.get("/v1/columns?file=" + file.toUri()).invalid();
        }
        table.post(
                        "/commits",
                        "{'request_id': 'r', 'files': ['" + cluster.store().relativize(own) + "']}")
                .invalid();
        assertThat(table.get("/rows").rows()).isEmpty();
        table.importFiles(Files.copy(own, cluster.lake().resolve("inside.parquet")))
                .ok();
    }

    @Test
    void anAlteredPartReachesNothingElse() {
        Api server = cluster.start("both");
        Api secret = server.createTable("secret", "", "n int");
        Api table = server.createTable("t", "", "n int");
        Api.Reply upload = secret.upload("rows", "n\n1\n");
        secret.commit("r", upload).ok();
        String part = upload.ok().get("part").asText();
        String secretId = secret.get("").ok().get("id").asText();
        String tableId = table.get("").ok().get("id").asText();
        assertThat(part).contains(secretId);

        for (String altered :
                List.of(part, part.replace(secretId, tableId), part.replace(secretId, tableId + "/../" + secretId))) {
            assertThat(table.post("/commits", "{'request_id': 'r', 'parts': ['" + altered + "']}")
                            .status())
                    .isIn(400, 409);
        }
        assertThat(table.get("/rows").rows()).isEmpty();
        table.post("/clean", "{'retain_seconds': 0}").ok();
        assertThat(secret.get("/rows").rows()).hasSize(1);
    }
}
