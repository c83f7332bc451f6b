package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.node.http.Route;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tokens that hold only for some tables. */
@Tag("slow")
class TableAccessTest {
    private static final String CATALOG = "/iceberg/v1/namespaces/default";

    @TempDir
    static Path dir;

    private static TestCluster cluster;
    private static Node node;
    private static Api root;
    private static Api ana;
    private static Path hiddenFile;

    @BeforeAll
    static void start() throws IOException {
        cluster = new TestCluster(dir);
        node = cluster.start(
                "both",
                Map.of(),
                "--token-file",
                Files.writeString(dir.resolve("token"), "root").toString(),
                "--access-file",
                Files.writeString(dir.resolve("users"), "ana admin ana shipments,depot_*")
                        .toString());
        root = new Api(node.url()).with("Authorization", "Bearer root");
        ana = new Api(node.url()).with("Authorization", "Bearer ana");
        ana.createTable("shipments", "", "n int").write("n\n1\n");
        hiddenFile = parquet("shared/a.parquet");
        Api secret = root.createTable("secret", "", "n int");
        secret.importFiles(hiddenFile).ok();
        secret.buildIndex("i", "n");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void noRouteTellsAHiddenTableFromOneThatDoesNotExist() throws Exception {
        for (Route route : node.routes()) {
            if (route.path().contains("{table}")) {
                String path = route.path().replace("{table}", "secret").replace("{index}", "i");
                assertThat(send(route.method(), path, "{}"))
                        .as(path)
                        .isEqualTo(send("GET", "/v1/tables/depot_0", "").replace("depot_0", "secret"));
            } else if (route.method().equals("GET") && !route.open()) {
                assertThat(send("GET", route.path(), ""))
                        .doesNotContain("secret")
                        .doesNotStartWith("403");
            }
        }
        assertThat(ana.get("/metrics").text()).contains("table=\"shipments\"");
        assertThat(root.get("/metrics").text()).contains("table=\"secret\"");
        assertThat(send("GET", "/v1/files?new_to=secret&place=" + hiddenFile, ""))
                .startsWith("404");
    }

    @Test
    void aNamespaceIsChangedOnlyByWhoeverWouldSeeAllItsTables() throws Exception {
        String all = "/iceberg/v1/namespaces";
        String owner = "{\"updates\": {\"owner\": \"ana\"}}";
        for (String name : List.of("hr", "shipments", "depot_1")) {
            String expected = name.equals("depot_1") ? "20" : "403";
            assertThat(send("POST", all, "{\"namespace\": [\"" + name + "\"]}")).startsWith(expected);
            root.undescribed("POST", all, "{\"namespace\": [\"" + name + "\"]}");
            assertThat(send("POST", all + "/" + name + "/properties", owner)).startsWith(expected);
            assertThat(send("DELETE", all + "/" + name, "")).startsWith(expected);
        }
        assertThat(send("POST", all, "{\"namespace\": [\"hr\"]}")).startsWith("409");
        assertThat(send("POST", CATALOG + "/properties", owner)).startsWith("403");
    }

    @Test
    void theIcebergCatalogHidesItToo() throws Exception {
        assertThat(send("GET", CATALOG + "/tables", "")).contains("shipments").doesNotContain("secret");
        assertThat(send(
                        "GET",
                        CATALOG + "/tables/shipments@"
                                + ana.table("shipments").get("").instant(),
                        ""))
                .startsWith("200");
        for (String call : List.of(
                "GET secret",
                "HEAD secret",
                "GET %73ecret",
                "GET secret@3",
                "POST secret",
                "DELETE secret",
                "POST secret/plan",
                "POST secret/tasks")) {
            assertThat(send(call.split(" ", 2)[0], CATALOG + "/tables/" + call.split(" ", 2)[1], "{}"))
                    .as(call)
                    .startsWith("404");
        }
        assertThat(send("POST", "/iceberg/exports", "{'table': 'secret', 'at': 3}"))
                .startsWith("404");
    }

    @Test
    void aReadIsLoggedWithItsCallerAndNoValue() {
        PrintStream before = System.err;
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
        try {
            root.table("secret").lookup("i", "{'equals': 987654321}").ok();
        } finally {
            System.setErr(before);
        }
        assertThat(log.toString(StandardCharsets.UTF_8))
                .contains("cluster at 127.0.0.1 reads table secret")
                .doesNotContain("987654321");
    }

    @Test
    void plansDoNotFindIt() throws Exception {
        JsonNode metadata =
                root.undescribed("GET", CATALOG + "/tables/secret", "").json().get("metadata");
        String source = "'source': {'format': 'iceberg', 'id': %s, 'location': %s}"
                .formatted(metadata.get("table-uuid"), metadata.get("location"));
        String plan = "{%s, 'snapshot_id': %s, 'estimate': true, 'filter': {'field': 1, 'type': 'int', 'in': [1]}}"
                .formatted(source, metadata.get("current-snapshot-id"));

        assertThat(root.post("/v1/plans", plan).ok().get("row_count").asInt()).isEqualTo(1);
        assertThat(ana.post("/v1/plans", plan).ok().get("reason").asText()).isEqualTo("not_followed");
        assertThat(root.post("/v1/plans/indexes", "{" + source + "}").ok().get("indexes"))
                .hasSize(1);
        assertThat(ana.post("/v1/plans/indexes", "{" + source + "}")
                        .ok()
                        .get("reason")
                        .asText())
                .isEqualTo("not_followed");
        assertThat(root.post("/v1/plans/tables", "{" + source + "}").ok().get("tables"))
                .hasSize(1);
        assertThat(ana.post("/v1/plans/tables", "{" + source + "}").ok().get("tables"))
                .isEmpty();
    }

    @Test
    void itsFilesCannotBeTakenIntoAnotherTable() throws Exception {
        Api mine = ana.createTable("depot_1", "", "n int");
        mine.importFiles(hiddenFile).fails(403, "forbidden");
        mine.importFiles(Files.createSymbolicLink(cluster.lake().resolve("link.parquet"), hiddenFile))
                .fails(403, "forbidden");
        assertThat(List.of(
                        send("GET", "/v1/columns?file=" + hiddenFile, ""),
                        send("GET", "/v1/files?place=" + hiddenFile.getParent(), ""),
                        send(
                                "POST",
                                "/iceberg/imports",
                                "{'table': 'depot_2', 'format': 'parquet', 'source': '%s'}"
                                        .formatted(hiddenFile.getParent())),
                        send(
                                "POST",
                                "/v1/follows",
                                "{'table': 'depot_3', 'delta': '%s'}".formatted(hiddenFile.getParent()))))
                .allMatch(reply -> reply.startsWith("403") && !reply.contains("secret"));

        mine.importFiles(parquet("shared/b.parquet")).ok();
        assertThat(mine.get("/rows").rows()).hasSize(1);
    }

    @Test
    void norCanItsCopiesInABackup() throws Exception {
        Api secrets = root.createTable("wages", "", "n int");
        secrets.write("n\n1\n");
        Path backup = cluster.lake().resolve("backup");
        root.post("/v1/backups", "{'uri': '%s'}".formatted(backup)).ok();

        assertThat(send("POST", "/v1/backups", "{'uri': '%s'}".formatted(backup)))
                .startsWith("403");
        try (Stream<Path> copies = Files.walk(backup)) {
            Path copy = copies.filter(file -> file.toString().endsWith(".parquet"))
                    .findFirst()
                    .orElseThrow();
            ana.createTable("depot_9", "", "n int").importFiles(copy).fails(403, "forbidden");
        }
        try (Stream<Path> all = Files.walk(backup)) {
            for (Path folder : Stream.concat(Stream.of(cluster.lake()), all.filter(Files::isDirectory))
                    .filter(TableAccessTest::holdsAFile)
                    .toList()) {
                assertThat(send("GET", "/v1/files?place=" + folder, ""))
                        .as(folder.toString())
                        .startsWith("403")
                        .doesNotContain("wages");
            }
        }
    }

    private static boolean holdsAFile(Path folder) {
        try (Stream<Path> all = Files.walk(folder)) {
            return all.anyMatch(Files::isRegularFile);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void onlyATokenForAllTablesNamesASource() throws Exception {
        assertThat(send("POST", "/v1/tables/shipments/alter", "{'source': 'db.other'}"))
                .startsWith("403");
    }

    @Test
    void theTimelineNamesWhoAlteredATable() {
        Api table = ana.createTable("depot_7", "", "n int");
        table.asSeen(table.get("").ok())
                .post("/alter", "{'retain_seconds': 600}")
                .ok();

        assertThat(table.get("/timeline").ok().get("events"))
                .filteredOn(event -> event.get("kind").asText().equals("alter"))
                .map(event -> event.get("caller").asText() + ": "
                        + event.get("detail").asText())
                .containsExactly("ana: retention of 600 s");
    }

    @Test
    void norCanThoseOfADroppedTableWhoseRowsAreKept() throws Exception {
        Path file = parquet("salaries/a.parquet");
        root.createTable("salaries", "", "n int").importFiles(file).ok();
        assertThat(root.undescribed("DELETE", CATALOG + "/tables/salaries", "").status())
                .isEqualTo(204);

        ana.createTable("depot_4", "", "n int").importFiles(file).fails(403, "forbidden");
        assertThat(send("GET", "/v1/columns?file=" + file, "")).startsWith("403");
    }

    @Test
    void tooManyHiddenTablesGiveARefusalThatNobodyRepeats() throws Exception {
        String request = "/v1/columns?file=" + parquet("crowded/a.parquet");
        List<Api> hidden = IntStream.range(0, 257)
                .parallel()
                .mapToObj(i -> root.createTable("crowd_" + i, "", "n int"))
                .toList();
        String reply = send("GET", request, "");
        hidden.parallelStream().forEach(table -> table.delete("").ok());

        assertThat(reply).startsWith("403").contains("256");
    }

    @Test
    void aTokenCreatesOnlyTablesThatItWouldSee() throws Exception {
        for (String name : List.of("secret", "unused")) {
            assertThat(List.of(
                            send(
                                    "POST",
                                    "/v1/tables",
                                    "{'name': '%s', 'columns': [{'name': 'n', 'type': 'int'}]}".formatted(name)),
                            send("POST", CATALOG + "/tables", "{'name': '%s'}".formatted(name)),
                            send("POST", CATALOG + "/register", "{'name': '%s'}".formatted(name)),
                            send(
                                    "POST",
                                    "/iceberg/imports",
                                    "{'table': '%s', 'format': 'parquet', 'source': '%s'}"
                                            .formatted(name, cluster.lake()))))
                    .allMatch(reply -> reply.startsWith("403"));
        }
    }

    private static Path parquet(String name) throws IOException {
        Path file = cluster.lake().resolve(name);
        Files.createDirectories(file.getParent());
        return Files.write(
                file,
                root.table("shipments")
                        .with("Accept", "application/vnd.apache.parquet")
                        .get("/rows")
                        .response()
                        .body());
    }

    private static String send(String method, String path, String json) throws Exception {
        Api.Reply reply = ana.undescribed(method, path, json);
        return reply.status() + " " + reply.text();
    }
}
