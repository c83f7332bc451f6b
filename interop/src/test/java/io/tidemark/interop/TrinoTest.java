package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.IndexDefinition;
import io.tidemark.client.NewTable;
import io.tidemark.client.Table;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.interop.source.RestCatalogServer;
import io.tidemark.interop.source.SourceFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stock Trino, as a coordinator and a worker. The catalogs {@code stock} and {@code indexed} have the same tables. */
@Tag("slow")
class TrinoTest {
    private static final Path LAUNCHER = Path.of("trino/run");
    private static final long SEED = Long.getLong("tidemark.seed", 1);
    private static final int ROUNDS = Integer.getInteger("tidemark.rounds", 6);
    private static final int QUERIES_PER_ROUND = 8;

    @TempDir
    static Path folder;

    private static RestCatalogServer catalog;
    private static RESTCatalog writers;
    private static TestCluster cluster;
    private static Trino trino;

    @BeforeAll
    static void start() throws Exception {
        Launchers.assumeInstalled(LAUNCHER, "--install");
        catalog = new RestCatalogServer(folder.resolve("catalog"), "file://" + folder.resolve("lake"));
        // Trino needs a scheme in each path, which Hadoop keeps.
        writers = new RESTCatalog();
        writers.setConf(new Configuration());
        writers.initialize("lake", Map.of("uri", catalog.uri()));
        Path properties = catalog.restProperties(folder.resolve("lake.properties"));
        cluster = new TestCluster(folder, "cluster", options -> options.catalog("lake", properties));
        List<String> lake = Trino.restCatalog(catalog.uri(), "iceberg.rest-catalog.view-endpoints-enabled=false");
        trino = new Trino(
                LAUNCHER,
                folder.resolve("trino"),
                1,
                Map.of(
                        "stock", Trino.stock(lake),
                        "indexed", Trino.indexed(lake, cluster.nodes.serverUrls()),
                        "own",
                                Trino.stock(Trino.restCatalog(
                                        cluster.url(0) + "/iceberg", "iceberg.rest-catalog.warehouse=manifests")),
                        "upserts",
                                Trino.indexed(
                                        Trino.restCatalog(
                                                cluster.url(0) + "/iceberg",
                                                "iceberg.rest-catalog.warehouse=manifests,upserts"),
                                        cluster.nodes.serverUrls()),
                        "metastore",
                                Trino.indexed(
                                        Trino.metastoreIn(folder.resolve("metastore")), cluster.nodes.serverUrls())));
        create("parcels", 2, "region");
        follow("parcels");
    }

    @AfterAll
    static void stop() throws Exception {
        try (var _ = catalog;
                var _ = writers;
                var _ = cluster;
                var _ = trino) {
            // Closes those that have started.
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"2 | region", "3 | bucket(id, 4)"})
    void randomQueriesGiveTheSameRowsWhileTheTableChangesAndServersAreKilled(int format, String partitioning) {
        String table = "random" + format;
        String twin = table + "_twin";
        create(table, format, partitioning);
        create(twin, format, partitioning);
        follow(table);
        TrinoQueries random = new TrinoQueries(new Random(SEED * 10 + format));
        int helped = 0;
        for (int round = 0; round < ROUNDS; round++) {
            String change = random.change(round);
            List<List<String>> changed = rows(change, "indexed.db." + table);
            List<List<String>> changedInTwin = rows(change, "stock.db." + twin);
            if (!change.endsWith("optimize")) {
                assertThat(changed).as(change).isEqualTo(changedInTwin);
            }
            String pinned = table + " FOR VERSION AS OF "
                    + source(table).currentSnapshot().snapshotId();
            List<Object[]> ids = Stream.generate(() -> new Object[] {(long) random.number()})
                    .limit(20)
                    .toList();
            CompletableFuture<?> deleting =
                    CompletableFuture.runAsync(() -> List.of(table, twin).forEach(name -> deleteByEquality(name, ids)));
            String victim = cluster.nodes.servers().get(round / 3 % 2).name();
            CompletableFuture<?> fault = round % 3 != 1
                    ? CompletableFuture.completedFuture(null)
                    : CompletableFuture.runAsync(
                            () -> {
                                cluster.nodes.kill(victim);
                                cluster.nodes.restart(victim);
                            },
                            CompletableFuture.delayedExecutor(random.random().nextInt(500), TimeUnit.MILLISECONDS));
            for (int i = 0; i < QUERIES_PER_ROUND; i++) {
                boolean beside = i < QUERIES_PER_ROUND / 2;
                if (!beside) {
                    deleting.join();
                }
                helped += readsLessForTheSameRows(random.query(), beside ? pinned : table) ? 1 : 0;
            }
            fault.join();
        }
        String contents = "SELECT count(*), checksum(ROW(id, region, postcode, sender)) FROM $T";
        assertThat(rows(contents, "stock.db." + table)).isEqualTo(rows(contents, "stock.db." + twin));
        assertThat(helped).isGreaterThan(ROUNDS * QUERIES_PER_ROUND / 6);
    }

    @Test
    void aFilterOnAnyIndexedTypeReadsOnlyItsRows() {
        for (String column : List.of("id", "ref", "price", "due", "sent", "seen", "label", "recipient.town")) {
            assertThat(readsLessForTheSameRows(
                            "SELECT * FROM $T WHERE " + column + " = " + TrinoQueries.valueOf(column, 17), "parcels"))
                    .as(column)
                    .isTrue();
            assertThat(trino.lastInput().rows()).as(column).isOne();
        }
        assertThat(rows("SELECT * FROM $T WHERE id IN (7, 8, 9)", "indexed.db.parcels"))
                .hasSize(3);
        assertThat(trino.lastInput().rows()).isEqualTo(3);
    }

    @Test
    void explainNamesTheIndexOrWhyThereIsNone() {
        trino.sql("CREATE TABLE indexed.db.wanted AS SELECT i * 1000 AS id FROM TABLE(sequence(1, 20)) AS numbers(i)");
        String join = "SELECT sender FROM $T JOIN indexed.db.wanted USING (id)";
        assertThat(explain("SELECT * FROM $T WHERE id = 5")).contains("tidemark: index by_id");
        assertThat(explain("SELECT sender FROM $T WHERE sender = 'x'")).contains("no index (None fits the filter)");
        assertThat(explain(join)).contains("a join can use by_id").containsPattern("wanted.* no index .*follow");
        assertThat(explain("ANALYZE " + join)).contains("index by_id gave 20 rows");
        assertThat(explain("ANALYZE SELECT \"$path\" FROM $T WHERE id = 5")).contains("index by_id gave 1 files");
        trino.sql("SET SESSION indexed.use_indexes = false");
        String off = explain("ANALYZE " + join);
        trino.sql("RESET SESSION indexed.use_indexes");
        assertThat(off).contains("no index (use_indexes is off)");
    }

    @Test
    void changesOfColumnsThatMakeNoSnapshotGiveTheSameRows() {
        create("altered", 3, "region");
        follow("altered");
        String before = "altered FOR VERSION AS OF "
                + source("altered").currentSnapshot().snapshotId();
        String query = "SELECT * FROM $T WHERE postcode = 'É''17' OR postcode = 'É''24'";
        for (List<String> changes : List.of(
                List.of("ADD COLUMN note varchar"),
                List.of("ALTER COLUMN recipient.door SET DATA TYPE bigint"),
                List.of("DROP COLUMN recipient.door", "ADD COLUMN recipient.door integer"),
                List.of("DROP COLUMN fragile", "ADD COLUMN fragile time(6)"),
                List.of("RENAME COLUMN postcode TO old", "RENAME COLUMN sender TO postcode"))) {
            changes.forEach(change -> trino.sql("ALTER TABLE indexed.db.altered " + change));
            readsLessForTheSameRows(query, "altered");
            readsLessForTheSameRows(query, before);
        }
        assertThat(readsLessForTheSameRows("SELECT id, postcode FROM $T WHERE old = 'É''17'", "altered"))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherWritersFileGivesWhatTrinoReadsInIt(boolean hasIds) throws IOException {
        String name = "migrated_" + hasIds;
        trino.sql("CREATE TABLE indexed.db." + name + " (id bigint, code bigint, seen timestamp(6)"
                + (hasIds ? " with time zone)" : ")"));
        Path file = folder.resolve("lake/" + name + ".parquet");
        MessageType type = MessageTypeParser.parseMessageType(
                "message m { optional int64 id=1; optional int64 Code=2; optional int96 seen=3; }"
                        .replaceAll("=.", hasIds ? " $0" : ""));
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withType(type)
                .build()) {
            for (long id = 0; id < 2000; id++) {
                writer.write(new SimpleGroup(type)
                        .append("id", id)
                        .append("Code", id)
                        .append("seen", new NanoTime(2_440_588, id * 1_000_000_000 + id % 2 * 1700)));
            }
        }
        org.apache.iceberg.Table source = source(name);
        if (!hasIds) {
            source.updateProperties()
                    .set(
                            TableProperties.DEFAULT_NAME_MAPPING,
                            NameMappingParser.toJson(MappingUtil.create(source.schema())))
                    .commit();
        }
        source.newAppend()
                .appendFile(DataFiles.builder(source.spec())
                        .withPath("file://" + file)
                        .withFileSizeInBytes(Files.size(file))
                        .withRecordCount(2000)
                        .build())
                .commit();
        Table followed = cluster.client.follow("our_" + name, "lake", "db." + name, null);
        Stream.of("code", "seen", "id")
                .forEach(column ->
                        followed.createIndex(IndexDefinition.of(column, column)).awaitReady());
        await().atMost(Duration.ofMinutes(1))
                .until(() -> readsLessForTheSameRows("SELECT id FROM $T WHERE id = 5", name));
        assertThat(readsLessForTheSameRows("SELECT seen FROM $T WHERE id = 6", name))
                .isTrue();
        assertThat(readsLessForTheSameRows("SELECT id FROM $T WHERE seen = TIMESTAMP '1970-01-01 00:00:06'", name))
                .isTrue();
        for (String query : List.of(
                "SELECT code FROM $T WHERE id = 5",
                "SELECT seen FROM $T WHERE id = 5",
                "SELECT id FROM $T WHERE code = 5",
                "SELECT id FROM $T WHERE seen > TIMESTAMP '1970-01-01 00:33:19.000001'",
                "SELECT id FROM $T WHERE seen = TIMESTAMP '1970-01-01 00:00:05.000002'")) {
            assertThat(rows(query, "indexed.db." + name))
                    .as(query)
                    .hasSize(1)
                    .isEqualTo(rows(query, "stock.db." + name));
        }
    }

    @Test
    void aStructWhoseFieldsWereReplacedIsReadByTrino() {
        trino.sql(
                "CREATE TABLE stock.db.replaced AS SELECT id, CAST(ROW(id, ROW(id)) AS ROW(n bigint, address ROW(zip bigint))) who "
                        + "FROM TABLE(sequence(1, 50)) AS numbers(id)");
        cluster.client
                .follow("replaced", "lake", "db.replaced", null)
                .createIndex(IndexDefinition.of("id", "id"))
                .awaitReady();
        trino.sql("ALTER TABLE stock.db.replaced ADD COLUMN who.address.postcode varchar");
        trino.sql("ALTER TABLE stock.db.replaced DROP COLUMN who.address.zip");
        assertThat(cluster.scan("replaced")).hasSize(50);
        await().atMost(Duration.ofMinutes(1))
                .until(() -> readsLessForTheSameRows("SELECT id FROM $T WHERE id = 7", "replaced"));
        assertThat(readsLessForTheSameRows("SELECT who FROM $T WHERE id = 7", "replaced"))
                .isFalse();
    }

    @Test
    void queriesScanWhileEveryServerIsAwayAndThenUseTheIndexesAgain() {
        String query = "SELECT * FROM $T WHERE id = 5";
        assertThat(readsLessForTheSameRows(query, "parcels")).isTrue();
        cluster.nodes.servers().forEach(server -> cluster.nodes.kill(server.name()));
        try {
            assertThat(readsLessForTheSameRows(query, "parcels")).isFalse();
            // With no index in prospect, a scan asks for no plan and so waits for none.
            assertThat(explain(query)).contains("no index");
        } finally {
            cluster.nodes.servers().parallelStream().forEach(server -> cluster.nodes.restart(server.name()));
        }
        await().atMost(Duration.ofMinutes(1)).until(() -> readsLessForTheSameRows(query, "parcels"));
    }

    @Test
    void oneDayOfAnOwnTableReadsAboutAsMuchAsOfAPartitionedIcebergTable() {
        String rows =
                "SELECT day * 5000 + n AS id, TIMESTAMP '2027-01-01 00:00:00.000000 UTC' + day * INTERVAL '1' DAY + n * INTERVAL '17' SECOND AS at, 's' || CAST(n % 7 AS varchar) AS status FROM UNNEST(sequence(0, 9)) AS d(day), UNNEST(sequence(1, 5000)) AS r(n)";
        String query =
                "SELECT status, count(*) FROM $T WHERE at >= TIMESTAMP '2027-01-04 00:00:00 UTC' AND at < TIMESTAMP '2027-01-05 00:00:00 UTC' GROUP BY status";
        List.of("stock.db.days", "own.default.days")
                .forEach(table ->
                        trino.sql("CREATE TABLE " + table + " WITH (partitioning = ARRAY['day(at)']) AS " + rows));
        Table own = cluster.client.table("days");
        own.writer()
                .write(
                        "late",
                        LongStream.range(0, 10)
                                .mapToObj(day -> new Object[] {
                                    -day, Instant.parse("2027-01-01T12:00:00Z").plus(Duration.ofDays(day)), "late"
                                })
                                .toList())
                .instantOrThrow();
        trino.sql("INSERT INTO stock.db.days SELECT * FROM own.default.days WHERE id <= 0");
        List<List<String>> expected = rows(query, "stock.db.days");
        var ofIceberg = trino.lastInput();

        for (int compactions = 0; compactions < 2; compactions++) {
            assertThat(rows(query, "own.default.days")).hasSize(8).isEqualTo(expected);

            assertThat(trino.lastInput().rows()).isEqualTo(ofIceberg.rows());
            assertThat(trino.lastInput().bytes()).isLessThan(2 * ofIceberg.bytes());
            own.compact();
        }
    }

    @Test
    void anotherKindOfCatalogGetsTheIndexesUnderItsOwnNamesAndKeepsItsViews() {
        trino.sql("CREATE SCHEMA metastore.sales");
        trino.sql("CALL metastore.system.register_table('sales', 'copy', '"
                + source("parcels").location() + "')");
        String query = "SELECT id, sender FROM metastore.sales.copy WHERE id = 5";
        await().atMost(Duration.ofMinutes(1))
                .until(() -> explain("ANALYZE " + query).contains("by_id gave 1 rows"));
        trino.sql("CREATE MATERIALIZED VIEW metastore.sales.five AS " + query);
        trino.sql("REFRESH MATERIALIZED VIEW metastore.sales.five");
        trino.sql("INSERT INTO metastore.sales.copy (id) VALUES 5");
        trino.sql("REFRESH MATERIALIZED VIEW metastore.sales.five");
        trino.sql("ANALYZE metastore.sales.copy");
        assertThat(trino.sql(query).rows()).hasSize(2);
        assertThat(trino.sql("SELECT * FROM metastore.sales.five WHERE id = 5").rows())
                .hasSize(2);
        assertThat(trino.sql("SELECT file_path FROM metastore.sales.\"copy$files\" WHERE record_count = 1")
                        .rows())
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"stock", "indexed"})
    void anUpdateFailsIfARivalDeletesItsRowMeanwhile(String connector) {
        String table = "contested_" + connector;
        create(table, 2, "region");
        follow(table);
        catalog.beforeNextCommit(() -> deleteByEquality(table, List.<Object[]>of(new Object[] {4L})));
        assertThatThrownBy(() -> rows("UPDATE $T SET sender = 'x' WHERE id = 4", connector + ".db." + table))
                .hasMessageContaining("conflicting delete");
        assertThat(rows("SELECT * FROM $T WHERE id = 4", connector + ".db." + table))
                .isEmpty();
    }

    @Test
    void aTableIsCreatedInTidemarksCatalogWholeOrNotAtAll() {
        trino.sql("CREATE TABLE own.default.made (id bigint, postcode varchar)");
        trino.sql("INSERT INTO own.default.made VALUES (1, 'N1')");
        trino.sql("CREATE TABLE own.default.copied AS SELECT * FROM own.default.made");
        assertThat(cluster.scan("copied")).containsExactly(List.of("1", "N1"));
        assertThatThrownBy(() ->
                        trino.sql("CREATE TABLE own.default.failed AS SELECT 1 / (id - 1) AS x FROM own.default.made"))
                .hasMessageContaining("Division by zero");
        trino.sql("DROP TABLE own.default.made");
        assertThat(trino.sql("SHOW TABLES FROM own.default").rows())
                .contains(List.of("copied"))
                .doesNotContain(List.of("failed"))
                .doesNotContain(List.of("made"));
        assertThat(trino.sql("SELECT * FROM own.default.copied").rows()).containsExactly(List.of("1", "N1"));
    }

    @Test
    void anInsertReplacesRowsOnlyAsADeclaredUpsertOfDistinctKeys() {
        cluster.client.createTable(
                "keyed",
                List.of(new ColumnDefinition("id", "long", true), new ColumnDefinition("status", "string", false)),
                List.of("id"),
                null);
        trino.sql("INSERT INTO own.default.keyed VALUES (1, 'old')");

        assertThatThrownBy(() -> trino.sql("INSERT INTO own.default.keyed (id) VALUES (1)"))
                .hasMessageContaining("warehouse=upserts");
        assertThatThrownBy(() -> trino.sql("INSERT INTO upserts.default.keyed VALUES (1, 'a'), (1, 'b')"))
                .hasMessageContaining("more than once");
        assertThat(cluster.scan("keyed")).containsExactly(List.of("1", "old"));

        trino.sql("INSERT INTO upserts.default.keyed VALUES (1, 'new')");
        assertThat(cluster.scan("keyed")).containsExactly(List.of("1", "new"));
    }

    @Test
    void underLatestByAnInsertKeepsEachKeysNewestEventAndChangesOfRowsNameWhatToUse() {
        cluster.client.createTable(new NewTable(
                        "latest",
                        List.of(new ColumnDefinition("id", "int", false), new ColumnDefinition("at", "int", false)),
                        List.of("id"))
                .withLatestBy("at"));
        trino.sql("INSERT INTO upserts.default.latest VALUES (1, 5), (1, 9), (1, 7), (2, 1)");
        trino.sql("INSERT INTO upserts.default.latest VALUES (1, 8), (2, 2)");

        assertThat(trino.sql("SELECT id, at FROM own.default.latest").rows())
                .containsExactlyInAnyOrder(List.of("1", "9"), List.of("2", "2"));
        for (String change : List.of(
                "UPDATE %s SET at = 10 WHERE id = 1",
                "DELETE FROM %s WHERE id = 1",
                "DELETE FROM %s",
                "MERGE INTO %s t USING (VALUES 1) s(id) ON t.id = s.id WHEN MATCHED THEN UPDATE SET at = 10")) {
            assertThatThrownBy(() -> trino.sql(change.formatted("own.default.latest")))
                    .as(change)
                    .hasMessageContainingAll("UPDATE, DELETE, MERGE", "tidemark write --update", "tidemark delete");
        }
    }

    @Test
    void removingOrphansSparesACommittedFileThatHasAStandIn() {
        trino.sql("CREATE TABLE own.default.charges AS SELECT i id, round((i - 5000) * 1.37e0 - 0.001e0, 2) difference"
                + " FROM TABLE(sequence(1, 10000)) AS numbers(i)");
        trino.sql("SET SESSION own.remove_orphan_files_min_retention = '0s'");
        trino.sql("ALTER TABLE own.default.charges EXECUTE remove_orphan_files(retention_threshold => '0s')");

        assertThat(cluster.scan("charges")).hasSize(10_000);
    }

    /** Fails if the rows differ. */
    private static boolean readsLessForTheSameRows(String query, String table) {
        List<List<String>> expected = rows(query, "stock.db." + table);
        long scanned = trino.lastInput().rows();
        assertThat(rows(query, "indexed.db." + table))
                .as("Seed %d, on %s: %s", SEED, table, query)
                .isEqualTo(expected);
        return trino.lastInput().rows() < scanned;
    }

    private static List<List<String>> rows(String statement, String table) {
        return trino.sql(statement.replace("$T", table)).rows().stream()
                .sorted(Comparator.comparing(Object::toString))
                .toList();
    }

    private static String explain(String query) {
        return rows("EXPLAIN " + query, "indexed.db.parcels").toString();
    }

    private static void create(String table, int format, String partitioning) {
        trino.sql("CREATE TABLE indexed.db.%s WITH (format_version = %d, partitioning = ARRAY['%s']) AS %s"
                .formatted(table, format, partitioning, TrinoQueries.rows(0, TrinoQueries.ROWS)));
    }

    private static void follow(String table) {
        Table followed = cluster.client.follow("our_" + table, "lake", "db." + table, null);
        Stream.concat(
                        Stream.of(IndexDefinition.of("by_id", "id").layout(Layout.HASH)),
                        TrinoQueries.SORTED.stream()
                                .map(column -> IndexDefinition.of("by_" + column.replace('.', '_'), column)))
                .forEach(index -> followed.createIndex(index).awaitReady());
        await().atMost(Duration.ofMinutes(1))
                .until(() -> explain("SELECT id FROM indexed.db." + table + " WHERE recipient.town = ''")
                        .contains("index by_recipient_town"));
    }

    private static org.apache.iceberg.Table source(String table) {
        return writers.loadTable(TableIdentifier.of("db", table));
    }

    /** As Flink does, in one partition. */
    private static void deleteByEquality(String name, List<Object[]> ids) {
        org.apache.iceberg.Table table = source(name);
        DataFile inPartition = DataFiles.builder(table.spec())
                .withPath("none.parquet")
                .withFileSizeInBytes(0)
                .withRecordCount(0)
                .withPartitionValues(List.of("1"))
                .build();
        table.newRowDelta()
                .addDeletes(new SourceFiles(table).equalityDeletes(inPartition, List.of("id"), ids))
                .commit();
    }
}
