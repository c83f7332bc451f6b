package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Heap;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.node.api.IcebergRoutes;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import io.tidemark.node.http.Security;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IcebergErrorsTest {
    @Test
    void aFolderThatIcebergCannotDescribeIsStillImported(@TempDir Path dir) throws Exception {
        List<ColumnDefinition> columns =
                List.of(new ColumnDefinition("a.b", "int", false), new ColumnDefinition("a", "struct<b:int>", false));
        try (TestCluster cluster = new TestCluster(dir)) {
            try (OutputStream file = Files.newOutputStream(cluster.lake().resolve("f.parquet"))) {
                ParquetWriter writer =
                        new ParquetWriter(Schemas.create(columns, List.of()).columns(), file);
                writer.write(new Object[] {7, null});
                writer.finish("f.parquet");
            }
            Api api = cluster.start("server");
            String request = "{\"table\": \"t\", \"format\": \"parquet\", \"source\": \"%s\"}"
                    .formatted(cluster.lake().toUri());
            new Api.Reply(api.client()
                            .send(
                                    HttpRequest.newBuilder(URI.create(api.url() + "/iceberg/imports"))
                                            .POST(HttpRequest.BodyPublishers.ofString(request))
                                            .build(),
                                    HttpResponse.BodyHandlers.ofByteArray()))
                    .ok();
            assertThat(api.table("t").get("/rows").column("a.b")).containsExactly("7");
        }
    }

    @ParameterizedTest
    @CsvSource({"Apache Iceberg 1.9.2, 500", "PyIceberg 0.11.1, 500", "Other, 500", "Apache Iceberg 1.11.0, 503"})
    void onlyAClientThatKeepsItsFilesGets503ForACommit(String client, int status) throws Exception {
        try (HttpClient http = HttpClient.newHttpClient();
                SystemScheduler scheduler = new SystemScheduler();
                HttpServer server = new HttpServer(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        Security.NONE,
                        scheduler,
                        new Heap(1 << 24),
                        IcebergRoutes::errorReply,
                        new SimpleMeterRegistry())) {
            HttpRequest commit = HttpRequest.newBuilder(
                            URI.create("http://127.0.0.1:" + server.port() + "/iceberg/v1/namespaces/default/tables/t"))
                    .header("X-Client-Version", client)
                    .POST(HttpRequest.BodyPublishers.ofString("{}"))
                    .build();
            Runnable starting = () -> {};
            Runnable overloaded = () -> server.serve(List.of(Route.of("POST", "/iceberg/*", Lane.CATALOG, _ -> {
                throw ErrorCode.UNAVAILABLE.error("This server is overloaded");
            })));
            for (Runnable phase : List.of(starting, overloaded, server::drain)) {
                phase.run();
                HttpResponse<String> reply = http.send(commit, HttpResponse.BodyHandlers.ofString());
                assertThat(reply.statusCode()).isEqualTo(status);
                assertThat(reply.body()).contains("\"code\":" + status);
                assertThat(reply.headers().firstValue("Retry-After").isPresent())
                        .isEqualTo(status == 503);
                HttpRequest plan = HttpRequest.newBuilder(commit, (_, _) -> true)
                        .uri(URI.create(commit.uri() + "/plan"))
                        .build();
                assertThat(http.send(plan, HttpResponse.BodyHandlers.ofString()).statusCode())
                        .isEqualTo(503);
            }
        }
    }
}
