package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Read;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.interop.source.RestCatalogServer;
import io.tidemark.interop.source.SourceFiles;
import io.tidemark.node.Node;
import io.tidemark.node.NodeOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Spark and Trino manage and use the indexes of tables in one catalog, which all three call by other names. */
@Tag("slow")
class SqlIndexesTest {
    private static final Path TRINO = Path.of("trino/run");
    private static final String NOWHERE = "http://127.0.0.1:1";
    private static final String ROWS = " AS SELECT id, concat('c', id) Code, named_struct('Town', concat('T', id)) who,"
            + " array(concat('t', id)) tags FROM range(0, 100, 1, 2)";

    @TempDir
    static Path folder;

    private static RestCatalogServer catalog;
    private static Node node;
    private static TidemarkClient client;
    private static Spark spark;
    private static Trino trino;

    @BeforeAll
    static void start() throws Exception {
        Launchers.assumeInstalled(Path.of("spark/extension"));
        Launchers.assumeInstalled(TRINO, "--install");
        Path lake = Files.createDirectories(folder.resolve("lake"));
        catalog = new RestCatalogServer(folder.resolve("catalog"), "file://" + lake);
        node = Node.start(NodeOptions.parse(List.of(
                "--store=" + folder.resolve("store"),
                "--listen=127.0.0.1:0",
                "--allow=" + lake,
                "--catalog=empty="
                        + Files.writeString(folder.resolve("empty"), "type=hadoop\nwarehouse=" + lake + "/none"),
                "--catalog=ours=" + catalog.restProperties(folder.resolve("lake.properties")),
                "--token-file=" + Files.writeString(folder.resolve("token"), "root"),
                "--access-file=" + Files.writeString(folder.resolve("users"), "ana read ana"))));
        client = TidemarkClient.builder(List.of(URI.create(node.url())))
                .token("root")
                .build();
        CompletableFuture<Void> sparkStarted = CompletableFuture.runAsync(SqlIndexesTest::startSpark);
        trino = new Trino(
                TRINO,
                folder.resolve("trino"),
                0,
                Map.of(
                        "admin",
                        trinoCatalog(node.url(), "tidemark.token=root"),
                        "reader",
                        trinoCatalog(node.url(), "tidemark.token=ana"),
                        "locked",
                        trinoCatalog(node.url(), "tidemark.token=root", "iceberg.security=read_only"),
                        "stock",
                        Trino.stock(Trino.restCatalog(catalog.uri())),
                        "served",
                        Stream.concat(
                                        Trino.indexed(
                                                Trino.restCatalog(
                                                        node.url() + "/iceberg",
                                                        "iceberg.rest-catalog.warehouse=manifests",
                                                        "iceberg.rest-catalog.security=OAUTH2",
                                                        "iceberg.rest-catalog.oauth2.token=root"),
                                                List.of(node.url()))
                                                .stream(),
                                        Stream.of("tidemark.token=root"))
                                .toList(),
                        "away",
                        trinoCatalog(NOWHERE)));
        sparkStarted.join();
    }

    private static void startSpark() {
        try {
            spark = new Spark(
                    Launchers.SPARK,
                    node.url(),
                    2,
                    Files.createDirectories(folder.resolve("spark")),
                    Map.of(
                            "LAKE",
                            folder.resolve("lake").toString(),
                            "ENGINE_CLASSPATH",
                            Spark.jarsWithExtension(Path.of(".."), _ -> true),
                            "JDK_JAVA_OPTIONS",
                            "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=240m -XX:+UseSerialGC"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Stream.of(
                        "sql.defaultCatalog=spark_catalog",
                        "sql.catalog.prod=org.apache.iceberg.spark.SparkCatalog",
                        "sql.catalog.prod.type=rest",
                        "sql.catalog.prod.uri=" + catalog.uri(),
                        "sql.catalog.served=org.apache.iceberg.spark.SparkCatalog",
                        "sql.catalog.served.type=rest",
                        "sql.catalog.served.uri=" + node.url() + "/iceberg",
                        "sql.catalog.served.token=root",
                        "tidemark.token=root")
                .forEach(setting -> spark.sql("SET spark." + setting));
    }

    private static List<String> trinoCatalog(String server, String... more) {
        return Stream.concat(
                        Trino.indexed(
                                Trino.restCatalog(catalog.uri(), "iceberg.rest-catalog.view-endpoints-enabled=false"),
                                List.of(server))
                                .stream(),
                        Stream.of(more))
                .toList();
    }

    @AfterAll
    static void stop() throws Exception {
        try (var _ = catalog;
                var _ = node;
                var _ = client;
                var _ = spark;
                var _ = trino) {
            // Closes those that have started.
        }
    }

    @ParameterizedTest
    @CsvSource({"prod.db.made, db.made, iceberg", "default.made, default.made, delta"})
    void sparkFollowsATableByItsFirstIndex(String table, String followedAs, String format) {
        create(table, format);
        assertThat(spark.sql("SHOW INDEXES ON " + table).rows()).isEmpty();
        assertThatThrownBy(() -> spark.sql("CREATE INDEX bad ON " + table + " (nothing)"))
                .hasMessageContaining("nothing");
        assertThat(client.tableNames()).doesNotContain(followedAs);

        spark.sql("create index code on " + table + " (code) OPTIONS (include = 'WHO.town, id')");
        spark.sql("/* (a) */ CREATE INDEX terms ON TABLE " + table + " USING hash (LOWER( `who`.town ), tags[]);");
        spark.sql("ALTER TABLE " + table + " ADD COLUMN `a b` int");
        spark.sql("CREATE INDEX IF NOT EXISTS added ON " + table + " (`a b`)");
        spark.sql("CREATE INDEX IF NOT EXISTS added ON " + table + " (id)");

        assertThat(spark.sql("SHOW INDEXES ON " + table + ";").rows())
                .map(row -> String.join("|", row.subList(0, 4)) + "|" + row.getLast())
                .containsExactlyInAnyOrder(
                        "code|Code|who.Town, id|sorted|" + followedAs,
                        "terms|lower(who.Town), tags[]||hash|" + followedAs,
                        "added|a b||sorted|" + followedAs);
        assertThatThrownBy(() -> spark.sql("CREATE INDEX code ON " + table + " (id)"))
                .hasMessageContaining("already");
        assertThatThrownBy(() -> spark.sql("CREATE INDEX other ON " + table + " (id) OPTIONS (colour = 'red')"))
                .hasMessageContaining("include and max_rows_per_second");

        spark.sql("EXPLAIN DROP INDEX code ON " + table);
        assertThatThrownBy(() -> spark.sql("DROP INDEX IF EXISTS TERMS ON " + table))
                .hasMessageContaining("but has 'terms'");
        spark.sql("DROP INDEX terms ON " + table);
        spark.sql("DROP INDEX IF EXISTS terms ON " + table);
        assertThatThrownBy(() -> spark.sql("DROP INDEX terms ON " + table)).hasMessageContaining("no index 'terms'");
        assertThat(client.table(followedAs).indexes())
                .map(index -> index.name())
                .containsExactlyInAnyOrder("code", "added");
    }

    @ParameterizedTest
    @CsvSource({"prod.db.needed, db.needed, iceberg", "default.needed, default.needed, delta"})
    void sparkFailsAQueryThatWouldScan(String table, String followedAs, String format) {
        create(table, format);
        spark.sql("SET spark.tidemark.require-index=true");
        try {
            assertThat(spark.sql("SELECT max(code) FROM " + table + " WHERE id % 2 = 0")
                            .rows())
                    .containsExactly(List.of("c98"));
            spark.sql("CREATE INDEX code ON " + table + " (code)");
            client.table(followedAs).index("code").awaitReady();

            spark.sql("UPDATE " + table + " SET id = -7 WHERE code = 'c7'");
            assertThat(spark.sql("SELECT id FROM " + table + " JOIN VALUES ('c7') s(k) ON code = k")
                            .rows())
                    .containsExactly(List.of("-7"));
            for (String scan : List.of(
                    "SELECT * FROM $t WHERE id % 2 = 0",
                    "SELECT id FROM $t WHERE code = 'c7' UNION ALL SELECT id FROM $t",
                    "SELECT (SELECT sum(id) FROM $t)",
                    "SELECT a.id FROM $t a JOIN $t b ON a.code = b.code WHERE b.id = 8",
                    "SELECT id FROM $t WHERE code = (SELECT max(upper(code)) FROM $t WHERE id % 2 = 0)",
                    "MERGE INTO $t USING (SELECT 'c7' k) ON code = k WHEN NOT MATCHED BY SOURCE AND id = 5 THEN DELETE",
                    "UPDATE $t SET id = 0",
                    format.equals("iceberg") ? "SELECT id FROM $t.changes" : "SELECT id FROM $t",
                    "UPDATE $t SET id = 0 WHERE id % 2 = 0")) {
                assertThatThrownBy(() -> spark.sql(scan.replace("$t", table)), scan)
                        .hasMessageContaining("spark.tidemark.require-index is on. It has no index");
            }
            spark.sql("SET spark.tidemark.uri=" + NOWHERE);
            assertThatThrownBy(() -> spark.sql("SELECT id FROM " + table + " WHERE code = 'c7'"))
                    .hasMessageContaining("cannot say whether it follows");
        } finally {
            spark.sql("SET spark.tidemark.uri=" + node.url());
            spark.sql("SET spark.tidemark.require-index=false");
        }
    }

    @Test
    void sparkLeavesOtherTablesAloneAndNeedsAnAdministratorsToken() {
        spark.sql("CREATE TABLE default.plain USING parquet LOCATION '${env:LAKE}/plain'" + ROWS);
        assertThatThrownBy(() -> spark.sql("CREATE INDEX id ON default.plain (id)"))
                .hasMessageContaining("CreateIndex is not supported");
        assertThatThrownBy(() -> spark.sql("SHOW INDEXES ON default.plain"))
                .hasMessageContaining("no Iceberg or Delta");
        create("lake.db.unknown", "iceberg");
        assertThatThrownBy(() -> spark.sql("CREATE INDEX id ON lake.db.unknown (id)"))
                .hasMessageContaining("--catalog");

        create("prod.db.guarded", "iceberg");
        spark.sql("CREATE INDEX id ON prod.db.guarded (id)");
        spark.sql("SET spark.tidemark.token=ana");
        try {
            assertThat(spark.sql("SHOW INDEXES ON prod.db.guarded").rows()).hasSize(1);
            assertThatThrownBy(() -> spark.sql("DROP INDEX id ON prod.db.guarded"))
                    .hasMessageContaining("admin");
        } finally {
            spark.sql("SET spark.tidemark.token=root");
        }
    }

    @Test
    void aStatementNeverGuessesWhichOfTidemarksTablesItMeans() {
        create("prod.db.twice", "iceberg");
        create("prod.db.taken", "iceberg");
        client.follow("db.taken", "ours", "db.twice", null);
        assertThatThrownBy(() -> spark.sql("CREATE INDEX id ON prod.db.taken (id)"))
                .hasMessageContaining("tidemark follow");

        spark.sql("CREATE INDEX id ON prod.db.twice (id)");
        client.follow("second", "ours", "db.twice", null);
        assertThatThrownBy(() -> spark.sql("CREATE INDEX code ON prod.db.twice (code)"))
                .hasMessageContaining("db.taken, second");
        spark.sql("DROP INDEX id ON prod.db.twice");
        assertThat(client.table("db.taken").indexes()).isEmpty();
    }

    @Test
    void aFollowedTableIsKnownUnderItsNameInTidemarksCatalog() {
        create("prod.db.served", "iceberg");
        spark.sql("CREATE INDEX id ON prod.db.served (id)");
        client.follow("served", "ours", "db.served", null);
        spark.sql("CREATE INDEX code ON served.default.served (code)");
        client.table("served").index("code").awaitReady();

        assertThat(spark.sql("SHOW INDEXES ON served.default.served").rows())
                .map(List::getFirst)
                .containsExactly("code");
        assertThat(trino.sql("SELECT name FROM served.default.\"served$indexes\"")
                        .rows())
                .containsExactly(List.of("code"));
        spark.sql("SET spark.tidemark.require-index=true");
        trino.sql("SET SESSION served.require_index = true");
        try {
            for (Function<String, QueryShell.Result> engine :
                    List.<Function<String, QueryShell.Result>>of(spark::sql, trino::sql)) {
                String query = "SELECT id FROM served.default.served WHERE ";
                assertThat(engine.apply(query + "code = 'c7'").rows()).containsExactly(List.of("7"));
                assertThatThrownBy(() -> engine.apply(query + "id % 2 = 0")).hasMessageContaining("Cannot scan");
            }
        } finally {
            spark.sql("SET spark.tidemark.require-index=false");
        }
        spark.sql("DROP INDEX IF EXISTS code ON served.default.served");
        assertThat(client.table("served").indexes()).isEmpty();
    }

    @Test
    void aDeltaTableKeepsItsIndexesIfItIsReplacedAndNotIfItIsMadeAnew() throws IOException {
        String table = " default.remade USING delta LOCATION '${env:LAKE}/remade'" + ROWS;
        spark.sql("CREATE TABLE" + table);
        spark.sql("CREATE INDEX id ON default.remade (id)");
        spark.sql("CREATE OR REPLACE TABLE" + table);
        assertThat(spark.sql("SHOW INDEXES ON default.remade").rows()).hasSize(1);

        spark.sql("DROP TABLE default.remade");
        Files.move(folder.resolve("lake/remade"), folder.resolve("lake/dropped"));
        spark.sql("CREATE TABLE" + table);

        assertThat(spark.sql("SHOW INDEXES ON default.remade").rows()).isEmpty();
        assertThatThrownBy(() -> spark.sql("CREATE INDEX IF NOT EXISTS id ON default.remade (id)"))
                .hasMessageContaining("Tidemark has another of that name");
    }

    @Test
    void trinoDoesTheSame() {
        create("prod.db.altered", "iceberg");
        String list = "SELECT name, columns, include, layout, tidemark_table FROM reader.db.\"altered$indexes\"";
        assertThat(trino.sql(list).rows()).isEmpty();
        trino.sql("SET SESSION reader.require_index = true");
        trino.sql("SET SESSION away.require_index = true");
        assertThat(trino.sql("SELECT sum(id) FROM reader.db.altered").rows()).containsExactly(List.of("4950"));

        String create = ".db.altered EXECUTE create_index(name => 'code', columns => ARRAY['code']";
        assertThatThrownBy(() -> trino.sql("ALTER TABLE reader" + create + ")")).hasMessageContaining("admin");
        assertThatThrownBy(() -> trino.sql("ALTER TABLE locked" + create + ")")).hasMessageContaining("Access Denied");
        assertThatThrownBy(() -> trino.sql("ALTER TABLE admin.db.altered EXECUTE create_index(name => 'code')"))
                .hasMessageContaining("needs name and columns");
        trino.sql("EXPLAIN ALTER TABLE admin" + create + ")");
        assertThat(client.tableNames()).doesNotContain("db.altered");
        trino.sql("ALTER TABLE admin" + create + ", include => ARRAY['who.town'], max_rows_per_second => 1000000)");
        trino.sql("ALTER TABLE admin" + create + ", if_not_exists => true)");
        client.table("db.altered").index("code").awaitReady();

        assertThat(trino.sql(list).rows()).containsExactly(List.of("code", "Code", "who.Town", "sorted", "db.altered"));
        assertThat(trino.sql("SELECT id FROM reader.db.altered WHERE code = 'c7'")
                        .rows())
                .containsExactly(List.of("7"));
        for (String scan : List.of("", " WHERE id % 2 = 0", " WHERE id = 7", " LIMIT 1")) {
            assertThatThrownBy(() -> trino.sql("SELECT * FROM reader.db.altered" + scan), scan)
                    .hasMessageContaining("require_index is on. It has no index");
        }
        assertThatThrownBy(() -> trino.sql("SELECT id FROM away.db.altered WHERE code = 'c7'"))
                .hasMessageContaining("cannot say whether it follows");
        trino.sql("ALTER TABLE admin.db.altered EXECUTE optimize");

        trino.sql("ALTER TABLE admin.db.altered EXECUTE drop_index(name => 'code')");
        trino.sql("ALTER TABLE admin.db.altered EXECUTE drop_index(name => 'code', if_exists => true)");
        assertThat(spark.sql("SHOW INDEXES ON prod.db.altered").rows()).isEmpty();
        assertThatThrownBy(() -> trino.sql("SELECT * FROM reader.db.\"nothing$indexes\""))
                .hasMessageContaining("does not exist");
    }

    @ParameterizedTest
    @CsvSource({"copy-on-write, 2", "merge-on-read, 3"})
    void falseBoundsHideNothingThatAnIndexHasFound(String mode, int format) throws IOException {
        String name = "db.bounds" + format;
        spark.sql(
                ("CREATE TABLE prod.%s (id bigint, depot string, part int) USING iceberg PARTITIONED BY (part) TBLPROPERTIES"
                                + " ('format-version' = '2', 'write.delete.mode' = '$m', 'write.merge.mode' = '$m', 'write.update.mode' = '$m')")
                        .formatted(name)
                        .replace("$m", mode));
        spark.sql("INSERT INTO prod." + name + " SELECT id, concat('X', id), 0 FROM range(100, 20000, 1, 1)");
        for (int part = 1; part <= 5; part++) {
            FalseBounds.write(folder.resolve("lake/" + name + "/part=" + part + "/" + part + ".parquet"));
        }
        spark.sql("CALL prod.system.add_files('" + name + "', '`parquet`.`file://" + folder.resolve("lake/" + name)
                + "`')");
        spark.sql("ALTER TABLE prod." + name + " SET TBLPROPERTIES ('format-version' = '" + format + "')");
        // Each file then has a deletion vector, which a later change must keep. A rewrite would mend the bounds.
        int deleted = mode.equals("merge-on-read") ? 1 : 0;
        spark.sql("DELETE FROM prod." + name + " WHERE id = " + deleted);
        assertThat(trino.sql("SELECT id FROM stock." + name + " WHERE depot = 'YRK'")
                        .rows())
                .isEmpty();
        spark.sql("CREATE INDEX depot ON prod." + name + " (depot)");
        client.table(name).index("depot").awaitReady();
        Function<String, List<List<String>>> inSpark =
                sql -> spark.sql(sql.replace("$t", "prod." + name)).rows();
        Function<String, List<List<String>>> inTrino =
                sql -> trino.sql(sql.replace("$t", "admin." + name)).rows();
        String found = "SELECT part FROM $t WHERE depot = 'YRK' ORDER BY part";
        await().atMost(Duration.ofMinutes(1))
                .until(() ->
                        inSpark.apply(found).size() == 5 && inTrino.apply(found).size() == 5);

        assertSoftly(softly -> {
            for (String query : List.of(
                    "SELECT part FROM $t WHERE depot = 'YRK' AND part = 2",
                    "SELECT part FROM $t WHERE depot LIKE 'Y%' AND part = 2 AND id = 3",
                    "SELECT part FROM $t WHERE depot > 'Y' AND part > 1 AND part < 3")) {
                softly.assertThat(inSpark.apply(query)).as(query).containsExactly(List.of("2"));
                softly.assertThat(inTrino.apply(query)).as(query).containsExactly(List.of("2"));
            }
        });
        throughAnIndex("DELETE FROM prod." + name + " WHERE depot = 'YRK' AND part = 1");
        throughAnIndex(
                "MERGE INTO prod." + name
                        + " USING (SELECT 'YRK' k) ON depot = k AND depot > 'Y' AND part = 2 WHEN MATCHED THEN UPDATE SET id = 4");
        throughAnIndex("UPDATE prod." + name + " SET id = 5 WHERE depot = 'YRK' AND part = 3");
        await().atMost(Duration.ofMinutes(1)).until(() -> inSpark.apply(found).size() == 4);
        assertThat(inTrino.apply(found)).hasSize(4);
        trino.sql("DELETE FROM admin." + name + " WHERE depot = 'YRK' AND part = 4");

        assertThat(trino.sql("SELECT part, sum(id) - " + (1 - deleted) + " FROM stock." + name
                                + " WHERE part > 0 GROUP BY part ORDER BY part")
                        .rows())
                .map(row -> String.join(":", row))
                .containsExactly("1:2", "2:6", "3:7", "4:2", "5:5");
    }

    @Test
    void aFileThatFalseBoundsHidIsRewrittenWithoutItsDeletedRows() throws IOException {
        String table = "prod.db.rewritten";
        spark.sql("CREATE TABLE " + table + " USING iceberg AS SELECT id, concat('X', id) depot"
                + " FROM range(100, 20000, 1, 1)");
        Path added = FalseBounds.write(folder.resolve("lake/rewritten/a.parquet"));
        spark.sql("CALL prod.system.add_files('db.rewritten', '`parquet`.`file://" + added.getParent() + "`')");
        deleteByEquality("rewritten", 1);
        spark.sql("REFRESH TABLE " + table);
        spark.sql("CREATE INDEX depot ON " + table + " (depot)");
        client.table("db.rewritten").index("depot").awaitReady();
        await().atMost(Duration.ofMinutes(1))
                .until(() -> !spark.sql("SELECT id FROM " + table + " WHERE depot = 'YRK'")
                        .rows()
                        .isEmpty());

        spark.sql("UPDATE " + table + " SET id = 4 WHERE depot = 'YRK' AND id > 2");

        assertThat(spark.sql("SELECT id FROM " + table + " WHERE id < 100 ORDER BY id")
                        .rows())
                .containsExactly(List.of("2"), List.of("4"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"copy-on-write", "merge-on-read"})
    void falseBoundsOfAnotherColumnHideNoneOfAFewMatchesFromAChange(String mode) throws IOException {
        String name = "db." + mode.replace('-', '_');
        spark.sql("CREATE TABLE prod." + name + " USING iceberg TBLPROPERTIES ('write.update.mode' = '" + mode + "')"
                + " AS SELECT id, concat('X', id) depot FROM range(100, 20000, 1, 1)");
        Path added = FalseBounds.write(folder.resolve("lake/" + name + "/a.parquet"));
        spark.sql("CALL prod.system.add_files('" + name + "', '`parquet`.`file://" + added.getParent() + "`')");
        spark.sql("CREATE INDEX id ON prod." + name + " (id)");
        client.table(name).index("id").awaitReady();

        throughAnIndex("UPDATE prod." + name + " SET id = 4 WHERE id = 3 AND depot = 'YRK'");

        assertThat(spark.sql("SELECT id FROM prod." + name + " WHERE id < 100 ORDER BY id")
                        .rows())
                .map(row -> row.getFirst())
                .containsExactly("1", "2", "4");
    }

    /** Spark would scan, and so believe the bounds, if its snapshot were not indexed within a second. Only that is tried again. */
    private static void throughAnIndex(String statement) {
        spark.sql("SET spark.tidemark.require-index=true");
        try {
            await().atMost(Duration.ofMinutes(2))
                    .pollDelay(Duration.ZERO)
                    .ignoreExceptionsMatching(
                            e -> String.valueOf(e.getMessage()).contains("is not indexed yet"))
                    .until(() -> spark.sql(statement) != null);
        } finally {
            spark.sql("SET spark.tidemark.require-index=false");
        }
    }

    /** The delete file has bounds, by which a scan for other ids may skip it. */
    private static void deleteByEquality(String table, long id) throws IOException {
        try (RESTCatalog writers = new RESTCatalog()) {
            writers.setConf(new Configuration());
            writers.initialize("lake", Map.of("uri", catalog.uri(), "rest-metrics-reporting-enabled", "false"));
            var source = writers.loadTable(TableIdentifier.of("db", table));
            SourceFiles files = new SourceFiles(source);
            List<Object[]> keys = List.<Object[]>of(new Object[] {id});
            DeleteFile written = files.equalityDeletes(
                    source.currentSnapshot()
                            .addedDataFiles(source.io())
                            .iterator()
                            .next(),
                    List.of("id"),
                    keys);
            Map<Integer, ByteBuffer> bounds = Map.of(1, Conversions.toByteBuffer(Types.LongType.get(), id));
            source.newRowDelta()
                    .addDeletes(FileMetadata.deleteFileBuilder(source.spec())
                            .copy(written)
                            .ofEqualityDeletes(1)
                            .withMetrics(new Metrics(1L, null, Map.of(1, 1L), Map.of(1, 0L), null, bounds, bounds))
                            .build())
                    .commit();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void falseBoundsInDeltasLogHideNothingFromAQueryOrAChange(boolean vectors) throws IOException {
        Path place = folder.resolve("lake/false bounds " + vectors);
        String table = "delta.`" + place + "`";
        spark.sql("CREATE TABLE " + table + " USING delta PARTITIONED BY (part)"
                + " TBLPROPERTIES ('delta.enableDeletionVectors' = " + vectors + ")"
                + " AS SELECT id, concat('X', id) depot, 0 part FROM range(100, 20000, 1, 1)");
        StringBuilder commit = new StringBuilder();
        for (int part = 1; part <= 7; part++) {
            commit.append("""
                    {"add": {"path": "%d/a%%20b+.parquet", "partitionValues": {"part": "%d"}, "size": %d, "modificationTime": 1, \
                    "dataChange": true, "stats": "{'numRecords': 3, 'minValues': {'id': 1, 'depot': 'EDI'}, \
                    'maxValues': {'id': 3, 'depot': '%s'}, 'nullCount': {'id': 0, 'depot': 0}}"}}
                    """.replace("'", "\\\"").formatted(
                    part,
                    part,
                    Files.size(FalseBounds.write(place.resolve(part + "/a b+.parquet"))),
                    part == 3 ? "ZZZ" : "GLA"));
        }
        Files.writeString(place.resolve("_delta_log/%020d.json".formatted(1)), commit);
        spark.sql("INSERT INTO " + table + " VALUES (0, 'X', 0)");
        String query = " FROM " + table + " WHERE depot = 'YRK' AND part = 2";
        assertThat(spark.sql("SELECT id" + query).rows()).isEmpty();
        client.followDelta("false_bounds_" + vectors, place.toUri().toString(), null)
                .createIndex(IndexDefinition.of("depot", "depot"))
                .awaitReady();

        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(
                        () -> assertThat(spark.sql("SELECT id" + query).rows()).containsExactly(List.of("3")));
        // Spark must read this column from the file.
        assertThat(spark.sql("SELECT id, _metadata.file_name" + query).rows()).hasSize(1);
        // The log's bounds let this file pass, and those of its row group do not.
        assertThat(spark.sql("SELECT id, _metadata.file_name" + query.replace("part = 2", "part = 3"))
                        .rows())
                .hasSize(1);

        // No file is left to scan, and no index knows that version.
        assertThatThrownBy(() -> throughAnIndex("SELECT id" + query.replace(" WHERE", " VERSION AS OF 1 WHERE")))
                .hasMessageContaining("require-index is on");
        // A statement that has chosen more files conflicts with more commits, so true bounds must go on counting.
        Function<String, String> explained =
                condition -> spark.sql("EXPLAIN DELETE FROM " + table + " WHERE " + condition)
                        .rows()
                        .toString();
        assertThat(explained.apply("depot = 'YRK' AND id < 5")).contains("coalesce");
        assertThat(explained.apply("depot = 'YRK' AND id > 5")).doesNotContain("coalesce");
        throughAnIndex("DELETE FROM " + table + " WHERE depot = 'YRK' AND part = 1");
        throughAnIndex("UPDATE " + table + " SET id = 4 WHERE depot = 'YRK' AND part = 2");
        String merge = "MERGE INTO " + table + " USING (SELECT 'YRK' k) ON depot = k AND ";
        throughAnIndex(merge + "depot > 'Y' AND part = 4 WHEN MATCHED THEN UPDATE SET id = 5"
                + " WHEN NOT MATCHED THEN INSERT (id, depot, part) VALUES (100, k, 4)");
        throughAnIndex(merge + "part = 5 WHEN MATCHED AND depot > 'Y' THEN UPDATE SET id = 6");
        throughAnIndex("INSERT INTO " + table + " REPLACE WHERE depot = 'YRK' AND part = 6 VALUES (7, 'YRK', 6)");
        throughAnIndex("INSERT OVERWRITE " + table + " WITH (replaceWhere = \"depot = 'YRK' AND part = 7\")"
                + " VALUES (8, 'YRK', 7)");
        assertThat(spark.sql("SELECT part, sum(id) FROM " + table + " WHERE part > 0 GROUP BY part ORDER BY part")
                        .rows())
                .map(row -> String.join(":", row))
                .containsExactly("1:3", "2:7", "3:6", "4:8", "5:9", "6:10", "7:11");
    }

    /** No index alone has few enough rows for the AND or the count, and both engines would rather scan. */
    @Test
    void bothEnginesAnswerEverydayQuestionsFromIndexes() {
        spark.sql("""
                CREATE TABLE prod.db.events USING iceberg PARTITIONED BY (day) TBLPROPERTIES ('write.delete.mode' = 'merge-on-read')
                AS SELECT IF(id % 60000 = 5, NULL, id) id, int(id % 3) day,
                int(id % 101) depot, concat('G', id % 103, ' ', id % 7) postcode, timestamp_seconds(id DIV 4) seen,
                concat(CASE id % 3 WHEN 0 THEN 'İnci ' WHEN 1 THEN 'INCI ' ELSE 'Οδος ' END, id % 9001) name FROM range(0, 300000, 1, 1)""");
        Table followed = client.follow(
                "events",
                "ours",
                "db.events",
                null,
                Stream.of("id", "depot", "postcode", "seen", "lower(name)")
                        .map(term -> IndexDefinition.of(term.replaceAll("\\W", ""), term))
                        .toList());
        followed.indexes().forEach(index -> followed.index(index.name()).awaitReady());
        spark.sql("DELETE FROM prod.db.events WHERE id > 299990");
        client.table("events").scan(Read.latest().limit(1)).close();
        await().atMost(Duration.ofMinutes(1))
                .until(() -> followed.indexes().stream().allMatch(index -> index.debtFiles() == 0));

        assertSoftly(softly -> {
            for (String query : List.of(
                    "SELECT id, name FROM $t WHERE depot = 7 AND postcode LIKE 'G4 %' ORDER BY id",
                    "SELECT id FROM $t WHERE id = 7 OR seen < TIMESTAMP '1970-01-01 00:00:01 UTC' OR id IS NULL ORDER BY id NULLS LAST",
                    "SELECT id FROM $t WHERE lower(name) IN ('inci 77', 'οδος 78', 'οδοσ 79') ORDER BY id",
                    "SELECT id FROM $t WHERE lower(name) LIKE 'inci 8888%' OR lower(name) LIKE 'inci 8999%' ORDER BY id",
                    "SELECT count(*) FROM $t WHERE postcode LIKE 'G4 %'",
                    "SELECT id, name FROM $t ORDER BY id DESC NULLS LAST LIMIT 10",
                    "SELECT id AS k FROM $t ORDER BY k NULLS FIRST LIMIT 8",
                    "SELECT id FROM $t ORDER BY seen DESC, name, id LIMIT 6")) {
                softly.check(() ->
                        assertThat(rowsReadForTheSameAnswer(query)).as(query).allMatch(rows -> rows < 4000));
            }
            for (String query : List.of(
                    "SELECT id FROM $t WHERE day = 1 ORDER BY id DESC NULLS LAST LIMIT 10",
                    "SELECT id FROM $t WHERE id % 1000 = 1 ORDER BY id DESC NULLS LAST LIMIT 10",
                    "SELECT id FROM $t ORDER BY id DESC NULLS LAST OFFSET 20 LIMIT 10",
                    "SELECT count(id) FROM (SELECT id FROM $t ORDER BY id NULLS LAST LIMIT 9000) s",
                    "SELECT count(*) FROM $t WHERE id = 7 OR name LIKE '%nci 7'")) {
                softly.check(() -> rowsReadForTheSameAnswer(query));
            }
        });
    }

    /** By Spark and by Trino, each of which must answer as it does with no index. */
    private static List<Long> rowsReadForTheSameAnswer(String query) {
        String inSpark = query.replace("$t", "prod.db.events").replace("OFFSET 20 LIMIT 10", "LIMIT 10 OFFSET 20");
        spark.sql("SET spark.tidemark.enabled=false");
        List<List<String>> scanned = spark.sql(inSpark).rows();
        spark.sql("SET spark.tidemark.enabled=true");
        long before = Long.parseLong(spark.sql("ROWS READ").rows().getFirst().getFirst());
        assertThat(spark.sql(inSpark).rows()).as(inSpark).isNotEmpty().isEqualTo(scanned);
        long bySpark = Long.parseLong(spark.sql("ROWS READ").rows().getFirst().getFirst()) - before;

        List<List<String>> stock =
                trino.sql(query.replace("$t", "stock.db.events")).rows();
        assertThat(trino.sql(query.replace("$t", "admin.db.events")).rows())
                .as(query)
                .isEqualTo(stock);
        return List.of(bySpark, trino.lastInput().rows());
    }

    private static void create(String table, String format) {
        String delta = " LOCATION '${env:LAKE}/the " + table + "' TBLPROPERTIES ('delta.columnMapping.mode' = 'name')";
        spark.sql("CREATE TABLE " + table + " USING " + format + (format.equals("delta") ? delta : "") + ROWS);
    }
}
