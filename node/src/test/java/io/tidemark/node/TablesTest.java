package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The routes for tables and writing, each through two servers. */
class TablesTest {
    private static TestCluster cluster;
    private static Api first;
    private static Api second;

    @BeforeAll
    static void start(@TempDir Path dir) {
        cluster = new TestCluster(dir);
        first = cluster.start("server");
        second = cluster.start("server");
        cluster.start("worker", "--name", "hand");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private static Api keyed(String name) {
        return first.createTable(name, "'key': ['id']", "id string", "n long");
    }

    @Test
    void createsDescribesListsAndDrops() {
        Api table = first.createTable("life", "'key': ['id'], 'retain_seconds': 7", "id string", "tags list<int>");
        JsonNode described = second.table("life").get("").ok();
        assertThat(described.get("key")).hasToString("[\"id\"]");
        assertThat(described.at("/columns/1/type").asText()).isEqualTo("list<int>");
        assertThat(described.get("retain_seconds").asInt()).isEqualTo(7);
        assertThat(second.get("/v1/tables").text()).contains("\"life\"");
        second.post("/v1/tables", "{'name': 'life', 'columns': [{'name': 'a', 'type': 'int'}]}")
                .fails(409, "exists");

        table.write("id\na\n");
        second.table("life").delete("").ok();
        table.get("").fails(404, "not_found");
        table.get("/rows").fails(404, "not_found");
        assertThat(first.get("/v1/tables").text()).doesNotContain("\"life\"");
        assertThat(keyed("life").get("/rows").rows()).isEmpty();
    }

    @Test
    void aServerThatLastSawTheDroppedTableAnswersForItsSuccessor() {
        keyed("again").write("id\nold\n");
        for (int round = 0; round < 4; round++) {
            second.table("again").get("/rows").ok();
            first.table("again").dropAsSeen();
            Api.Reply part = keyed("again").upload("rows", "id\nnew\n");
            if (round % 2 == 0) {
                assertThat(second.table("again").get("/rows").rows()).isEmpty();
            }
            second.table("again").commit("r", part).ok();
        }
    }

    @Test
    void itsRetentionCanChangeAndBringsNothingBack() {
        Api table = first.createTable("retaining", "", "id string");
        long early = table.write("id\na\n");
        table.write("id\nb\n");
        Api late = table.asSeenNow();
        table.postBare("/alter", "{'retain_seconds': 0}").fails(400, "invalid");
        late.post("/alter", "{'retain_seconds': 0}").ok();
        table.post("/clean", "{}").ok();
        table.get("/rows?at=" + early).fails(410, "expired");

        assertThat(second.table("retaining")
                        .asSeenNow()
                        .post("/alter", "{'retain_seconds': 86400}")
                        .ok()
                        .get("retain_seconds")
                        .asInt())
                .isEqualTo(86_400);
        late.post("/alter", "{'retain_seconds': 0}").fails(503, "unavailable");
        long kept = table.write("id\nc\n");
        table.write("id\nd\n");
        table.post("/clean", "{}").ok();

        assertThat(table.get("/rows?at=" + kept).rows()).hasSize(3);
        table.get("/rows?at=" + early).fails(410, "expired");
        for (String bad : List.of(
                "{}",
                "{'retain_seconds': -1}",
                "{'retain_seconds': null}",
                "{'retain_seconds': 99999999999}",
                "{'retain_seconds': 1, 'source': 'a.b'}",
                "{'source': 'a.b'}")) {
            table.asSeenNow().post("/alter", bad).fails(400, "invalid");
        }
    }

    @Test
    void anEstimateChangesNothingAndHeedsARateLimit() {
        Api table = first.createTable("estimated", "", "id string");
        String index = "{'name': 'i', 'columns': ['id'], 'max_rows_per_second': 2}";
        assertThat(table.post("/estimates", index).ok().get("bytes").asLong()).isZero();
        table.write("id\n" + "a\nb\nc\nd\n".repeat(25));

        JsonNode estimate = table.post("/estimates", index).ok();

        assertThat(estimate.get("rows").asLong()).isEqualTo(100);
        assertThat(estimate.get("bytes").asLong()).isBetween(50L, 400L);
        assertThat(estimate.get("seconds").asDouble()).isBetween(50.0, 52.0);
        assertThat(table.get("").ok().get("indexes")).isEmpty();
        table.post("/estimates", "{'name': 'i', 'columns': ['absent']}").fails(400, "invalid");
    }

    @Test
    void takesAWholeNumberInAnySpelling() {
        assertThat(first.createTable("whole", "'retain_seconds': 60.0", "n int")
                        .get("")
                        .ok()
                        .get("retain_seconds")
                        .asInt())
                .isEqualTo(60);
        first.table("whole").post("/clean", "{'retain_seconds': 0.5}").invalid();
    }

    @Test
    void errorsSpeakOfTheUsersInputAlone() {
        Api table = keyed("plain");
        table.write("id,n\na,1\n");
        byte[] rows = table.with("Accept", Api.PARQUET).get("/rows").response().body();

        assertThat(table.upload("deletes", Api.PARQUET, rows).invalid())
                .startsWith("Invalid Parquet: it has the unknown column 'n'. Expected id.");
        assertThat(table.importFiles(cluster.lake()).invalid()).contains("it is a folder");
        assertThat(table.post("/commits", "{'parts': [").invalid()).endsWith("expected close marker for Array");
        assertThat(table.upload("rows", "application/x-ndjson", "{\"id\": \"a\"]".getBytes(StandardCharsets.UTF_8))
                        .invalid())
                .endsWith("expected '}'");
    }

    @Test
    void refusesBadDefinitions() {
        String column = "'columns': [{'name': 'a', 'type': 'int'}]";
        assertThat(first.post("/v1/tables", "{'name': 'x', 'keys': ['a'], " + column + "}")
                        .invalid())
                .contains("keys");
        assertThat(first.post("/v1/tables", "{'name': 'x', 'key': ['b'], " + column + "}")
                        .invalid())
                .contains("'b'");
        assertThat(first.post("/v1/tables", "{'name': 'x', 'key': 'a', " + column + "}")
                        .invalid())
                .contains("array");
        assertThat(first.post("/v1/tables", "{'name': '../x', " + column + "}").invalid())
                .contains("../x");
        assertThat(first.post("/v1/tables", "{'name': 'x', 'columns': [{'name': 'a', 'type': 'varchar'}]}")
                        .invalid())
                .contains("varchar");
        first.post("/v1/tables", "{'name': 'x', 'columns': []}").invalid();
        first.post("/v1/tables", "{'name': 'x'}").invalid();
        first.table("x").get("").fails(404, "not_found");
        first.table("a%2F..%2Fb").get("").fails(404, "not_found");
    }

    @Test
    void upsertsDeletesAndReadsEachInstant() {
        Api table = keyed("upserts");
        Api other = second.table("upserts");
        long one = table.write("id,n\na,1\nb,2\na,3\n");
        long two = other.commit("two", table.upload("rows", "id,n\nb,4\nc,5\n"), table.upload("deletes", "id\nc\na\n"))
                .instant();

        assertThat(table.get("/rows").column("n")).containsExactly("4");
        assertThat(other.get("/rows?at=" + one).column("n")).containsExactlyInAnyOrder("2", "3");
        assertThat(other.get("/rows?at=" + one).header("Tidemark-Instant")).isEqualTo(Long.toString(one));
        assertThat(other.get("/rows?at=&columns=id").rows()).hasToString("[{\"id\":\"b\"}]");
        assertThat(table.get("/timeline?limit=1").ok().at("/events/0/instant").asLong())
                .isEqualTo(two);
        table.get("/rows?at=" + (two + 1000)).invalid();
        table.get("/rows?at=soon").invalid();
        table.get("/rows?columns=nope").invalid();
        table.get("/rows?colums=id").invalid();
    }

    @Test
    void aRepeatedCommitChangesNothing() {
        Api table = keyed("repeats");
        Api.Reply part = table.upload("rows", "id,n\na,1\n");
        long instant = table.commit("once", part).instant();
        Api other = second.table("repeats");
        assertThat(other.commit("once", part).instant()).isEqualTo(instant);
        assertThat(other.commit("once", other.upload("rows", "id,n\na,2\n")).instant())
                .isEqualTo(instant);
        other.commit("twice", part).fails(409, "refused");
        assertThat(table.get("/rows").column("n")).containsExactly("1");
    }

    @Test
    void badInputCommitsNothing() {
        Api table = keyed("strict");
        assertThat(table.upload("rows", "id,n\na,1\nb,many\n").invalid())
                .contains("many")
                .containsIgnoringCase("line 3");
        table.upload("rows", "id,n\n,1\n").invalid();
        table.upload("merges", "id\na\n").invalid();
        table.upload("rows", "text/plain", new byte[1]).invalid();
        table.upload("rows", Api.PARQUET, new byte[100]).invalid();
        table.upload("rows", Api.PARQUET, new byte[0]).invalid();
        String good = table.upload("rows", "id,n\na,1\n").ok().get("part").asText();
        table.post("/commits", "{'parts': ['" + good + "']}").invalid();
        table.post("/commits", "{'request_id': 'r', 'parts': ['" + good + "', 'nonsense']}")
                .invalid();
        table.commit("r", keyed("neighbour").upload("rows", "id\na\n")).invalid();
        first.createTable("appends", "", "id string")
                .upload("deletes", "id\na\n")
                .invalid();
        assertThat(table.get("/rows").rows()).isEmpty();
    }

    @Test
    void rowsComeAndGoInEveryFormat() throws IOException {
        Api source = keyed("source");
        String lines = "{\"id\":\"a,\\\"b\\\"\",\"n\":9007199254740993}\n{\"id\":\"00501\",\"n\":null}\n";
        source.commit("r", source.upload("rows", "application/x-ndjson", lines.getBytes(StandardCharsets.UTF_8)))
                .ok();
        List<JsonNode> expected = source.get("/rows").rows();
        assertThat(expected)
                .extracting(JsonNode::toString)
                .containsExactlyInAnyOrderElementsOf(lines.lines().toList());

        List<String> formats = List.of(Api.PARQUET, "text/csv", "application/x-ndjson");
        for (String format : formats) {
            Api.Reply reply =
                    source.with("Accept", "image/png, */*;q=0.1, " + format).get("/rows");
            assertThat(reply.header("Content-Type")).startsWith(format);
            Api copy = keyed("copy" + formats.indexOf(format));
            copy.commit("r", copy.upload("rows", format, reply.response().body()))
                    .ok();
            assertThat(copy.get("/rows").rows()).containsExactlyInAnyOrderElementsOf(expected);
        }
        source.with("Accept", "image/png").get("/rows").invalid();

        Path file = Files.write(
                cluster.lake().resolve("a b.parquet"),
                source.with("Accept", Api.PARQUET).get("/rows").response().body());
        Api imported = keyed("imported");
        imported.importFiles(file).ok();
        assertThat(imported.get("/rows").rows()).containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void compactionChangesNoAnswerAndCleanupExpiresOldInstants() {
        Api table = keyed("upkeep");
        long old = table.write("id,n\na,1\nb,2\n");
        table.write("id,n\na,3\n");
        second.table("upkeep").post("/compact", "").ok();
        assertThat(table.get("").ok().get("files").asInt()).isEqualTo(1);
        assertThat(table.get("/rows?at=" + old).column("n")).containsExactlyInAnyOrder("1", "2");

        table.post("/clean", "").ok();
        table.get("/rows?at=" + old).ok();
        assertThat(table.post("/clean", "{'retain_seconds': 0}")
                        .ok()
                        .get("oldest_instant")
                        .asLong())
                .isGreaterThan(old);
        second.table("upkeep").get("/rows?at=" + old).fails(410, "expired");
        assertThat(table.get("/rows").column("n")).containsExactlyInAnyOrder("3", "2");
        assertThat(table.get("/rows?at_time="
                                + Instant.now().plusSeconds(1).truncatedTo(java.time.temporal.ChronoUnit.SECONDS))
                        .rows())
                .hasSize(2);
        table.get("/rows?at_time=" + Instant.now().plusSeconds(3600)).fails(400, "invalid");
        table.get("/rows?at_time=2001-01-01T00:00:00Z").fails(410, "expired");
    }

    @Test
    void nodesReportOnThemselves() {
        Api table = keyed("measured");
        table.write("id\na\n");
        table.buildIndex("by_n", "n");
        assertThat(first.get("/health").ok().get("status").asText()).isEqualTo("ready");
        assertThat(first.get("/v1/stats").ok().at("/store/bytes_written").asLong())
                .isPositive();
        assertThat(first.get("/v1/store").ok().get("main").asText())
                .isEqualTo(cluster.store().toUri().toString());
        assertThat(table.get("/spec").ok().get("indexes")).hasSize(1);
        assertThat(table.get("/commit-latency")
                        .ok()
                        .at("/builds/0/before/commits")
                        .asInt())
                .isEqualTo(1);
        Api.eventually()
                .untilAsserted(() -> assertThat(first.get("/v1/nodes").text()).contains(second.url(), "hand"));
        assertThat(first.get("/metrics").text())
                .contains(
                        "tidemark_index_ready{index=\"by_n\",table=\"measured\"} 1",
                        "tidemark_table_rows{table=\"measured\"} 1",
                        "tidemark_http_requests_seconds_bucket{route=\"POST /v1/tables/{table}/commits\",status=\"200\"",
                        "tidemark_store_requests_total{kind=\"put_if_absent\"}",
                        "process_cpu_seconds_total");
    }

    @Test
    void aLateRequestCannotTouchWhatItsSenderNeverSaw() {
        Api table = keyed("late");
        table.write("id\nfirst\n");
        Api beforeIndex = seeing(table);
        beforeIndex.post("/indexes", "{'name': 'i', 'columns': ['n']}").ok();
        Api beforeDrop = seeing(table);
        beforeDrop.delete("/indexes/i").ok();
        beforeIndex.post("/indexes", "{'name': 'i', 'columns': ['n']}").fails(503, "unavailable");
        table.buildIndex("i", "id");
        beforeDrop.delete("/indexes/i").fails(503, "unavailable");
        table.get("/indexes/i").ok();

        beforeDrop.delete("").fails(503, "unavailable");
        seeing(table).delete("").ok();
        keyed("late").write("id\nkept\n");
        beforeDrop.delete("").fails(404, "not_found");
        assertThat(table.get("/rows").column("id")).containsExactly("kept");
        assertThat(table.with("Tidemark-Seen", "7").delete("").invalid()).contains("id and instant");
    }

    @Test
    void pagesOfAReadByTimeStayOnOneInstant() {
        Api table = keyed("timed");
        table.write("id\na\nb\n");
        String read = "/rows?limit=1&at_time=" + Instant.now().plusMillis(500);
        String next = table.get(read).ok().get("next").asText();
        table.erase("id\nb\n");
        assertThat(table.get(read + "&after=" + next).column("id")).containsExactly("b");

        // One time no longer moves on to a newer instant, so it takes another to show that a later page resolves none.
        String later = "/rows?at_time=" + Instant.now();
        assertThat(table.get(later).column("id")).containsExactly("a");
        assertThat(table.get(later + "&limit=1&after=" + next).column("id")).containsExactly("b");
    }

    @Test
    void oneLostFileDoesNotKeepTheOthersFromCompaction() throws IOException {
        Api table = first.createTable("holed", "", "n long");
        table.write("n\n0\n");
        String id = table.get("").ok().get("id").asText();
        Path lost = cluster.objects("tables/" + id + "/uploads/.*parquet").getFirst();
        table.write("n\n1\n");
        table.write("n\n2\n");
        Files.delete(lost);
        assertThat(table.post("/compact", "").fails(500, "damaged"))
                .contains(lost.getFileName().toString());
        assertThat(table.get("").ok().get("files").asInt()).isEqualTo(2);
        assertThat(table.post("/compact", "").fails(500, "damaged"))
                .contains(lost.getFileName().toString());
        assertThat(table.get("").ok().get("files").asInt()).isEqualTo(2);
    }

    private static Api seeing(Api table) {
        JsonNode now = table.get("").ok();
        return table.with("Tidemark-Seen", now.get("id").asText() + ":" + now.get("instant"));
    }

    @Test
    void headIsAGetWithNoBody() {
        Api.Reply health = first.head("/health");
        assertThat(health.status()).isEqualTo(200);
        assertThat(health.text()).isEmpty();
        assertThat(keyed("headed").head("").status()).isEqualTo(200);
        assertThat(first.table("absent").head("").status()).isEqualTo(404);
    }
}
