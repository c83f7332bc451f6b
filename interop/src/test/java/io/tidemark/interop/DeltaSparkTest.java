package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Match;
import io.tidemark.client.Read;
import io.tidemark.client.Rows;
import io.tidemark.client.Table;
import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.Micros;
import io.tidemark.interop.source.Scrape;
import io.tidemark.minio.MinioServer;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Each feature of a Delta table that stock Spark writes. */
@Tag("slow")
class DeltaSparkTest {
    @TempDir
    static Path folder;

    private static TestCluster cluster;
    private static Spark spark;
    private static int tables;

    private final String name = "t" + ++tables;
    private final Path place = folder.resolve("lake/the " + name);
    private Table table;

    @BeforeAll
    static void start() throws Exception {
        Launchers.assumeInstalled(Launchers.SPARK, "--install");
        Files.createDirectories(folder.resolve("lake"));
        cluster = new TestCluster(folder);
        spark = new Spark(Launchers.SPARK, cluster.url(0), 1, folder);
        spark.sql("SET spark.sql.defaultCatalog=spark_catalog");
    }

    @AfterAll
    static void stop() throws IOException {
        if (cluster != null) {
            cluster.close();
            spark.close();
        }
    }

    @Test
    void partitionsOfEveryTypeHaveSparksValues() throws Exception {
        sql(
                "CREATE TABLE $ (id int, s string, b binary, d date, t timestamp, n timestamp_ntz, x decimal(10,8), f float, o boolean, y tinyint) USING delta PARTITIONED BY (s, b, d, t, n, x, f, o, y)");
        assertThat(cluster.command("follow", name, "--delta", place.toString())).contains("0 files");
        table = cluster.client.table(name);
        sql("""
                INSERT INTO $ VALUES (1, 'a b/%+:?#', X'0141', date'2020-01-02', timestamp'2020-01-02 03:04:05.123456',
                timestamp_ntz'+10000-01-02 03:04:05.1', 0.00000001, float('NaN'), true, -3), (2, '', X'', null, null, null, null, null, null, null)""");
        assertThat(rows(Read.latest()))
                .containsExactlyInAnyOrder(
                        new Object[] {
                            1,
                            "a b/%+:?#",
                            new byte[] {1, 0x41},
                            LocalDate.of(2020, 1, 2),
                            Instant.parse("2020-01-02T03:04:05.123456Z"),
                            LocalDateTime.parse("+10000-01-02T03:04:05.1"),
                            new BigDecimal("0.00000001"),
                            Float.NaN,
                            true,
                            -3
                        },
                        Arrays.copyOf(new Object[] {2}, 10));
        index("s");
        assertThat(ids("s", "a b/%+:?#")).containsExactly(1);
        assertExact("s");
        assertThat(cluster.command("table", "show", name)).contains("It follows file:", "at snapshot 1");
        try (var catalog = StockClients.connect(cluster.url(0), Map.of())) {
            assertThatThrownBy(() -> catalog.loadTable(org.apache.iceberg.catalog.TableIdentifier.of("default", name)))
                    .hasMessageContaining("follows the Delta table");
        }
    }

    @Test
    void neitherARestoreNorAddingFilesAgainComparesTheWholeTable() {
        sql(
                "CREATE TABLE $ USING delta TBLPROPERTIES ('delta.enableDeletionVectors'='true') AS SELECT int(id) FROM range(5)");
        follow();
        index("id");
        double before = fullComparisons();
        sql("DELETE FROM $ WHERE id = 1");
        sql("DELETE FROM $ WHERE id = 2");
        assertThat(ids("id", 2L)).isEmpty();
        sql("RESTORE $ TO VERSION AS OF 1");
        sql("ALTER TABLE $ SET TBLPROPERTIES ('delta.enableRowTracking'='true')");
        assertSameRows();
        assertThat(ids("id", 2L)).containsExactly(2);
        assertThat(rows(Read.latest().atSnapshot(2))).hasSize(3);
        assertThat(fullComparisons()).isEqualTo(before);
        assertExact("id");
    }

    @Test
    void anIndexOutlastsColumnMappingAndAReusedNameIsRefusedForEarlierVersions() {
        sql("CREATE TABLE $ USING delta AS SELECT 1 AS id, 'old' AS note, array(named_struct('a', 1)) AS items");
        follow();
        index("id");
        table.createIndex(IndexDefinition.of("item", "items[].a")).awaitReady();
        sql("ALTER TABLE $ ADD COLUMN first int FIRST");
        sql("ALTER TABLE $ SET TBLPROPERTIES ('delta.columnMapping.mode'='name')");
        sql("ALTER TABLE $ RENAME COLUMN id TO number");
        sql("ALTER TABLE $ RENAME COLUMN items.element.a TO b");
        sql("ALTER TABLE $ DROP COLUMN note");
        sql("ALTER TABLE $ ADD COLUMN note string");
        sql("INSERT INTO $ VALUES (0, 2, array(named_struct('b', 2)), 'new')");
        assertThat(cluster.scan(name))
                .containsExactlyInAnyOrder(
                        Arrays.asList(null, "1", "[{b=1}]", null), List.of("0", "2", "[{b=2}]", "new"));
        assertThat(table.index("id")
                        .count(Match.equalTo(1L), Read.latest().atSnapshot(0))
                        .count())
                .isOne();
        assertThat(table.index("item").count(Match.equalTo(2L), Read.latest()).count())
                .isOne();
        assertThatThrownBy(() -> rows(Read.latest().atSnapshot(0).columns("note")))
                .hasMessageContaining("meant another");
        assertExact("id");
    }

    @Test
    void widenedColumnsKeepTheirValuesAndTheirHistory() {
        sql(
                "CREATE TABLE $ USING delta PARTITIONED BY (p) TBLPROPERTIES ('delta.enableTypeWidening'='true', 'delta.feature.timestampNtz'='supported') AS SELECT 1 AS id, 2 AS a, date'2020-01-02' AS d, 1.5 AS x, 3L AS l, date'2021-01-02' AS p");
        follow();
        index("a");
        sql(
                "ALTER TABLE $ ALTER COLUMN a TYPE double, d TYPE timestamp_ntz, x TYPE decimal(9,3), l TYPE decimal(22,1), p TYPE timestamp_ntz");
        assertSameRows();
        assertThat(cluster.scan(name, Read.latest().atSnapshot(0))).isEqualTo(cluster.scan(name));
        table.index("a").awaitReady();
        assertThat(ids("a", 2.0)).containsExactly(1);
    }

    @ParameterizedTest
    @CsvSource({"classic, json", "v2, json", "v2, parquet"})
    void aLogMayBeginAtACheckpointOfSeveralFiles(String policy, String topFormat) throws IOException {
        sql("SET spark.databricks.delta.checkpoint.partSize=2");
        sql("SET spark.databricks.delta.checkpointV2.topLevelFileFormat=" + topFormat);
        sql(
                "CREATE TABLE $ USING delta PARTITIONED BY (p) TBLPROPERTIES ('delta.enableDeletionVectors'='true', 'delta.checkpointInterval'='2', 'delta.checkpointPolicy'='"
                        + policy + "') AS SELECT int(id), nullif(id % 3, 0) AS p FROM range(9)");
        sql("INSERT INTO $ VALUES (9, 9)");
        sql("DELETE FROM $ WHERE id < 2");
        sql("DELETE FROM $ WHERE p = 1");
        try (Stream<Path> files = Files.list(place.resolve("_delta_log"))) {
            for (Path file : files.filter(file -> file.getFileName().toString().matches("0+[012]\\.json|.*crc"))
                    .toList()) {
                Files.delete(file);
            }
        }
        follow();
        assertThat(rows(Read.latest())).extracting(row -> row[0]).containsExactlyInAnyOrder(2, 3, 5, 6, 8, 9);
        index("id");
        assertExact("id");
    }

    @Test
    void aTableOnS3IsFollowedAcrossALogThatWasCleanedMeanwhile() throws IOException {
        assumeTrue(MinioServer.isRequiredOrInstalled());
        try (MinioServer minio = MinioServer.start(folder.resolve("minio"));
                S3Client s3 = S3Client.builder()
                        .endpointOverride(minio.endpoint())
                        .forcePathStyle(true)
                        .region(Region.US_EAST_1)
                        .credentialsProvider(() -> AwsBasicCredentials.create(
                                minio.environment().get("AWS_ACCESS_KEY_ID"),
                                minio.environment().get("AWS_SECRET_ACCESS_KEY")))
                        .build();
                TestCluster onS3 = new TestCluster(
                        folder,
                        "on-s3",
                        options -> options.servers(1)
                                .store(minio.createBucket("tidemark").toString())
                                .allow("s3://lake/")
                                .environment(minio.environment()))) {
            minio.createBucket("lake");
            sql(
                    "CREATE TABLE $ USING delta PARTITIONED BY (p) TBLPROPERTIES ('delta.enableDeletionVectors'='true', 'delta.checkpointInterval'='3') AS SELECT int(id), 'a b:+' AS p FROM range(5)");
            upload(s3);
            table = onS3.client.followDelta(name, "s3a://lake/the table", null);
            index("id");
            for (int id = 1; id <= 3; id++) {
                sql("DELETE FROM $ WHERE id = " + id);
                if (id == 1) {
                    upload(s3);
                    assertThat(ids("id", 1L)).isEmpty();
                }
            }
            for (int version = 0; version < 3; version++) {
                String commit = "_delta_log/%020d.json".formatted(version);
                Files.delete(place.resolve(commit));
                s3.deleteObject(request -> request.bucket("lake").key("the table/" + commit));
            }
            upload(s3);
            await().ignoreExceptions()
                    .untilAsserted(() ->
                            assertThat(onS3.scan(name)).containsExactly(List.of("0", "a b:+"), List.of("4", "a b:+")));
            assertThat(rows(Read.latest().atSnapshot(1))).hasSize(4);
            assertThatThrownBy(() -> rows(Read.latest().atSnapshot(2)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.EXPIRED);
            assertExact("id");
        }
    }

    @Test
    void aHoleInTheLogBeforeACheckpointHidesNoVersion() throws IOException {
        sql("CREATE TABLE $ USING delta TBLPROPERTIES ('delta.checkpointInterval'='2') AS SELECT 0 AS id");
        sql("INSERT INTO $ VALUES (1)");
        sql("INSERT INTO $ VALUES (2)");
        Path log = place.resolve("_delta_log");
        Path aside = Files.move(log, place.resolve("aside"));
        Files.createDirectory(log);
        for (String file : List.of("0.json", "2.json", "2.checkpoint.parquet", "_last_checkpoint")) {
            String full = file.startsWith("_") ? file : "0".repeat(19) + file;
            Files.move(aside.resolve(full), log.resolve(full));
            if (table == null) {
                follow();
            }
        }
        assertThat(rows(Read.latest())).hasSize(3);
    }

    @Test
    void aReplacementIsFollowedAndANewTableInItsPlaceIsNot() throws IOException {
        sql("CREATE TABLE $ USING delta AS SELECT 1 AS id");
        follow();
        index("id");
        sql("REPLACE TABLE $ USING delta AS SELECT 'x' AS code, 2 AS id");
        assertThat(ids("id", 2L)).containsExactly(2);
        Files.move(place, folder.resolve("gone"));
        assertThatThrownBy(() -> ids("id", 2L)).hasMessageContaining("no Delta table");
        sql("CREATE TABLE $ USING delta AS SELECT 3 AS id");
        sql("INSERT INTO $ VALUES (4)");
        assertThatThrownBy(() -> ids("id", 2L)).hasMessageContaining("another table has its place");
    }

    @Test
    void aVariantIsReadAsJsonAndItsFieldsAreIndexed() {
        String event = "named_struct('n', 1, 'body', parse_json('%s'))";
        sql("CREATE TABLE $ USING delta AS SELECT 1 AS id, " + event.formatted("{\"ref\": \"R1\", \"a\": [1.50, null]}")
                + " AS event");
        follow();
        index("id");
        cluster.client
                .table(name)
                .createIndex(IndexDefinition.of("ref", "event.body['ref']"))
                .awaitReady();
        sql("INSERT INTO $ VALUES (2, " + event.formatted("{\"ref\": 7}") + "), (3, " + event.formatted("[]")
                + "), (4, null)");
        assertThat(ids("id", 1L)).containsExactly(1);
        assertThat(List.of(ids("ref", "R1"), ids("ref", "7"))).containsExactly(List.of(1), List.of(2));
        assertThat(cluster.scan(name, Read.latest().columns("event.body")))
                .containsExactlyInAnyOrder(
                        List.of("{\"a\":[1.5,null],\"ref\":\"R1\"}"),
                        List.of("{\"ref\":7}"),
                        List.of("[]"),
                        Collections.singletonList(null));
        assertThat(rows(Read.latest())).hasSize(4);
        assertExact("ref");
    }

    @Test
    void aCloneIsFollowedOnlyIfTheOriginalsFilesAreAllowed() {
        for (String original : List.of("elsewhere", "lake/original")) {
            String from = "delta.`" + folder.resolve(original) + "`";
            sql(
                    "CREATE TABLE " + from
                            + " USING delta TBLPROPERTIES ('delta.enableDeletionVectors'='true') AS SELECT int(id) FROM range(3)");
            sql("DELETE FROM " + from + " WHERE id = 1");
            sql("CREATE OR REPLACE TABLE $ SHALLOW CLONE " + from);
            if (original.equals("elsewhere")) {
                assertThatThrownBy(this::follow).hasMessageContainingAll("elsewhere", "--allow");
                sql("DELETE FROM $");
            }
        }
        follow();
        assertSameRows();
    }

    static long versionOf(Path table) throws IOException {
        try (Stream<Path> files = Files.list(table.resolve("_delta_log"))) {
            return files.map(file -> file.getFileName().toString())
                    .filter(file -> file.matches("[0-9]+\\.json"))
                    .mapToLong(file -> Long.parseLong(file.replace(".json", "")))
                    .max()
                    .orElseThrow();
        }
    }

    /** The commits go last, as a writer's do. */
    private void upload(S3Client s3) throws IOException {
        try (Stream<Path> files = Files.walk(place)) {
            files.filter(Files::isRegularFile)
                    .sorted(Comparator.comparing(file -> file.toString().matches(".*/[0-9]+\\.json")))
                    .forEach(file -> s3.putObject(
                            request -> request.bucket("lake").key("the table/" + place.relativize(file)), file));
        }
    }

    @Test
    void indexesOnFieldsOutlastARenaming() {
        sql(
                "CREATE TABLE $ (id int, dest struct<code:string>, legs array<struct<town:string>>) USING delta TBLPROPERTIES ('delta.columnMapping.mode' = 'name')");
        sql("INSERT INTO $ VALUES (1, struct('N1 9GU'), array(struct('Hull'), struct('York'))), (2, null, array())");
        follow();
        table.createIndex(IndexDefinition.of("code", "no_spaces(dest.code)")).awaitReady();
        table.createIndex(IndexDefinition.of("town", "legs[].town")).awaitReady();
        sql("ALTER TABLE $ RENAME COLUMN dest.code TO zip");
        sql("ALTER TABLE $ RENAME COLUMN legs.element.town TO city");
        sql("INSERT INTO $ VALUES (3, struct('N19GU'), array(struct('York')))");
        assertThat(ids("code", "N 19GU")).containsExactly(1, 3);
        assertThat(ids("town", "York")).containsExactly(1, 3);
        assertExact("town");
    }

    @Test
    void legacyDaysAndTimesAreThoseThatSparkReads() {
        String zoneBefore = sql("SELECT current_timezone()").getFirst().getFirst();
        sql("SET spark.sql.parquet.datetimeRebaseModeInWrite=LEGACY");
        sql("SET spark.sql.parquet.int96RebaseModeInWrite=LEGACY");
        try {
            sql("CREATE TABLE $ (id INT, d DATE, t TIMESTAMP) USING delta");
            // Java's rules for the third differ from Spark's table.
            for (String zone : List.of("UTC", "+05:30", "Africa/Maputo", "America/Los_Angeles")) {
                sql("SET TIME ZONE '" + zone + "'");
                sql("INSERT INTO $ SELECT id, date(at), timestamp(at) FROM VALUES (1, '0001-01-01 00:00:00'),"
                        + " (2, '1000-03-01 01:02:03.000004'), (3, '1582-10-04 23:59:59'), (4, '1883-11-18 12:03:00'),"
                        + " (5, '2020-01-01 00:00:00') AS v(id, at)");
            }
        } finally {
            sql("SET TIME ZONE '" + zoneBefore + "'");
            sql("RESET spark.sql.parquet.datetimeRebaseModeInWrite");
            sql("RESET spark.sql.parquet.int96RebaseModeInWrite");
        }
        follow();
        List.of("d", "t").forEach(this::index);

        assertThat(rows(Read.latest()))
                .map(row -> List.of(
                        row[0].toString(),
                        String.valueOf(((LocalDate) row[1]).toEpochDay()),
                        String.valueOf(Micros.of((Instant) row[2]))))
                .hasSize(20)
                .containsExactlyInAnyOrderElementsOf(sql("SELECT id, unix_date(d), unix_micros(t) FROM $"));
        assertThat(ids("d", "0001-01-01")).containsExactly(1, 1, 1, 1);
        assertThat(ids("t", "1582-10-04T23:59:59Z")).containsExactly(3);
        List.of("d", "t").forEach(this::assertExact);
    }

    private void follow() {
        table = cluster.client.followDelta(name, place.toUri().toString(), null);
    }

    private void index(String column) {
        table.createIndex(IndexDefinition.of(column, column)).awaitReady();
    }

    private List<Object> ids(String index, Object value) {
        try (Rows rows =
                table.index(index).lookup(Match.equalTo(value), Read.latest().columns("id"))) {
            return rows.stream().map(row -> row[0]).toList();
        }
    }

    private List<Object[]> rows(Read read) {
        try (Rows rows = table.scan(read)) {
            return rows.toList();
        }
    }

    private void assertSameRows() {
        assertThat(cluster.scan(name)).isNotEmpty().containsExactlyInAnyOrderElementsOf(sql("SELECT * FROM $"));
    }

    private void assertExact(String index) {
        assertThat(table.index(index).verify())
                .matches(found -> found.exact() && found.problems().isEmpty());
    }

    private static double fullComparisons() {
        return cluster.nodes.serverUrls().stream()
                .mapToDouble(url -> Scrape.sum(url, "tidemark_follow_full_comparisons_total"))
                .sum();
    }

    private List<List<String>> sql(String statement) {
        return spark.sql(statement.replace("$", "delta.`" + place + "`")).rows();
    }
}
