package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Match;
import io.tidemark.client.Read;
import io.tidemark.client.Table;
import io.tidemark.format.schema.ColumnDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real Spark, with no plug-in and no setting but the catalog's address. */
@Tag("slow")
class SparkTest {
    @TempDir
    static Path folder;

    static TestCluster cluster;
    static Spark spark;

    @BeforeAll
    static void start() throws Exception {
        Launchers.assumeInstalled(Launchers.SPARK, "--install");
        cluster = new TestCluster(folder);
        spark = new Spark(Launchers.SPARK, cluster.url(1), 2, folder);
    }

    @AfterAll
    static void stop() throws IOException {
        try (TestCluster _ = cluster;
                Spark _ = spark) {
            // Closes those that were started.
        }
    }

    @Test
    void aShipmentQueryPlansOnlyItsFilesThroughUpsertsDeletesAndCompaction() {
        spark.sql(
                "CREATE TABLE default.shipments (shipment_id string, postcode string, weight bigint) TBLPROPERTIES ('tidemark.key' = 'shipment_id')");
        Table table = cluster.client.table("shipments");
        for (int file = 0; file < 6; file++) {
            int first = file;
            table.writer()
                    .write(
                            "load-" + file,
                            IntStream.range(0, 50)
                                    .mapToObj(i -> new Object[] {"s" + (i * 6 + first), "P" + first, (long) i})
                                    .toList())
                    .instantOrThrow();
        }
        spark.sql("REFRESH TABLE default.shipments");
        String query = "SELECT * FROM default.shipments WHERE shipment_id = 's7'";
        assertThat(spark.sql(query).plannedFiles()).isEqualTo(6);
        table.createIndex(IndexDefinition.of("by_id", "shipment_id")).awaitReady();
        table.createIndex(IndexDefinition.of("by_postcode", "postcode")).awaitReady();
        long before = table.writer()
                .delete("delete-1", List.<Object[]>of(new Object[] {"s0"}))
                .instantOrThrow();

        spark.sql(
                "INSERT INTO upserts.default.shipments SELECT /*+ COALESCE(1) */ * FROM VALUES ('s7', 'NEW', 70), ('s8', 'NEW', 80)");
        spark.sql("REFRESH TABLE default.shipments");
        assertPlanned(query, 1, List.of(List.of("s7", "NEW", "70")));
        table.writer()
                .delete("delete-2", List.<Object[]>of(new Object[] {"s9"}))
                .instantOrThrow();
        spark.sql("REFRESH TABLE default.shipments");
        assertPlanned("SELECT * FROM default.shipments WHERE shipment_id = 's9'", 0, List.of());
        assertPlanned(
                "SELECT weight FROM default.shipments WHERE shipment_id IN ('s7', 's10', 'none')",
                2,
                List.of(List.of("70"), List.of("1")));
        assertPlanned("SELECT count(*) FROM default.shipments WHERE postcode LIKE 'NE%'", 1, List.of(List.of("2")));
        assertPlanned(
                "SELECT count(*) FROM default.shipments WHERE postcode > 'P0' AND postcode <= 'P2'",
                2,
                List.of(List.of("98")));

        String id = spark.sql("SELECT snapshot_id FROM tidemark.default.`shipments@" + before + "`.refs")
                .rows()
                .getFirst()
                .getFirst();
        for (int round = 0; round < 2; round++) {
            spark.sql("REFRESH TABLE default.shipments");
            assertPlanned(query, 1, List.of(List.of("s7", "NEW", "70")));
            assertPlanned(
                    "SELECT * FROM default.shipments VERSION AS OF " + id + " WHERE shipment_id = 's7'",
                    1,
                    List.of(List.of("s7", "P1", "1")));
            for (String catalog : List.of("tidemark", "manifests")) {
                String name = catalog + ".default.shipments";
                spark.sql("REFRESH TABLE " + name);
                assertRows("SELECT * FROM " + name, cluster.scan("shipments"));
                assertRows("SELECT count(*) FROM " + name, List.of(List.of("298")));
                assertRows(
                        "SELECT * FROM " + name + " VERSION AS OF " + id,
                        cluster.scan("shipments", Read.latest().at(before)));
                assertRows(
                        "SELECT * FROM " + catalog + ".default.`shipments@" + before + "`",
                        cluster.scan("shipments", Read.latest().at(before)));
            }
            table.compact();
        }
        assertThat(table.info().files()).isEqualTo(1);
    }

    @Test
    void aStreamOfALargeTableGetsEachRowOnceOrFailsIfItsStartHasExpired() {
        var table = cluster.client.createTable(
                "streamed", List.of(new ColumnDefinition("id", "int", true)), List.of(), null);
        var writer = table.writer();
        for (int first = 0; first < 600; first += 300) {
            List<String> parts = IntStream.range(first, first + 300)
                    .parallel()
                    .mapToObj(id -> writer.prepare(List.<Object[]>of(new Object[] {id})))
                    .toList();
            table.commit("first" + first, parts.subList(0, 290)).instantOrThrow();
            table.commit("second" + first, parts.subList(290, 300)).instantOrThrow();
            assertRows(
                    "STREAM first manifests.default.streamed",
                    IntStream.range(first, first + 300)
                            .mapToObj(id -> List.of(String.valueOf(id)))
                            .toList());
        }
        table.clean(Duration.ZERO);
        assertThatThrownBy(() -> spark.sql("STREAM late manifests.default.streamed"))
                .hasMessageContaining("earlier-commits-are-not-listed");
    }

    @Test
    void aStreamThatSkipsDeletesGoesOnAfterOldDaysAreDropped() {
        spark.sql("CREATE TABLE default.daily (id int, at timestamp) PARTITIONED BY (days(at))");
        spark.sql(
                "INSERT INTO default.daily VALUES (1, timestamp '2027-01-01 10:00:00'), (2, timestamp '2027-01-02 10:00:00')");
        Table table = cluster.client.table("daily");
        Map.of(
                        "",
                        "org.apache.iceberg.spark.SparkCatalog",
                        ".type",
                        "rest",
                        ".uri",
                        cluster.url(1) + "/iceberg",
                        ".warehouse",
                        "streams")
                .forEach((option, value) -> spark.sql("SET spark.sql.catalog.streams" + option + "=" + value));
        Supplier<Stream<String>> skipping =
                () -> spark
                        .sql("STREAM skipping streams.default.daily processing-time streaming-skip-delete-snapshots")
                        .rows()
                        .stream()
                        .map(List::getFirst);
        assertThat(skipping.get()).containsExactlyInAnyOrder("1", "2");
        spark.sql("STREAM strict manifests.default.daily");

        table.deleteWhere("old", "at", Match.range(null, Instant.parse("2027-01-02T00:00:00Z")));
        spark.sql("REFRESH TABLE manifests.default.daily");
        assertThatThrownBy(() -> spark.sql("SELECT * FROM manifests.default.daily.changes"))
                .hasMessageContaining("cannot-pass-an-upsert-or-a-delete");
        assertThatThrownBy(() -> spark.sql("STREAM strict manifests.default.daily"))
                .hasMessageContaining("streaming-skip-delete-snapshots");
        assertThat(skipping.get()).isEmpty();

        table.clean(Duration.ZERO);
        table.writer()
                .write("new", List.<Object[]>of(new Object[] {3, Instant.parse("2027-01-03T10:00:00Z")}))
                .instantOrThrow();
        table.deleteWhere("older", "at", Match.range(null, Instant.parse("2027-01-03T00:00:00Z")));
        table.writer()
                .write("newer", List.<Object[]>of(new Object[] {4, Instant.parse("2027-01-04T10:00:00Z")}))
                .instantOrThrow();
        assertThat(skipping.get()).containsExactlyInAnyOrder("3", "4");
    }

    @Test
    void aPartitionedTableIsCreatedReadByItsPartitionsAndExported() throws Exception {
        spark.sql(
                "CREATE TABLE default.byday PARTITIONED BY (day, bucket(2, id)) TBLPROPERTIES ('tidemark.key' = 'id') AS SELECT id, date_add(date '2027-01-01', int(id % 3)) AS day FROM range(30)");
        Table table = cluster.client.table("byday");
        assertThat(table.info().partitionBy()).containsExactly("day", "bucket(2, id)");
        spark.sql("INSERT INTO upserts.default.byday VALUES (0, date '2027-01-02'), (1, NULL)");
        for (String catalog : List.of("tidemark", "manifests")) {
            String name = catalog + ".default.byday";
            spark.sql("REFRESH TABLE " + name);
            assertPlanned("SELECT count(*) FROM " + name + " WHERE day = date '2027-01-01'", 2, List.of(List.of("9")));
            assertPlanned("SELECT id FROM " + name + " WHERE day IS NULL", 1, List.of(List.of("1")));
            assertRows("SELECT day FROM " + name + " WHERE id = 0", List.of(List.of("2027-01-02")));
        }
        table.compact();
        spark.sql("REFRESH TABLE manifests.default.byday");
        assertRows(
                "SELECT count(*), sum(file_count), sum(record_count) FROM manifests.default.byday.partitions",
                List.of(List.of("7", "7", "30")));
        assertThat(spark.sql("SELECT partition_summaries FROM manifests.default.byday.manifests")
                        .rows()
                        .toString())
                .contains("2027-01-01,2027-01-0");
        assertThatThrownBy(() -> spark.sql("ALTER TABLE default.byday DROP PARTITION FIELD day"))
                .hasMessageContaining("set when it is created");

        cluster.command("export", "byday", folder.resolve("lake/db/byday").toString());
        assertRows("SELECT * FROM lake.db.byday", cluster.scan("byday"));
    }

    @Test
    void appendsToColumnsWhoseNamesItEscapes() {
        spark.sql(
                "CREATE TABLE default.odd (`order id` int, `unit-price` int, at struct<`1st`: int>) TBLPROPERTIES ('tidemark.key' = 'order id')");
        spark.sql("INSERT INTO default.odd VALUES (1, 5, named_struct('1st', 7))");
        spark.sql("INSERT INTO upserts.default.odd VALUES (1, 6, named_struct('1st', 8))");
        for (int compactions = 0; compactions < 2; compactions++) {
            assertThat(cluster.scan("odd")).map(row -> row.get(1)).containsExactly("6");
            spark.sql("REFRESH TABLE default.odd");
            assertRows("SELECT `unit-price`, at.`1st` FROM default.odd", List.of(List.of("6", "8")));
            cluster.client.table("odd").compact();
        }
    }

    @Test
    void lateRowsAndUpdatesAreReadRightlyAtEachInstant() {
        spark.sql("CREATE TABLE default.latest (id int, at bigint, status string, depot string)"
                + " TBLPROPERTIES ('tidemark.key' = 'id', 'tidemark.latest-by' = 'at')");
        spark.sql("INSERT INTO upserts.default.latest VALUES (1, 12, 'delivered', 'LHR'), (1, 9, 'in_transit', 'LHR')");
        spark.sql("INSERT INTO upserts.default.latest VALUES (1, 10, 'late', 'EDI'), (2, 1, 'new', 'EDI')");
        Table table = cluster.client.table("latest");
        long updated = table.writer()
                .update("u", List.of("id", "at", "status"), List.<Object[]>of(new Object[] {2, 2L, "out"}))
                .instantOrThrow();

        for (int compactions = 0; compactions < 2; compactions++) {
            spark.sql("REFRESH TABLE default.latest");
            assertRows(
                    "SELECT status, depot FROM default.latest",
                    List.of(List.of("delivered", "LHR"), List.of("out", "EDI")));
            assertRows(
                    "SELECT status FROM tidemark.default.`latest@" + (updated - 1) + "`",
                    List.of(List.of("delivered"), List.of("new")));
            table.compact();
        }
        assertThatThrownBy(() -> spark.sql("UPDATE default.latest SET status = 'x' WHERE id = 1"))
                .hasMessageContainingAll(
                        "UPDATE, DELETE, MERGE", "warehouse=upserts", "tidemark write --update", "tidemark delete");
    }

    @Test
    void createsAsSelectAndAddsColumns() {
        spark.sql(
                "CREATE TABLE default.made AS SELECT id, named_struct('a', id, 'b', array('x')) AS nested, date '2027-01-05' AS day, timestamp '2027-01-05 10:00:00' + make_interval(0, 0, 0, 0, 0, 0, id) AS at, cast(id / 4 AS decimal(9, 2)) AS price FROM range(10)");
        spark.sql("ALTER TABLE default.made ADD COLUMNS (note string COMMENT 'free text', more int)");
        spark.sql("ALTER TABLE default.made SET TBLPROPERTIES ('team' = 'support')");
        spark.sql("INSERT INTO default.made (id, note) VALUES (10, 'last')");
        Table table = cluster.client.table("made");
        table.createIndex(IndexDefinition.of("by_at", "at")).awaitReady();
        table.createIndex(IndexDefinition.of("by_day_price", "day", "price")).awaitReady();
        assertPlanned(
                "SELECT id, nested.b[0] FROM default.made WHERE at = timestamp '2027-01-05 10:00:03'",
                1,
                List.of(List.of("3", "x")));
        assertPlanned(
                "SELECT id FROM default.made WHERE day = date '2027-01-05' AND price > 2", 1, List.of(List.of("9")));
        assertRows(
                "SELECT id, note FROM default.made",
                cluster.scan("made", Read.latest().columns("id", "note")));
        assertRows("SHOW TBLPROPERTIES default.made ('team')", List.of(List.of("team", "support")));
        assertThat(spark.sql("DESCRIBE default.made").rows()).contains(List.of("note", "string", "free text"));
        spark.sql("DROP TABLE default.made");
        assertThat(cluster.client.tableNames()).doesNotContain("made");
    }

    @Test
    void whatIsRefusedChangesNothing() {
        spark.sql("CREATE TABLE default.kept AS SELECT id, 'a' AS v FROM range(4)");
        List<List<String>> rows = cluster.scan("kept");
        for (String statement : List.of(
                "DELETE FROM default.kept WHERE id = 1",
                "UPDATE default.kept SET v = 'b' WHERE id = 1",
                "INSERT OVERWRITE default.kept VALUES (9, 'z')",
                "TRUNCATE TABLE default.kept",
                "REPLACE TABLE default.kept AS SELECT 1L AS id, 'z' AS v",
                "ALTER TABLE default.kept RENAME COLUMN v TO w",
                "ALTER TABLE default.kept DROP COLUMN v",
                "ALTER TABLE default.kept ADD PARTITION FIELD v",
                "ALTER TABLE default.kept CREATE TAG t",
                "CALL tidemark.system.remove_orphan_files('default.kept')",
                "CREATE TABLE default.parted (a double) PARTITIONED BY (a)")) {
            assertThatThrownBy(() -> spark.sql(statement), statement).hasMessageContaining("Cannot ");
        }
        assertThat(cluster.scan("kept")).isEqualTo(rows);
        assertRows("SELECT * FROM default.kept", rows);
    }

    /** Version 2 has position delete files, and version 3 has deletion vectors. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void anIcebergTableComesInPlaceAndLeavesAgain(int version) throws Exception {
        String source = "lake.db.old" + version;
        String name = "came" + version;
        spark.sql("CREATE TABLE " + source
                + " (id bigint, depot string, v string, dropped int) USING iceberg PARTITIONED BY (depot, bucket(2, id))"
                + " TBLPROPERTIES ('format-version' = '" + version + "', 'write.delete.mode' = 'merge-on-read')");
        spark.sql("INSERT INTO " + source + " SELECT id, concat('d', id % 2), concat('v', id), 7 FROM range(40)");
        spark.sql("ALTER TABLE " + source + " RENAME COLUMN v TO renamed");
        spark.sql("ALTER TABLE " + source + " ADD COLUMN v string");
        spark.sql("ALTER TABLE " + source + " ADD COLUMN brief int");
        spark.sql("INSERT INTO " + source + " VALUES (100, 'd0', 'r', 7, 'added', 1)");
        spark.sql("ALTER TABLE " + source + " DROP COLUMNS (dropped, brief)");
        spark.sql("DELETE FROM " + source + " WHERE id % 7 = 3");
        assertThat(spark.sql("SELECT * FROM " + source + ".delete_files").rows())
                .isNotEmpty();
        List<List<String>> rows = spark.sql("SELECT * FROM " + source).rows();

        spark.sql("ALTER TABLE " + source + " SET TBLPROPERTIES ('gc.enabled' = 'false')");
        cluster.command("import", name, folder.resolve("lake/db/old" + version).toString(), "--key", "id");
        assertThat(cluster.scan(name)).containsExactlyInAnyOrderElementsOf(rows);
        Table table = cluster.client.table(name);
        table.createIndex(IndexDefinition.of("by_renamed", "renamed")).awaitReady();
        assertThat(table.index("by_renamed").verify().exact()).isTrue();
        table.addColumn("later", "int");
        assertRows("SELECT count(later) FROM default." + name, List.of(List.of("0")));
        spark.sql("INSERT INTO upserts.default." + name + " VALUES (1, 'd9', 'upserted', NULL, NULL)");
        spark.sql("REFRESH TABLE default." + name);
        assertRows("SELECT * FROM default." + name, cluster.scan(name));

        List<List<String>> left = cluster.scan(name);
        cluster.command(
                "export", name, folder.resolve("lake/db/linked" + version).toString(), "--in-place");
        assertRows("SELECT * FROM lake.db.linked" + version, left);
        cluster.command("export", name, folder.resolve("lake/db/left" + version).toString());
        table.compact();
        assertThat(cluster.scan(name)).containsExactlyInAnyOrderElementsOf(left);
        table.clean(Duration.ZERO);
        table.drop();
        assertRows("SELECT * FROM lake.db.linked" + version, left);
        assertRows("SELECT * FROM lake.db.left" + version, left);
        spark.sql("DELETE FROM lake.db.left" + version + " WHERE id > 1");
        assertRows("SELECT renamed FROM lake.db.left" + version, List.of(List.of("v0"), List.of("upserted")));
        assertRows("SELECT * FROM " + source, rows);
    }

    @Test
    void hiveFoldersBecomeColumns() throws Exception {
        Path place = folder.resolve("lake/hive");
        spark.sql("INSERT OVERWRITE DIRECTORY '" + place
                + "/day=2027-01-05/zip=00501/hour=0' USING parquet SELECT 1L AS id");
        spark.sql("INSERT OVERWRITE DIRECTORY '" + place
                + "/day=2027-01-06/zip=a%2Fb c/hour=13' USING parquet SELECT 2L AS id");
        spark.sql("INSERT OVERWRITE DIRECTORY '" + place
                + "/day=__HIVE_DEFAULT_PARTITION__/zip=x/hour=13' USING parquet SELECT 3L AS id");
        cluster.command("import", "hive", place.toString());
        List<List<String>> rows = List.of(
                List.of("1", "2027-01-05", "00501", "0"),
                List.of("2", "2027-01-06", "a/b c", "13"),
                Arrays.asList("3", null, "x", "13"));
        assertThat(cluster.scan("hive")).containsExactlyInAnyOrderElementsOf(rows);
        assertRows("SELECT * FROM default.hive", rows);
        assertRows("SELECT * FROM manifests.default.hive", rows);
        assertPlanned("SELECT id FROM default.hive WHERE hour = 13 AND day IS NULL", 1, List.of(List.of("3")));
        assertPlanned(
                "SELECT id FROM default.hive WHERE hour < 13 OR zip LIKE 'a/%'",
                2, List.of(List.of("1"), List.of("2")));
        cluster.command("export", "hive", folder.resolve("lake/db/hive").toString());
        assertRows("SELECT * FROM lake.db.hive", rows);
    }

    private static void assertRows(String query, List<List<String>> expected) {
        assertThat(spark.sql(query).rows()).as(query).containsExactlyInAnyOrderElementsOf(expected);
    }

    private static void assertPlanned(String query, int files, List<List<String>> expected) {
        QueryShell.Result result = spark.sql(query);
        assertThat(result.rows()).as(query).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(result.plannedFiles()).as(query).isEqualTo(files);
    }
}
