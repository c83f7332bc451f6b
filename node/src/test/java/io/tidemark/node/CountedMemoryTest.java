package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.SystemScheduler;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests that take far more memory than their stored or sent bytes, against nodes that exit if their heaps run out. */
@Tag("slow")
class CountedMemoryTest {
    private static final int MIB = 1 << 20;
    private static final List<Column> COLUMNS = List.of(
            new Column(1, "id", Type.Primitive.LONG, false), new Column(2, "text", Type.Primitive.STRING, false));

    @TempDir
    static Path dir;

    private static LocalCluster cluster;
    private static Api server;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.up(ClusterOptions.builder(dir.resolve("cluster"))
                .workers(1)
                .workerHeapMib(400)
                .serverHeapMib(320)
                .allow(dir.resolve("lake").toString())
                .build());
        server = new Api(cluster.serverUrls().getFirst());
    }

    @AfterEach
    void itIsStillThere() {
        cluster.nodes().forEach(node -> new Api(node.url()).get("/health").ok());
    }

    @AfterAll
    static void stop() {
        cluster.down();
    }

    @Test
    void aLookupGivesRowsThatAreLargerThanTheHeapTogether() {
        Api table = server.createTable("reports", "", "id long", "text string");
        String report = "x".repeat(MIB / 2);
        // The first rows are small, so that the batches have grown when they meet the others.
        table.importFiles(IntStream.range(0, 150)
                        .mapToObj(file -> file("report" + file, 10, row ->
                                new Object[] {10L * file + row, file < 70 ? "short" : report}))
                        .toArray(Path[]::new))
                .ok();
        table.post("/indexes", "{'name': 'id', 'columns': ['id'], 'layout': 'sorted'}")
                .ok();
        table.awaitOutcome("id");

        for (String order : List.of("address", "index")) {
            try (Stream<String> lines = csv(
                            "reports/indexes/id/lookup",
                            HttpRequest.newBuilder()
                                    .POST(HttpRequest.BodyPublishers.ofString(
                                            "{\"from\": 0, \"order\": \"" + order + "\"}")))
                    .body()) {
                assertThat(lines.skip(1)
                                .map(line -> line.replace(report, "long"))
                                .toList())
                        .isEqualTo(IntStream.range(0, 1500)
                                .mapToObj(id -> id + (id < 700 ? ",short" : ",long"))
                                .toList());
            }
        }
    }

    @Test
    void scansAtOnceOfLargePagesAreWholeOrTurnedAway() {
        Api table = server.createTable("pages", "", "id long", "text string");
        table.importFiles(file("page", 1, _ -> new Object[] {1L, "x".repeat(12 * MIB)}))
                .ok();

        try (SystemScheduler threads = new SystemScheduler()) {
            assertThat(threads.map(Collections.nCopies(40, "pages/rows"), 40, path -> {
                        HttpResponse<Stream<String>> reply = csv(path, HttpRequest.newBuilder());
                        long lines = reply.body().count();
                        return reply.statusCode() == 200 ? lines + " lines" : "status " + reply.statusCode();
                    }))
                    .isSubsetOf("2 lines", "status 503")
                    .contains("2 lines");
        }
    }

    @Test
    void aScanReadsNoFilesAheadThatItHasNoRoomFor() {
        Api table = server.createTable("ahead", "", "id long", "text string");
        table.importFiles(IntStream.range(0, 6)
                        .mapToObj(file ->
                                file("ahead" + file, 1, _ -> new Object[] {(long) file, "x".repeat(20 * MIB)}))
                        .toArray(Path[]::new))
                .ok();

        assertThat(csv("ahead/rows", HttpRequest.newBuilder())
                        .body()
                        .map(line -> line.substring(0, 2))
                        .toList())
                .containsExactly("id", "0,", "1,", "2,", "3,", "4,", "5,");
    }

    @Test
    void aBodyWhoseTreeWouldNotFitIsRefused() {
        Api table = server.createTable("trees", "", "id long");
        table.buildIndex("id", "id");
        String nested = "[".repeat(500) + "]".repeat(500);
        String values = String.join(",", Collections.nCopies(12_000, nested));

        table.post("/commits", "{'request_id': 'a', 'parts': [" + values + "]}").fails(413, "too_large");
        table.lookup("id", "{'in': [" + values + "]}").fails(413, "too_large");
        table.lookup("id", "{'in': [" + "1234567,".repeat(300_000) + "1]}").ok();
    }

    @Test
    void aListOfStructsThatLeaveTheirFieldsOutIsRefused() {
        String fields =
                IntStream.range(0, 40).mapToObj(i -> "f" + i + ":string").collect(Collectors.joining(","));
        Api table = server.createTable("sparse", "", "events list<struct<" + fields + ">>");
        IntFunction<String> events = count -> "[" + "{},".repeat(count) + "{}]";
        IntFunction<byte[]> json =
                count -> ("{\"events\": " + events.apply(count) + "}\n").getBytes(StandardCharsets.UTF_8);

        table.upload("rows", "application/x-ndjson", json.apply(600_000)).fails(413, "too_large");
        table.upload("rows", "events\n\"" + events.apply(600_000) + "\"\n").fails(413, "too_large");
        table.upload("rows", "application/x-ndjson", json.apply(5_000)).ok();
    }

    private static HttpResponse<Stream<String>> csv(String path, HttpRequest.Builder request) {
        return server.client()
                .sendAsync(
                        request.uri(URI.create(server.url() + "/v1/tables/" + path))
                                .header("Accept", "text/csv")
                                .build(),
                        HttpResponse.BodyHandlers.ofLines())
                .join();
    }

    private static Path file(String name, int rows, IntFunction<Object[]> row) {
        Path path = dir.resolve("lake").resolve(name + ".parquet");
        try {
            Files.createDirectories(dir.resolve("lake"));
            try (OutputStream bytes = Files.newOutputStream(path)) {
                ParquetWriter file = new ParquetWriter(COLUMNS, bytes);
                IntStream.range(0, rows).mapToObj(row).forEach(file::write);
                file.finish(name);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return path;
    }
}
