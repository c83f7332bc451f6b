package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an index's status tells of its build. */
@Tag("slow")
class BuildStatusTest {
    @TempDir
    Path dir;

    private TestCluster cluster;
    private Api server;

    @BeforeEach
    void start() {
        cluster = new TestCluster(dir);
        server = cluster.start("both");
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"sorted", "hash"})
    void aThrottledBuildOfOneFileShowsProgressThatOutlivesEveryNode(String layout) {
        Api before = server.createTable("t", "", "n int", "name string");
        before.write(IntStream.range(0, 2000)
                .mapToObj(n -> n + ",name " + n % 7 + "\n")
                .collect(Collectors.joining("", "n,name\n", "")));
        before.post(
                        "/indexes",
                        "{'name': 'i', 'columns': ['name'], 'layout': '" + layout + "', 'max_rows_per_second': 50}")
                .ok();
        long done = Api.eventually().until(() -> rowsDone(before), rows -> rows > 0);
        assertThat(done).isLessThan(2000);

        cluster.stopAll();
        server = cluster.start("both");
        Api after = server.table("t");
        assertThat(rowsDone(after)).isBetween(done, 1999L);
        after.post("/indexes/i/limit", "{'max_rows_per_second': 2000}").ok();

        assertThat(after.awaitOutcome("i").get("state").asText()).isEqualTo("ready");
        assertThat(after.post("/indexes/i/verify", "").ok().get("exact").asBoolean())
                .isTrue();
        assertThat(after.lookup("i", "{'equals': 'name 0'}").rows()).hasSize(286);
        assertThat(server.get("/v1/stats").ok().get("backfill_rows").asLong()).isLessThanOrEqualTo(2000 - done);
    }

    @Test
    void aStatusRequestWaitsForARunningBuildButNotForEver() {
        Api table = server.createTable("t", "", "n int");
        table.write(IntStream.range(0, 2000).mapToObj(n -> n + "\n").collect(Collectors.joining("", "n\n", "")));
        table.post("/indexes", "{'name': 'i', 'columns': ['n'], 'max_rows_per_second': 1}")
                .ok();

        long startNanos = System.nanoTime();
        assertThat(table.get("/indexes/i?wait_ms=999999999").ok().get("state").asText())
                .isEqualTo("building");
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofSeconds(1));

        table.post("/indexes/i/abort", "").ok();
        assertThat(table.get("/indexes/i?wait_ms=1000").ok().get("state").asText())
                .isEqualTo("failed");
        assertThat(table.get("/indexes/i?wait_ms=soon").response().statusCode()).isEqualTo(400);
        assertThat(table.get("/indexes/other?wait_ms=1000").response().statusCode())
                .isEqualTo(404);
    }

    @ParameterizedTest
    @ValueSource(strings = {"sorted", "hash"})
    void aRecordKeyIndexCountsTheDuplicatesOfAFirstImport(String layout) throws IOException {
        Api table = server.createTable("t", "'key': ['id']", "id string");
        importUnchecked(table, file("one", "id\na\na\nb\nc\nd\n"), file("two", "id\na\nb\ne\n"));
        table.write("id\nc\nf\nf\n");
        assertThat(duplicates(table, "unsettled", layout)).isEqualTo(3);

        table.write("id\nb\n");
        table.post("/compact", "").ok();
        assertThat(duplicates(table, "compacted", layout)).isEqualTo(2);

        table.erase("id\na\n");
        table.post("/compact", "").ok();
        assertThat(duplicates(table, "resolved", layout)).isZero();
    }

    @Test
    void theFirstImportMayComeAfterTheIndex() throws IOException {
        Api table = server.createTable("t", "'key': ['id']", "id string");
        assertThat(table.buildIndex("id", "id").get("duplicate_keys").isNull()).isTrue();
        importUnchecked(table, file("one", "id\na\na\nb\n"));

        assertThat(counted(table, "id")).isEqualTo(1);
    }

    @Test
    void countingStopsWhenOneKeyHasAllTheRows() throws IOException {
        Api table = server.createTable("t", "'key': ['id']", "id string");
        importUnchecked(table, file("one", "id\n" + "a\n".repeat(150_000)));

        assertThat(duplicates(table, "id", "hash")).isEqualTo(100_000);
    }

    @Test
    void upsertedRowsAreNoDuplicatesAndOtherIndexesCountNone() {
        Api table = server.createTable("t", "'key': ['id']", "id int", "n int");
        table.write("id,n\n1,1\n1,1\n2,1\n");
        table.write("id,n\n1,1\n");
        table.buildIndex("n", "n");

        assertThat(duplicates(table, "id", "hash")).isZero();
        assertThat(table.get("/indexes/n").ok().get("duplicate_keys").isNull()).isTrue();
    }

    /** Files of no rows make it too large for its keys to be read. */
    private void importUnchecked(Api table, Path... files) throws IOException {
        Path empty = file("empty", "id\n");
        List<Path> all = new ArrayList<>(List.of(files));
        for (int i = 0; i < 1024; i++) {
            all.add(Files.copy(empty, empty.resolveSibling("empty-" + i + ".parquet")));
        }
        assertThat(table.importFiles(all.toArray(Path[]::new))
                        .ok()
                        .path("unchecked_keys")
                        .asBoolean())
                .isTrue();
    }

    private static long rowsDone(Api table) {
        return table.get("/indexes/i").ok().get("rows_done").asLong();
    }

    private static long duplicates(Api table, String index, String layout) {
        table.post("/indexes", "{'name': '%s', 'columns': ['id'], 'layout': '%s'}".formatted(index, layout))
                .ok();
        return counted(table, index);
    }

    private static long counted(Api table, String index) {
        return Api.eventually()
                .until(() -> table.get("/indexes/" + index).ok().get("duplicate_keys"), JsonNode::isNumber)
                .asLong();
    }

    private Path file(String name, String csv) throws IOException {
        Api source = server.createTable(name, "", "id string");
        source.write(csv);
        return Files.write(
                cluster.lake().resolve(name + ".parquet"),
                source.with("Accept", Api.PARQUET).get("/rows").response().body());
    }
}
