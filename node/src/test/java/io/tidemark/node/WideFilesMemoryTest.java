package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.SystemScheduler;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.text.MediaType;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files of many columns, against nodes that exit if their heaps run out. */
@Tag("slow")
class WideFilesMemoryTest {
    private static final int MIB = 1 << 20;
    private static final List<Column> WIDE = IntStream.range(0, 300)
            .mapToObj(i -> new Column(i + 1, "c" + i, Type.Primitive.LONG, false))
            .toList();

    @TempDir
    Path dir;

    private LocalCluster cluster;
    private Api server;

    @BeforeEach
    void start() {
        cluster = LocalCluster.up(ClusterOptions.builder(dir.resolve("cluster"))
                .workers(1)
                .workerHeapMib(400)
                .serverHeapMib(320)
                .allow(dir.resolve("lake").toString())
                .build());
        server = new Api(cluster.serverUrls().getFirst());
    }

    @AfterEach
    void stop() {
        cluster.down();
    }

    @Test
    void parquetScansAtOnceOfAWideTableAreWholeOrTurnedAway() {
        Api table = server.createTable(
                "flags",
                "",
                WIDE.stream().map(column -> column.name() + " long").toArray(String[]::new));
        table.importFiles(file(
                        "flags",
                        WIDE,
                        ParquetWriter.GROUP_BYTES,
                        4500,
                        _ -> Collections.nCopies(WIDE.size(), 0L).toArray()))
                .ok();

        try (SystemScheduler threads = new SystemScheduler()) {
            assertThat(threads.map(
                            Collections.nCopies(32, "/v1/tables/flags/rows"),
                            32,
                            path -> server.client()
                                    .sendAsync(
                                            HttpRequest.newBuilder(URI.create(server.url() + path))
                                                    .header("Accept", MediaType.PARQUET.contentType())
                                                    .build(),
                                            HttpResponse.BodyHandlers.discarding())
                                    .join()
                                    .statusCode()))
                    .isSubsetOf(200, 503)
                    .contains(200);
        }
    }

    @Test
    void anImportTakesFilesWhoseFootersDoNotFitTogether() throws IOException {
        List<Column> columns = new ArrayList<>(WIDE);
        columns.add(new Column(WIDE.size() + 1, "noise", Type.Primitive.BINARY, false));
        // An import would decode every page of a smaller file, which takes long.
        byte[] noise = new byte[4 * MIB];
        new Random(1).nextBytes(noise);
        Path first = file("appended", columns, 1, 100, row -> {
            Object[] values = Collections.nCopies(columns.size(), 0L).toArray();
            values[WIDE.size()] = row == 0 ? noise : null;
            return values;
        });
        Path folder = Files.createDirectories(dir.resolve("lake/appended"));
        for (int i = 0; i < 20; i++) {
            Files.copy(first, folder.resolve(i + ".parquet"));
        }

        String body = "{'table': 'appended', 'format': 'parquet', 'source': '%s'}".formatted(folder.toUri());
        HttpResponse<String> reply = server.client()
                .sendAsync(
                        HttpRequest.newBuilder(URI.create(server.url() + "/iceberg/imports"))
                                .header("Content-Type", "application/json")
                                .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
                                .build(),
                        HttpResponse.BodyHandlers.ofString())
                .join();

        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
        assertThat(csv("appended/rows?columns=c0", HttpRequest.newBuilder()).body())
                .hasSize(1 + 20 * 100);
    }

    private HttpResponse<Stream<String>> csv(String path, HttpRequest.Builder request) {
        return server.client()
                .sendAsync(
                        request.uri(URI.create(server.url() + "/v1/tables/" + path))
                                .header("Accept", "text/csv")
                                .build(),
                        HttpResponse.BodyHandlers.ofLines())
                .join();
    }

    private Path file(String name, List<Column> columns, long groupBytes, int rows, IntFunction<Object[]> row) {
        Path path = dir.resolve("lake").resolve(name + ".parquet");
        try {
            Files.createDirectories(dir.resolve("lake"));
            try (OutputStream bytes = Files.newOutputStream(path)) {
                ParquetWriter file = new ParquetWriter(columns, bytes, groupBytes);
                IntStream.range(0, rows).mapToObj(row).forEach(file::write);
                file.finish(name);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return path;
    }
}
