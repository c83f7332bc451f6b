package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.generic.GenericDatumReader;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PartitionsTest {
    private static final String HEADER = "id,at,status\n";
    private static final String[] COLUMNS = {"id string", "at timestamptz", "status string"};

    @TempDir
    static Path dir;

    private TestCluster cluster;
    private Api api;
    private int tables;

    @BeforeAll
    void start() {
        cluster = new TestCluster(dir);
        api = cluster.start("server", "--set", "upkeep_millis=3600000");
        cluster.start("worker");
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    void theTableShowsItsFieldsInOneSpelling() {
        Api table = create("'partition_by': ['DAYS( at )', 'bucket(id, 4)', 'truncate[2](id)', 'identity(status)']");
        table.post("/columns", "{'name': 'later', 'type': 'long'}").ok();

        assertThat(table.get("").ok().get("partition_by").valueStream().map(JsonNode::asText))
                .containsExactly("day(at)", "bucket(4, id)", "truncate(2, id)", "status");
        assertThat(create("'partition_by': []").get("").ok().has("partition_by"))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "'day(when)' | Unknown column 'when'",
                "'day(id)' | a string column takes only identity, bucket, truncate",
                "'weight' | a double column takes no transform",
                "'week(at)' | use a column, or year, month, day, hour, bucket or truncate",
                "'bucket(id)' | write it as bucket(16, column)",
                "'bucket(0, id)' | at least 1",
                "'day[2](at)' | write it as day(column)",
                "'month(at)', 'day(at)' | an earlier field divides that column"
            })
    void aBadFieldIsRefusedByItsCause(String fields, String cause) {
        String columns =
                "[{'name': 'id', 'type': 'string'}, {'name': 'at', 'type': 'timestamptz'}, {'name': 'weight', 'type': 'double'}]";

        assertThat(api.post(
                                "/v1/tables",
                                "{'name': 'bad', 'columns': " + columns + ", 'partition_by': [" + fields + "]}")
                        .invalid())
                .contains(cause);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletingWholeDaysNeedsNoDataFileAndCleanupFreesThem(boolean keyed) throws IOException {
        Api table = create((keyed ? "'key': ['id'], " : "") + "'partition_by': ['day(at)']");
        table.buildIndex("at", "at");
        table.write(
                HEADER
                        + "a,2027-01-01T00:00:00Z,old\nb,2027-01-03T00:00:00Z,kept\nc,2027-01-02T23:59:59.999999Z,old\nd,,kept\n");
        table.post("/compact", "").ok();
        List<Path> files = dataFilesOf(table);
        assertThat(files).hasSize(4);

        for (Path file : files) {
            Files.move(file, dir.resolve(file.getFileName()));
        }
        table.post("/deletes", "{'request_id': 'old', 'column': 'at', 'to': '2027-01-03T00:00:00Z'}")
                .ok();
        for (Path file : files) {
            Files.move(dir.resolve(file.getFileName()), file);
        }
        table.post("/clean", "{'retain_seconds': 0}").ok();

        assertThat(table.get("/rows").column("status")).containsExactly("kept", "kept");
        assertThat(dataFilesOf(table)).hasSize(2).isSubsetOf(files);
    }

    @Test
    void aKeyThatHasMovedDoesNotComeBackWhenItsNewDayIsDeleted() {
        Api table = create("'key': ['id'], 'partition_by': ['day(at)']");
        table.write(HEADER + "a,2027-01-01T10:00:00Z,first\nb,2027-01-01T10:00:00Z,other\n");
        table.write(HEADER + "a,2027-01-02T10:00:00Z,moved\n");
        table.post("/deletes", "{'request_id': 'new', 'column': 'at', 'from': '2027-01-02T00:00:00Z'}")
                .ok();

        assertThat(table.get("/rows").column("status")).containsExactly("other");
    }

    @Test
    void compactionSortsTheRowsOfMorePartitionsThanAWriterOrOnePassTakes() {
        Api table = create("'partition_by': ['status']");
        table.write(IntStream.range(0, 900)
                .mapToObj(i -> i + ",,s" + i % 450 + "\n")
                .collect(Collectors.joining("", HEADER, "long,," + "x".repeat(300) + "\n")));
        assertThat(table.get("").ok().get("files").asInt()).isEqualTo(129);

        table.post("/compact", "").ok();

        assertThat(table.get("").ok().get("files").asInt()).isEqualTo(451);
        assertThat(idsWhere(table, "{'column': 'status', 'equals': 's449'}")).containsExactly("449", "899");
        assertThat(idsWhere(table, "{'column': 'status', 'prefix': 'x'}")).containsExactly("long");
    }

    @Test
    void aBadRowHasItsNumberInTheUpload() {
        Api table = create("'key': ['id'], 'latest_by': 'at', 'partition_by': ['status']");

        assertThat(table.upload("rows", HEADER + "a,2027-01-01T10:00:00Z,x\nb,2027-01-01T10:00:00Z,y\nc,,x\n")
                        .invalid())
                .containsAnyOf("row 3", "line 4");
    }

    @Test
    void aRowThatLeavesAColumnOutIsStillCaughtInItsPartition() {
        Api table = create("'key': ['id'], 'partition_by': ['day(at)']");
        table.write(HEADER + "a,2027-01-01T10:00:00Z,precious\n");
        String others =
                "{'id': 'b', 'at': '2027-01-02T10:00:00Z', 'status': 'x'}\n{'id': 'c', 'at': '2027-01-01T10:00:00Z', 'status': 'x'}\n";

        assertThat(table.commit("wipe", json(table, "rows", others + "{'id': 'a', 'at': '2027-01-02T10:00:00Z'}"))
                        .text())
                .contains("status");
        assertThat(table.get("/rows").column("status")).containsExactly("precious");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'key': []", "'key': ['id']", "'key': ['id'], 'latest_by': 'at'"})
    void itHasTheRowsOfATableWithNoPartitions(String kind) {
        Api plain = create(kind);
        Api parted = create(kind + ", 'partition_by': ['day(at)', 'bucket(2, status)']");
        Random random = new Random(1);
        Supplier<String> time = () -> Instant.parse("2027-01-01T00:00:00Z")
                .plus(Duration.ofHours(6L * random.nextInt(12)))
                .toString();
        for (int step = 0; step < 6; step++) {
            boolean update = kind.contains("'id'") && step % 3 == 2;
            String rows = Stream.generate(() -> "{'id': 'k" + random.nextInt(25) + "', 'at': '" + time.get() + "'"
                            + (update ? "}" : ", 'status': 's" + random.nextInt(9) + "'}"))
                    .limit(40)
                    .collect(Collectors.joining("\n"));
            String deletion = "{'request_id': 'd" + step + "', 'column': "
                    + (step % 2 == 0 ? "'at', 'to': '" + time.get() + "'}" : "'status', 'equals': 's1'}");
            for (Api table : List.of(plain, parted)) {
                table.commit("c" + step, json(table, update ? "updates" : "rows", rows))
                        .ok();
                if (step % 5 == 3) {
                    table.post("/deletes", deletion).ok();
                } else if (step % 5 == 4) {
                    table.post("/compact", "").ok();
                }
            }
            assertThat(parted.get("/rows").rows())
                    .containsExactlyInAnyOrderElementsOf(plain.get("/rows").rows());
            for (String filter : List.of(
                    "{'column': 'at', 'from': '" + time.get() + "'}",
                    "{'column': 'status', 'in': ['s2', 's3']}",
                    "{'column': 'status', 'is_null': true}",
                    "{'not': {'column': 'status', 'equals': 's2'}}")) {
                assertThat(idsWhere(parted, filter)).as(filter).isEqualTo(idsWhere(plain, filter));
            }
        }
    }

    @Test
    void aPurgeErasesAPartitionsValueFromIcebergsMetadata() throws Exception {
        Api table = create("'partition_by': ['id']");
        table.write(HEADER + "ana,,kept\nzoe,,erased\n");
        String load = "/iceberg/v1/namespaces/default/tables/"
                + table.get("").ok().get("name").asText();
        String metadata = ".*" + table.get("").ok().get("id").asText() + "/iceberg/.*\\.avro";
        api.undescribed("GET", load, "").ok();
        assertThat(cluster.objects(metadata))
                .filteredOn(file -> recordsIn(file).contains("zoe"))
                .hasSizeGreaterThan(1);
        table.post("/deletes", "{'request_id': 'zoe', 'column': 'id', 'equals': 'zoe'}")
                .ok();
        api.undescribed("GET", load, "").ok();

        table.post("/clean", "{'retain_seconds': 0}").ok();
        assertThat(table.get("/unerased").text()).contains("path_values");
        table.post("/clean", "{'retain_seconds': 0, 'purge': true}").ok();

        assertThat(cluster.objects(metadata))
                .map(PartitionsTest::recordsIn)
                .noneMatch(text -> text.contains("zoe"))
                .anyMatch(text -> text.contains("ana"));
        assertThat(table.get("/unerased").text()).doesNotContain("path_values");
    }

    private static String recordsIn(Path avro) {
        try (DataFileReader<Object> records = new DataFileReader<>(avro.toFile(), new GenericDatumReader<>())) {
            return StreamSupport.stream(records.spliterator(), false).toList().toString();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void aQueryScansOnlyItsBucket() {
        Api table = create("'partition_by': ['bucket(4, id)']");
        table.write(IntStream.range(0, 200).mapToObj(i -> i + ",,s\n").collect(Collectors.joining("", HEADER, "")));

        JsonNode reply = table.post("/query", "{'scan': true, 'where': {'column': 'id', 'equals': '55'}}")
                .ok();

        assertThat(reply.get("rows")).hasSize(1);
        assertThat(reply.at("/stats/files_scanned").asInt()).isOne();
    }

    private Api create(String fields) {
        return api.createTable("t" + tables++, fields, COLUMNS);
    }

    private List<Path> dataFilesOf(Api table) {
        return cluster.objects(".*" + table.get("").ok().get("id").asText() + ".*\\.parquet");
    }

    private static List<String> idsWhere(Api table, String filter) {
        return table.post("/query", "{'scan': true, 'where': " + filter + "}").column("id").stream()
                .sorted()
                .toList();
    }

    private static Api.Reply json(Api table, String kind, String lines) {
        return table.upload(
                kind, "application/x-ndjson", lines.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }
}
