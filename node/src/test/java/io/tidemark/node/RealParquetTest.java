package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.node.http.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Other programs' files through the whole system. The format module's tests show that a scan of such a file gives what
 * parquet-java reads; these show that indexes and compaction agree with that scan.
 */
@Tag("slow")
class RealParquetTest {
    private static final Path FILES = Path.of("../../shared/parquet-files");
    private static final int VALUES_TRIED = 4;

    private static TestCluster cluster;
    private static Api server;

    @BeforeAll
    static void start(@TempDir Path dir) {
        assumeTrue(Files.isDirectory(FILES), "The sample files are not in " + FILES);
        cluster = new TestCluster(dir);
        server = cluster.start("both");
    }

    @AfterAll
    static void stop() {
        if (cluster != null) {
            cluster.close();
        }
    }

    static List<String> files() throws IOException {
        try (Stream<Path> files = Files.list(FILES)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.endsWith(".parquet"))
                    .sorted()
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("files")
    void importsIndexesAndSurvivesCompaction(String name) throws IOException {
        Path file = Files.copy(FILES.resolve(name), cluster.lake().resolve(name));
        JsonNode columns = server.get("/v1/columns?file=" + file.toUri()).ok().get("columns");
        server.postExactly(
                        "/v1/tables",
                        Json.object().put("name", name).set("columns", columns).toString())
                .ok();
        Api table = server.table(name);
        table.importFiles(file).ok();
        List<JsonNode> once = table.get("/rows").rows();
        assertThat(once).isNotEmpty();

        List<String> flat = columns.valueStream()
                .filter(column -> !column.get("type").asText().contains("<"))
                .map(column -> column.get("name").asText())
                .toList();
        for (int i = 0; i < flat.size(); i++) {
            table.postExactly(
                            "/indexes",
                            Json.object()
                                    .put("name", "i" + i)
                                    .set("columns", Json.MAPPER.valueToTree(List.of(flat.get(i))))
                                    .toString())
                    .ok();
        }
        checkIndexes(table, flat, once);
        checkCovering(table, flat, once);

        // A second copy, this time uploaded, gives compaction something to join.
        table.commit("upload", table.upload("rows", Api.PARQUET, Files.readAllBytes(file)))
                .ok();
        table.post("/compact", "").ok();
        table.post("/clean", "{'retain_seconds': 0}").ok();
        assertThat(table.get("").ok().get("files").asInt()).isEqualTo(1);
        assertThat(file).hasSameBinaryContentAs(FILES.resolve(name));
        Files.delete(file);

        List<JsonNode> twice = Stream.concat(once.stream(), once.stream()).toList();
        assertThat(sorted(table.get("/rows").rows())).isEqualTo(sorted(twice));
        checkIndexes(table, flat, twice);
        table.delete("").ok();
    }

    private static void checkIndexes(Api table, List<String> columns, List<JsonNode> rows) {
        for (int i = 0; i < columns.size(); i++) {
            String column = columns.get(i);
            String index = "i" + i;
            assertThat(table.awaitOutcome(index).get("reason").isNull())
                    .as(column)
                    .isTrue();
            assertThat(table.post("/indexes/" + index + "/verify", "")
                            .ok()
                            .get("exact")
                            .asBoolean())
                    .as(column)
                    .isTrue();
            Map<JsonNode, List<JsonNode>> byValue = rows.stream()
                    .collect(Collectors.groupingBy(row -> row.get(column), LinkedHashMap::new, Collectors.toList()));
            Stream.concat(byValue.keySet().stream().limit(VALUES_TRIED), Stream.of(Json.MAPPER.nullNode()))
                    .forEach(value -> {
                        String condition = value.isNull() ? "{\"is_null\": true}" : "{\"equals\": " + value + "}";
                        assertThat(sorted(table.postExactly("/indexes/" + index + "/lookup", condition)
                                        .rows()))
                                .as("%s %s", column, condition)
                                .isEqualTo(sorted(byValue.getOrDefault(value, List.of())));
                    });
        }
    }

    private static List<String> sorted(List<JsonNode> rows) {
        return rows.stream().map(JsonNode::toString).sorted().toList();
    }

    private static void checkCovering(Api table, List<String> flat, List<JsonNode> rows) {
        if (flat.isEmpty()) {
            return;
        }
        table.postExactly(
                        "/indexes",
                        Json.object()
                                .put("name", "covering")
                                .putPOJO("columns", flat.subList(0, 1))
                                .putPOJO("include", flat)
                                .toString())
                .ok();
        table.awaitOutcome("covering");
        List<JsonNode> found = Stream.of(
                        Json.object().put("unbounded", true), Json.object().put("is_null", true))
                .flatMap(
                        condition -> table
                                .postExactly(
                                        "/indexes/covering/lookup",
                                        condition.putPOJO("columns", flat).toString())
                                .rows()
                                .stream())
                .toList();
        assertThat(sorted(found))
                .isEqualTo(sorted(rows.stream()
                        .<JsonNode>map(row -> row.<ObjectNode>deepCopy().retain(flat))
                        .toList()));
    }
}
