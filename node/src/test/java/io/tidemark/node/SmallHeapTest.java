package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.key.KeyLimit;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.format.schema.Type;
import io.tidemark.node.http.Json;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Inputs that inflate, against a server and a worker that exit if their heaps run out. */
@Tag("slow")
class SmallHeapTest {
    private static final int MIB = 1 << 20;
    private static final List<Column> TEXT = List.of(new Column(1, "text", Type.Primitive.STRING, false));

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
    void bulkLoadsAtOnceAreTakenWholeOrTurnedAway() {
        Api table = server.createTable("bulk", "'key': ['text']", "text string");
        for (int i = 0; i < 12; i++) {
            table.post("/indexes", "{'name': 'i" + i + "', 'columns': ['text'], 'layout': 'sorted'}")
                    .ok();
        }
        byte[] file = parquet(TEXT, IntStream.range(0, 200_000).mapToObj(i -> "key-" + i % 199_999));

        assertThat(uploadAtOnce(table, file)).isSubsetOf(200, 503).contains(200);

        table.commit("alone", table.upload("rows", Api.PARQUET, file)).ok();
        assertThat(table.with("Accept", "text/csv").get("/rows").text().lines())
                .hasSize(1 + 199_999)
                .containsOnlyOnce("key-0");
    }

    @Test
    void lookupsOfAFewLargeRowsAsParquetAreAnsweredOrTurnedAway() {
        Api table = server.createTable("images", "", "depot string", "image string");
        table.post("/indexes", "{'name': 'by_depot', 'columns': ['depot']}").ok();
        table.awaitOutcome("by_depot");
        Random random = new Random(1);
        for (int part = 0; part < 20; part++) {
            StringBuilder csv = new StringBuilder("depot,image\n");
            for (int row = 0; row < 50; row++) {
                byte[] image = new byte[60_000];
                random.nextBytes(image);
                csv.append("LHR,").append(HexFormat.of().formatHex(image)).append('\n');
            }
            table.commit(
                            "r" + part,
                            table.upload("rows", "text/csv", csv.toString().getBytes(StandardCharsets.UTF_8)))
                    .ok();
        }

        Supplier<Integer> download = () -> {
            try {
                return table.with("Accept", Api.PARQUET)
                        .post("/indexes/by_depot/lookup", "{'equals': 'LHR'}")
                        .status();
            } catch (UncheckedIOException turnedAwayHalfWay) {
                return 503;
            }
        };
        try (SystemScheduler threads = new SystemScheduler()) {
            assertThat(threads.map(Collections.nCopies(16, download), 16, Supplier::get))
                    .isSubsetOf(200, 503);
        }
        itIsStillThere();
        Api.eventually().until(() -> download.get() == 200);
        table.delete("").ok();
    }

    @Test
    void scansOfRowsThatWereAllWrittenAgainAreAnsweredOrTurnedAway() {
        Api table = server.createTable("again", "'key': ['text']", "text string");
        byte[] file = parquet(TEXT, IntStream.range(0, 50_000).mapToObj(i -> "key-" + i));
        for (int i = 0; i < 20; i++) {
            table.commit("r" + i, table.upload("rows", Api.PARQUET, file)).ok();
        }

        try (SystemScheduler threads = new SystemScheduler()) {
            List<Api.Reply> replies =
                    threads.map(Collections.nCopies(6, "/rows"), 6, table.with("Accept", "text/csv")::get);

            assertThat(replies)
                    .extracting(Api.Reply::status)
                    .isSubsetOf(200, 503)
                    .contains(200);
            assertThat(replies)
                    .filteredOn(reply -> reply.status() == 200)
                    .allMatch(reply -> reply.text().lines().count() == 1 + 50_000);
        }
        table.delete("").ok();
    }

    @Test
    void scansOverATailThatIsSearchedInTheStoreTakeTurns() {
        LocalCluster noWorker = LocalCluster.up(ClusterOptions.builder(dir.resolve("backlog"))
                .workers(0)
                .serversWork(false)
                .serverHeapMib(320)
                .nodeArguments(List.of("--set=tail_heap_keys=500"))
                .build());
        try (SystemScheduler threads = new SystemScheduler()) {
            Api alone = new Api(noWorker.serverUrls().getFirst());
            Api table = alone.createTable("backlog", "'key': ['text']", "text string");
            byte[] file = parquet(TEXT, IntStream.range(0, 75_000).mapToObj(i -> "key-" + i));
            for (int i = 0; i < 8; i++) {
                table.commit("r" + i, table.upload("rows", Api.PARQUET, file)).ok();
            }

            assertThat(threads.map(Collections.nCopies(8, "/rows"), 8, table.with("Accept", "text/csv")::get))
                    .filteredOn(reply -> reply.status() != 503)
                    .isNotEmpty()
                    .allMatch(reply -> reply.text().lines().count() == 1 + 75_000);
            alone.get("/health").ok();
        } finally {
            noWorker.down();
        }
    }

    @Test
    void largeValuesInSmallFilesAreBounded() {
        Api table = server.createTable("values", "", "text string");
        byte[] file = parquet(TEXT, Collections.nCopies(400, "x".repeat(MIB / 2)).stream());

        assertThat(uploadAtOnce(table, file)).isSubsetOf(200, 503).contains(200);
        table.upload("rows", Api.PARQUET, file).ok();
    }

    @Test
    void aPageThatInflatesIsRefusedInAnUploadAndInAScan() throws IOException {
        Api table = server.createTable("page", "", "text string");
        byte[] file = parquet(TEXT, Stream.of("x".repeat(120 * MIB)));

        assertThat(table.upload("rows", Api.PARQUET, file).fails(413, "too_large"))
                .contains("smaller pages");
        Path stored = Files.write(Files.createDirectories(dir.resolve("lake")).resolve("page.parquet"), file);
        table.importFiles(stored).ok();
        assertThat(table.get("/rows").fails(413, "too_large")).contains("page.parquet");
    }

    @Test
    void aListThatRepeatsOneValueIsRefused() {
        Api table = server.createTable("list", "", "texts list<string>");
        List<Column> columns = Schemas.create(List.of(new ColumnDefinition("texts", "list<string>", false)), List.of())
                .columns();

        table.upload("rows", Api.PARQUET, parquet(columns, Stream.of(Collections.nCopies(40_000, "x".repeat(10_000)))))
                .fails(413, "too_large");
    }

    @Test
    void aLineWithoutEndIsRefused() {
        Api table = server.createTable("line", "", "numbers list<long>");

        table.upload("rows", "numbers\n" + ",".repeat(100 * MIB)).fails(413, "too_large");
        table.upload(
                        "rows",
                        "application/x-ndjson",
                        ("{\"numbers\": [" + "1000,".repeat(20 * MIB)).getBytes(StandardCharsets.UTF_8))
                .fails(413, "too_large");
    }

    @Test
    void keysThatAreStoredWholeHaveALimit() {
        String row = "text\n" + "x".repeat(KeyLimit.MAX_BYTES + 1) + "\n";
        assertThat(server.createTable("keyed", "'key': ['text']", "text string")
                        .upload("rows", row)
                        .fails(413, "too_large"))
                .contains("65536");

        Api table = server.createTable("indexed", "", "text string");
        table.post("/indexes", "{'name': 'hash', 'columns': ['text'], 'layout': 'hash'}")
                .ok();
        table.write(row);
        table.post("/indexes", "{'name': 'sorted', 'columns': ['text'], 'layout': 'sorted'}")
                .ok();
        table.upload("rows", row).fails(413, "too_large");
    }

    @Test
    void aPlanWithAHugeFilterComesInSmallReplies() throws Exception {
        Api table = server.createTable("plan", "", "text string");
        table.commit(
                        "files",
                        IntStream.range(0, 30)
                                .mapToObj(i -> table.upload("rows", "text\n" + "v".repeat(50) + i + "\n"))
                                .toArray(Api.Reply[]::new))
                .ok();
        ObjectNode request = Json.object();
        ArrayNode values = request.putObject("filter")
                .put("type", "in")
                .put("term", "text")
                .putArray("values");
        IntStream.range(0, 20_000).forEach(i -> values.add("v".repeat(50) + i));

        List<String> files = new ArrayList<>();
        Deque<JsonNode> replies = new ArrayDeque<>(List.of(ask("plan", request)));
        while (!replies.isEmpty()) {
            JsonNode reply = replies.remove();
            for (JsonNode task : reply.path("file-scan-tasks")) {
                assertThat(task.get("residual-filter").equals(request.get("filter")))
                        .isTrue();
                files.add(task.at("/data-file/file-path").asText());
            }
            for (JsonNode token : reply.path("plan-tasks")) {
                replies.add(ask("tasks", Json.object().set("plan-task", token)));
            }
        }
        assertThat(files).hasSize(30).doesNotHaveDuplicates();
    }

    @Test
    void aSortedIndexOnHugeValuesThatBeginAlikeFailsWithTheReason() {
        Api table = server.createTable("alike", "", "text string");
        for (int i = 0; i < 2; i++) {
            String end = "-" + i;
            table.commit(
                            "r" + i,
                            table.upload(
                                    "rows",
                                    Api.PARQUET,
                                    parquet(TEXT, IntStream.range(0, 40).mapToObj(row -> "x".repeat(MIB) + row + end))))
                    .ok();
        }

        table.post("/indexes", "{'name': 'sorted', 'columns': ['text'], 'layout': 'sorted'}")
                .ok();

        assertThat(table.awaitOutcome("sorted").path("reason").asText()).contains("too long for a sorted index");
    }

    private static JsonNode ask(String what, JsonNode request) throws Exception {
        HttpResponse<byte[]> reply = server.client()
                .send(
                        HttpRequest.newBuilder(
                                        URI.create(server.url() + "/iceberg/v1/namespaces/default/tables/plan/" + what))
                                .POST(HttpRequest.BodyPublishers.ofString(request.toString()))
                                .build(),
                        HttpResponse.BodyHandlers.ofByteArray());
        assertThat(reply.body().length).isLessThan(6 * MIB);
        return new Api.Reply(reply).ok();
    }

    private static List<Integer> uploadAtOnce(Api table, byte[] file) {
        try (SystemScheduler threads = new SystemScheduler()) {
            return threads.map(
                    Collections.nCopies(8, file),
                    8,
                    body -> table.upload("rows", Api.PARQUET, body).status());
        }
    }

    private static byte[] parquet(List<Column> column, Stream<?> values) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter file = new ParquetWriter(column, bytes);
        values.forEach(value -> file.write(new Object[] {value}));
        file.finish("upload");
        return bytes.toByteArray();
    }
}
