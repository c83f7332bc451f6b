package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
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
import org.junit.jupiter.params.provider.EnumSource;

/** Every statement goes to a Spark with the extension's jar and to one without. Each has its own copy of the tables. */
@Tag("slow")
class SparkExtensionTest {
    private static final Path HOME = Path.of("..");
    private static final long SEED = Long.getLong("tidemark.seed", 1);
    private static final int ROUNDS = Integer.getInteger("tidemark.rounds", 10);
    private static final String ON_READ =
            "'write.merge.mode'='merge-on-read', 'write.update.mode'='merge-on-read', 'write.delete.mode'='merge-on-read'";

    enum Kind {
        COPIED("iceberg"),
        POSITIONS("iceberg PARTITIONED BY (region, bucket(2, id)) TBLPROPERTIES (" + ON_READ + ")"),
        LINEAGE("iceberg TBLPROPERTIES ('format-version'='3', " + ON_READ + ")"),
        DELTA("delta PARTITIONED BY (region)"),
        VECTORS("delta TBLPROPERTIES ('delta.enableDeletionVectors'='true', 'delta.columnMapping.mode'='name')");

        final String definition;
        final String shortName = name().toLowerCase(Locale.ROOT);
        final String table;

        Kind(String definition) {
            this.definition = definition;
            table = (isDelta() ? "spark_catalog.default." : "lake.db.") + shortName;
        }

        boolean isDelta() {
            return definition.startsWith("delta");
        }
    }

    @TempDir
    static Path folder;

    private static TestCluster cluster;
    private static Spark stock;
    private static Spark extended;

    private final SplittableRandom random = new SplittableRandom(SEED);

    @BeforeAll
    static void start() throws Exception {
        Launchers.assumeInstalled(Path.of("spark/extension"));
        Path lake = Files.createDirectories(folder.resolve("lake"));
        Path catalog = Files.writeString(folder.resolve("lake.properties"), "type=hadoop\nwarehouse=" + lake);
        cluster = new TestCluster(folder, "cluster", options -> options.catalog("lake", catalog));
        stock = spark(folder.resolve("stock"), folder.resolve("stock/lake"), "");
        extended = extended(folder, _ -> true);
        both("SET spark.sql.defaultCatalog=spark_catalog");
        for (Kind kind : Kind.values()) {
            String place = "the " + kind.shortName;
            both("CREATE TABLE " + kind.table + " USING " + kind.definition
                    + (kind.isDelta() ? " LOCATION '${env:LAKE}/" + place + "'" : "") + " AS "
                    + SparkStatements.rowsOf("(SELECT id, id n FROM range(0, " + SparkStatements.ROWS + ", 1, 3))"));
            Table table = kind.isDelta()
                    ? cluster.client.followDelta(
                            "our_" + kind.shortName, lake.resolve(place).toUri().toString(), null)
                    : cluster.client.follow("our_" + kind.shortName, "lake", "db." + kind.shortName, null);
            SparkStatements.INDEXES.stream()
                    .map(terms -> table.createIndex(
                            IndexDefinition.of(terms.replace(',', '_').replaceAll("\\W.*", ""), terms.split(","))))
                    .toList()
                    .forEach(index -> index.awaitReady());
        }
    }

    @AfterAll
    static void stop() throws IOException {
        if (cluster != null) {
            cluster.close();
            stock.close();
            extended.close();
        }
    }

    /** Delta takes a job to plan each query, so it gets only those that read whole rows, parts of columns or a file's name. */
    @ParameterizedTest
    @CsvSource({"POSITIONS, SELECT", "VECTORS, \\* FROM .t |who|parcels|notes|input_file"})
    void explainNamesTheIndexOrWhyThereIsNone(Kind kind, String chosen) {
        both("SET spark.sql.adaptive.enabled=" + !kind.isDelta());
        awaitHelp(extended, kind.table);
        assertSoftly(softly -> {
            for (Map.Entry<String, String> query : having(chosen, SparkStatements.HELPED)) {
                String sql = fill(query.getValue(), kind);
                softly.assertThat(explain(extended, sql))
                        .as(sql)
                        .containsPattern(kind.shortName + ": index .*" + query.getKey());
                softly.check(() -> both(sql));
            }
            for (Map.Entry<String, String> query : having(chosen, SparkStatements.UNHELPED)) {
                String sql = fill(query.getValue(), kind);
                softly.assertThat(explain(extended, sql))
                        .as(sql)
                        .contains(kind.shortName + ": no index: ", query.getKey());
                softly.check(() -> both(sql));
            }
        });
    }

    @ParameterizedTest
    @EnumSource
    void changesUseIndexesAndLeaveTheSameRows(Kind kind) {
        both("SET spark.sql.adaptive.enabled=true");
        for (String change : SparkStatements.HELPED_CHANGES) {
            awaitHelp(extended, kind.table);
            long saved = rowsRead(stock) - rowsRead(extended);
            both(fill(change, kind));
            assertThat(rowsRead(stock) - rowsRead(extended) - saved).as(change).isGreaterThan(100);
            both("SELECT * FROM " + kind.table);
        }
    }

    @Test
    void randomStatementsGiveTheSameRowsWhileServersAreKilled() {
        List<String> queries = Stream.concat(SparkStatements.HELPED.stream(), SparkStatements.UNHELPED.stream())
                .map(Map.Entry::getValue)
                .toList();
        CompletableFuture<Void> fault = CompletableFuture.completedFuture(null);
        for (int round = 0; round < ROUNDS; round++) {
            Kind kind = Kind.values()[round % Kind.values().length];
            both("SET spark.sql.adaptive.enabled=" + random.nextBoolean());
            if (round % 3 == 1) {
                fault.join();
                String server = pick(cluster.nodes.servers()).name();
                fault = CompletableFuture.runAsync(() -> {
                    cluster.nodes.kill(server);
                    cluster.nodes.restart(server);
                });
            }
            both(fill(pick(round % 4 == 3 ? SparkStatements.HELPED_CHANGES : SparkStatements.OTHER_CHANGES), kind));
            for (int query = 0; query < 5; query++) {
                both(fill(pick(queries), kind));
            }
            both("SELECT * FROM " + kind.table);
        }
        fault.join();
    }

    @Test
    void queriesScanWhileNoServerAnswersAndUseIndexesAgainAfterwards() {
        awaitHelp(extended, Kind.POSITIONS.table);
        String join = fill("SELECT * FROM $t JOIN $s ON id = k", Kind.POSITIONS);
        cluster.nodes.servers().forEach(server -> cluster.nodes.kill(server.name()));
        try {
            assertThat(both(join)).isNotEmpty();
            assertThat(explain(extended, join)).contains("no index: ");
            both(fill(SparkStatements.HELPED_CHANGES.getFirst(), Kind.POSITIONS));
        } finally {
            cluster.nodes.servers().parallelStream().forEach(server -> cluster.nodes.restart(server.name()));
        }
        awaitHelp(extended, Kind.POSITIONS.table);
        both(join);
    }

    @Test
    void theJoinReadsTheVeryRowsWhoseKeysWereLookedUp() {
        awaitHelp(extended, Kind.COPIED.table);
        String join =
                "SELECT k, depot FROM (SELECT ticket() + id + 20 k FROM range(5)) LEFT JOIN lake.db.copied ON depot = k";
        assertThat(explain(extended, join)).contains("index depot_slot");
        assertThat(extended.sql(join).rows())
                .isNotEmpty()
                .allSatisfy(row -> assertThat(row.get(1)).isEqualTo(row.get(0)));
    }

    @ParameterizedTest
    @CsvSource({"COPIED, conflicting files", "POSITIONS, conflicting files", "VECTORS, CONCURRENT_APPEND"})
    void aMergeStillFailsOnAConcurrentAppendOfAnotherKeyAndOnTwoMatches(Kind kind, String conflict) {
        String id = both("SELECT min(id) FROM (SELECT id FROM " + kind.table
                        + " WHERE id > 0 GROUP BY id HAVING count(*) = 1)")
                .getFirst()
                .getFirst();
        String merge = "MERGE INTO " + kind.table
                + " USING (SELECT explode(array(%s)) k) ON id = k WHEN MATCHED THEN UPDATE SET depot = %s";
        for (Spark spark : List.of(stock, extended)) {
            awaitHelp(extended, kind.table);
            assertThatThrownBy(() -> spark.sql(merge.formatted(id + ", " + id, "0")))
                    .hasMessageFindingMatch("MERGE_CARDINALITY|MULTIPLE_SOURCE_ROW");
            assertThatThrownBy(() -> spark.sql(
                            merge.formatted(id, "meanwhile('INSERT INTO " + kind.table + " (id) VALUES (-1)')")))
                    .hasMessageContaining(conflict);
        }
        both("SELECT * FROM " + kind.table);
    }

    @Test
    void aMergeThatReadsCachedRowsReplacesNoLaterRow() {
        String table = keyedTable("cached");
        String merge = "MERGE INTO " + table
                + " t USING (SELECT %dL id, 'announced' status) s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *";
        extended.sql("CACHE TABLE " + table);
        extended.sql("INSERT INTO manifests.default.cached VALUES (7, 'delivered')");
        for (int tries = 0; tries < 2; tries++) {
            assertThatThrownBy(() -> extended.sql(merge.formatted(7))).hasMessageContaining("(id=7)");
        }
        extended.sql(merge.formatted(8));
        extended.sql(merge.formatted(7));
        assertThat(sorted(cluster.scan("cached"))).containsExactly("[1, old]", "[7, delivered]", "[8, announced]");
    }

    @ParameterizedTest
    @CsvSource({"batch", "stream", "sink"})
    void aStreamThatReadsThroughAnotherSessionReplacesNoLaterRow(String place) {
        String table = keyedTable(place);
        Path input = folder.resolve("input-" + place);
        extended.sql("INSERT OVERWRITE DIRECTORY '" + input + "' USING parquet SELECT 7L id, 'announced' status");
        String rival = "INSERT INTO manifests.default." + place + " VALUES (7, 'delivered')";
        assertThatThrownBy(() -> extended.sql("NEW KEYS %s %s %s %s".formatted(place, input, table, rival)))
                .hasMessageContaining("(id=7)");
        assertThat(sorted(cluster.scan(place))).containsExactly("[1, old]", "[7, delivered]");
    }

    @Test
    void aColumnThatAStatementLeavesOutIsWipedOnlyByADeclaredUpsert() {
        String table = keyedTable("partial");
        Consumer<String> run = sql -> extended.sql(sql.replace("$t", table));
        String merge = "MERGE INTO $t USING (SELECT 1L k) ON id = -k WHEN NOT MATCHED ";
        for (String sql : List.of(
                "INSERT INTO $t (id) VALUES (1)",
                "OVERWRITE NOTHING $t SELECT 1L id",
                "FROM (SELECT 1L k) INSERT INTO $t (id) SELECT k INSERT INTO $t (id) SELECT k",
                "WITH s AS (SELECT 1 id) INSERT INTO $t BY NAME SELECT * FROM s",
                merge + "THEN INSERT (id) VALUES (k)",
                merge + "AND k > 5 THEN INSERT (id) VALUES (5) WHEN NOT MATCHED THEN INSERT (id) VALUES (k)")) {
            assertThatThrownBy(() -> run.accept(sql), sql).hasMessageContaining("warehouse=upserts");
        }
        run.accept("INSERT INTO $t (id) VALUES (2)");
        assertThat(sorted(cluster.scan("partial"))).containsExactly("[1, old]", "[2, null]");
        run.accept("INSERT INTO upserts.default.partial (id) VALUES (1)");
        assertThat(sorted(cluster.scan("partial"))).containsExactly("[1, null]", "[2, null]");
    }

    @ParameterizedTest
    @CsvSource({
        "inserting, '', copy-on-write",
        "copying, WHEN MATCHED THEN UPDATE SET status = NULL, copy-on-write",
        "deleting, WHEN MATCHED THEN DELETE, merge-on-read"
    })
    void aColumnThatOneClauseOfAMergeLeavesOutIsNotWiped(String name, String matched, String mode) {
        String table = keyedTable(name);
        extended.sql("ALTER TABLE " + table + " SET TBLPROPERTIES ('write.merge.mode' = '" + mode + "')");
        String merge = "MERGE INTO " + table + " USING (SELECT id k FROM range(1, 3)) ON id = k + 100 " + matched
                + " WHEN NOT MATCHED AND k = %d THEN INSERT (id) VALUES (k)"
                + " WHEN NOT MATCHED THEN INSERT (id, status) VALUES (k, 'new')";

        assertThatThrownBy(() -> extended.sql(merge.formatted(1))).hasMessageContaining("warehouse=upserts");
        assertThat(sorted(cluster.scan(name))).containsExactly("[1, old]");
    }

    private static String keyedTable(String name) {
        extended.sql("CREATE TABLE manifests.default." + name
                + " TBLPROPERTIES ('tidemark.key' = 'id') AS SELECT 1L id, 'old' status");
        return "tidemark.default." + name;
    }

    @Test
    void anUpdateKeepsRowIdsAlsoOfRowsThatWereRewrittenBefore() {
        String ids = "SELECT id, _row_id FROM lake.db.lineage";
        List<List<String>> before = extended.sql(ids).rows();
        for (int time = 0; time < 2; time++) {
            awaitHelp(extended, Kind.LINEAGE.table);
            String update = "UPDATE lake.db.lineage SET name = concat(name, '.') WHERE depot = 77";
            assertThat(explain(extended, update)).containsPattern("index depot_slot: \\d+ rows");
            both(update);
        }
        assertThat(sorted(extended.sql(ids).rows())).isEqualTo(sorted(before));
    }

    @Test
    void sparksChangesOfCaseLieWithinAnIndexesForEveryLetter() {
        extended.sql(
                "CREATE TABLE lake.db.letters USING iceberg AS SELECT * FROM (SELECT id, concat('a', decode(unhex(lpad(hex(id), 8, '0')), 'UTF-32')) x "
                        + "FROM range(131072) WHERE id NOT BETWEEN 55296 AND 57343) WHERE substr(upper(x), 2) <> substr(lower(x), 2)");
        Table table = cluster.client.follow("letters", "lake", "db.letters", null);
        for (String term : List.of("upper(x)", "lower(x)", "id")) {
            table.createIndex(IndexDefinition.of(term.replace("(x)", ""), term)).awaitReady();
        }
        awaitHelp(extended, "lake.db.letters");
        for (String function : List.of("upper", "lower")) {
            for (int part = 0; part < 7; part++) {
                String missed =
                        "SELECT s.x FROM (SELECT * FROM lake.db.letters WHERE pmod(id, 7) = %d) s ANTI JOIN lake.db.letters t ON %2$s(t.x) = %2$s(s.x) AND hex(t.x) = hex(s.x)"
                                .formatted(part, function);
                assertThat(explain(extended, missed)).contains("index " + function);
                assertThat(extended.sql(missed).rows()).isEmpty();
            }
        }
    }

    @Test
    void severalTasksWriteTheDeleteFilesOfScatteredRowsAndNoMoreFiles() {
        both("SET spark.sql.adaptive.enabled=true");
        both("CREATE TABLE lake.db.scattered USING iceberg TBLPROPERTIES (" + ON_READ
                + ") AS SELECT id, 0 v FROM range(0, 2000, 1, 20)");
        cluster.client
                .follow("scattered", "lake", "db.scattered", null)
                .createIndex(IndexDefinition.of("id", "id"))
                .awaitReady();
        awaitHelp(extended, "lake.db.scattered");
        String merge =
                "MERGE INTO lake.db.scattered t USING (SELECT id * 70 id, 1 v FROM range(40)) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *";
        assertThat(extended.sql("EXPLAIN " + merge).rows().toString()).contains("REPARTITION_BY_NUM");
        both(merge);
        both("SELECT * FROM lake.db.scattered");
        both("SELECT content, record_count FROM lake.db.scattered.files");
    }

    @Test
    void rowsThatTidemarksCatalogHasCopiedAreNotTakenForPruned() {
        both("CREATE TABLE lake.db.served USING iceberg AS SELECT bigint(hash(id)) id FROM range(300000)");
        cluster.client
                .follow("served", "lake", "db.served", null)
                .createIndex(IndexDefinition.of("id", "id"))
                .awaitReady();
        awaitHelp(extended, "tidemark.default.served");
        String query = "SELECT id FROM tidemark.default.served WHERE id = hash(7L)";
        assertThat(both(query)).hasSize(1);
        assertThat(explain(extended, query)).contains("copies of the rows");
    }

    @Test
    void aSeedDrawsTheSameRows() {
        both(
                "CREATE TABLE lake.db.drawn USING iceberg TBLPROPERTIES ('read.split.open-file-cost'='999999999') AS SELECT id FROM range(0, 4000, 1, 2)");
        cluster.client
                .follow("drawn", "lake", "db.drawn", null)
                .createIndex(IndexDefinition.of("id", "id"))
                .awaitReady();
        awaitHelp(extended, "lake.db.drawn");
        String few = "(SELECT id FROM lake.db.drawn WHERE id BETWEEN 1980 AND 2020)";
        for (String query : List.of(
                "SELECT id FROM " + few + " TABLESAMPLE (50 PERCENT) REPEATABLE (3)",
                "SELECT id, rand(4) FROM " + few,
                "SELECT id, randstr(5, 4) FROM " + few,
                "SELECT id, uuid(4) FROM " + few,
                "SELECT id, shuffle(sequence(1, 9), 4) FROM " + few,
                "SELECT id, monotonically_increasing_id() FROM " + few,
                "WITH c AS (SELECT id, rand() < 2 r FROM " + few
                        + ") SELECT id, rand(4), r FROM c UNION ALL SELECT 1, 1, max(r) FROM c")) {
            // The other Spark's table may list its files in another order.
            extended.sql("SET spark.tidemark.enabled=false");
            List<List<String>> scanned = extended.sql(query).rows();
            extended.sql("RESET spark.tidemark.enabled");
            assertThat(extended.sql(query).rows()).as(query).containsExactlyInAnyOrderElementsOf(scanned);
            assertThat(explain(extended, query)).contains("drawn: no index: the result depends");
        }
        assertThat(explain(extended, "SELECT rand(), randstr(5) FROM " + few)).contains("index id");
    }

    @Test
    void settingsThatChangeHowSparkReadsDeltasFilesAreHonoured() throws IOException {
        Path place = Files.createDirectories(folder.resolve("lake/converted"));
        for (String name : List.of("code", "Code")) {
            MessageType type = MessageTypeParser.parseMessageType(
                    "message m { optional int64 id; optional int64 " + name + "; optional int32 day (DATE); }");
            try (var writer = ExampleParquetWriter.builder(
                            new LocalOutputFile(place.resolve(name.hashCode() + ".parquet")))
                    .withType(type)
                    .build()) {
                writer.write(
                        new SimpleGroup(type).append("id", 5L).append(name, 1L).append("day", -700_000));
            }
        }
        extended.sql("CONVERT TO DELTA parquet.`" + place + "` NO STATISTICS");
        cluster.client
                .followDelta("converted", place.toUri().toString(), null)
                .createIndex(IndexDefinition.of("id", "id"))
                .awaitReady();
        awaitHelp(extended, "delta.`" + place + "`");
        String query = "SELECT * EXCEPT (day), string(day) FROM delta.`" + place + "` WHERE id = 5";
        List<String> usual = sorted(both(query));
        for (String setting : List.of("parquet.datetimeRebaseModeInRead=LEGACY", "caseSensitive=true")) {
            both("SET spark.sql." + setting);
            try {
                assertThat(sorted(both(query))).as(setting).isNotEqualTo(usual);
            } finally {
                both("RESET spark.sql." + setting.replaceAll("=.*", ""));
            }
        }
    }

    @Test
    void aDeltaFieldWithUnknownMetadataIsReadBySpark() {
        String table = delta("defaulted");
        extended.sql("CREATE TABLE " + table + " USING delta TBLPROPERTIES ('delta.enableDeletionVectors'='true') "
                + "AS SELECT id, 'LHR' depot, parse_json('1') extra FROM range(0, 100, 1, 2)");
        extended.sql("CREATE TABLE staging (id long, service string DEFAULT 'standard') USING parquet");
        extended.sql("INSERT INTO staging VALUES (500, 'express')");
        extended.sql("MERGE WITH SCHEMA EVOLUTION INTO " + table
                + " t USING staging s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *");
        followDelta("defaulted", "service", "id");

        assertThat(asScanned("SELECT id FROM " + table + " WHERE service = 'standard'"))
                .hasSize(100);
        assertThat(explain(extended, "SELECT depot FROM " + table + " WHERE id = 7"))
                .contains("index id: 1 row");
        extended.sql("UPDATE " + table + " SET depot = 'EDI' WHERE id = 7");
        assertThat(asScanned("SELECT depot, service FROM " + table + " WHERE id = 7"))
                .containsExactly(List.of("EDI", "standard"));
    }

    @ParameterizedTest
    @CsvSource({"delta", "iceberg"})
    void whatAStatementStoresIsReadBySparkAndTheIndexSaysWhere(String format) {
        String name = "stored_" + format;
        boolean isDelta = format.equals("delta");
        String table = isDelta ? delta(name) : "lake.db." + name;
        extended.sql("CREATE TABLE " + table + " USING " + format + " TBLPROPERTIES ("
                + (isDelta ? "'delta.enableDeletionVectors'='true'" : ON_READ)
                + ") AS SELECT id * 2 % 101 id, 0 depot, 'kept' note FROM range(0, 100, 1, 2)");
        if (isDelta) {
            followDelta(name, "id");
        } else {
            followIceberg(name, "id");
        }
        String query = "SELECT * FROM " + table + " WHERE id = 8";
        assertThat(explain(extended, query)).contains("index id: 1 row");
        extended.sql("CREATE TABLE copy_of_" + name + " (id long, depot int, note string) USING parquet");
        assertThat(explain(extended, "INSERT INTO copy_of_" + name + " " + query))
                .contains("index id: 1 of 2 files");
        String update = "UPDATE " + table + " SET depot = 1 WHERE id = 8";
        if (!isDelta) {
            assertThat(explain(extended, update)).contains("index id: 1 row, read by Spark from 1 of 2 files");
        }
        extended.sql(update);
        assertThat(asScanned(query)).containsExactly(List.of("8", "1", "kept"));
    }

    @Test
    void aSettingOfTheReaderThatIsNotKnownToBeHarmlessMeansAScan() {
        awaitHelp(extended, Kind.DELTA.table);
        String query = "SELECT * FROM " + Kind.DELTA.table + " WHERE id = 5";
        Map.of(
                        "spark.sql.parquet.ofALaterRelease=true", "no index: Spark may read other values",
                        "spark.sql.legacy.parquet.nanosAsLong=true", "no index: Spark may read other values",
                        "spark.sql.legacy.parquet.nanosAsLong=false", "index id",
                        "spark.sql.parquet.compression.codec=zstd", "index id")
                .forEach((setting, line) -> under(
                        setting,
                        () -> assertThat(explain(extended, query)).as(setting).contains(line)));
    }

    @Test
    void aMergeFindsItsMatchInAPartitionOfEmptyText() throws IOException {
        String table = delta("emptied");
        extended.sql("CREATE TABLE " + delta("unemptied")
                + " USING delta PARTITIONED BY (depot) AS SELECT 5L id, 'sent' status, 'none' depot");
        // Spark itself writes null for empty text.
        Path log = Files.move(folder.resolve("lake/unemptied"), folder.resolve("lake/emptied"))
                .resolve("_delta_log");
        Path commit = log.resolve("0".repeat(20) + ".json");
        Files.writeString(commit, Files.readString(commit).replace("\"depot\":\"none\"", "\"depot\":\"\""));
        try (var checksums = Files.newDirectoryStream(log, "*.crc")) {
            for (Path checksum : checksums) {
                Files.delete(checksum);
            }
        }
        followDelta("emptied", "id,depot");
        extended.sql("MERGE INTO " + table + " t USING (SELECT 5L id, 'lost' status, '' depot) s "
                + "ON t.id = s.id AND t.depot = s.depot WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *");
        assertThat(asScanned("SELECT status FROM " + table)).containsExactly(List.of("lost"));
    }

    @Test
    void aFileThatIsALinkKeepsItsRows() throws IOException {
        extended.sql("CREATE TABLE " + delta("linked") + " USING delta AS SELECT id FROM range(0, 20, 1, 2)");
        try (var files = Files.newDirectoryStream(folder.resolve("lake/linked"), "part-00001*")) {
            Path file = files.iterator().next();
            Files.createSymbolicLink(file, Files.move(file, file.resolveSibling("content")));
        }
        followDelta("linked", "id");
        assertThat(asScanned("SELECT id FROM " + delta("linked") + " WHERE id = 15"))
                .hasSize(1);
    }

    /** The shell plans a query before it runs it, as {@code cache()} and {@code explain()} do. */
    @Test
    void aSmallSideIsReadUnderTheSessionsSettings() throws IOException {
        extended.sql(
                "CREATE TABLE lake.db.dated USING iceberg AS SELECT id, date'2024-01-01' + int(id) day FROM range(999)");
        followIceberg("dated", "day", "id");
        both("SET spark.sql.adaptive.enabled=false");
        Path days = Files.writeString(folder.resolve("days.csv"), "2024-01-03 10:00\n2024-1-5\n2024-01-07\n");
        under("spark.sql.legacy.timeParserPolicy=LEGACY", () -> {
            extended.sql("CREATE TEMP VIEW days (day date) USING csv OPTIONS (path '" + days
                    + "', dateFormat 'yyyy-MM-dd')");
            String join = "SELECT id FROM lake.db.dated JOIN days USING (day)";
            assertThat(asScanned(join)).hasSize(3);
            assertThat(explain(extended, join)).contains("index day");
        });
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void partitionsThatSparkPrunesAsItRunsAreNeitherLostNorRead(boolean adaptive) {
        both("SET spark.sql.adaptive.enabled=" + adaptive);
        UnaryOperator<String> own = sql -> sql.replace("$", "_" + adaptive);
        Stream.of(
                        "CREATE TABLE lake.db.readings$ USING iceberg PARTITIONED BY (kind) AS SELECT id DIV 2 id, id % 2 kind, "
                                + "IF(id % 2 = 0, string(id), 'red') value, uuid() scanner FROM range(40000)",
                        "CREATE TABLE lake.db.sensors$ USING iceberg AS SELECT id, id % 2 kind FROM range(2000)",
                        "CREATE TABLE kinds$ USING parquet AS SELECT id kind, IF(id = 0, 'number', 'text') form FROM range(0, 2, 1, 1)")
                .map(own)
                .forEach(extended::sql);
        followIceberg(own.apply("readings$"), "id");
        followIceberg(own.apply("sensors$"), "id");

        String picked = own.apply(
                "SELECT value FROM lake.db.readings$ JOIN kinds$ USING (kind) WHERE form = 'number' AND id = 7");
        String changing = own.apply("SELECT count(scanner) FROM lake.db.sensors$ s "
                + "JOIN (SELECT max(ticket() + kind) k FROM kinds$ WHERE form = 'number') ON s.id = k "
                + "JOIN lake.db.readings$ r ON r.kind = s.kind");
        assertSoftly(softly -> {
            softly.assertThatCode(() -> asScanned(picked + " AND int(value) > 0"))
                    .doesNotThrowAnyException();
            softly.assertThat(explain(extended, picked + " AND try_cast(value AS int) > 0"))
                    .contains("index id");
            under("spark.sql.optimizer.dynamicPartitionPruning.reuseBroadcastOnly=false", () -> {
                softly.assertThat(extended.sql(changing).rows()).containsExactly(List.of("20000"));
                softly.assertThat(explain(extended, changing)).contains("index id");
            });
        });
    }

    @Test
    void aFunctionThatIsNotKnownToIgnorePartitionsMeansAScan() {
        awaitHelp(extended, Kind.COPIED.table);
        for (String call : List.of(
                "reflect('org.apache.spark.TaskContext', 'getPartitionId')",
                "monotonically_increasing_id() _row_id_")) {
            assertThat(explain(extended, "SELECT " + call + " FROM lake.db.copied WHERE id = 5"))
                    .contains("no index: the result depends");
        }
        // As a Python function does, a sort reads ahead.
        assertThat(explain(
                        extended,
                        "SELECT input_file_name() FROM (SELECT * FROM lake.db.copied WHERE depot = 5 SORT BY id)"))
                .contains("no index: the result depends");
    }

    @Test
    void timeTravelAndBranchesReadTheirOwnSnapshots() {
        awaitHelp(extended, Kind.COPIED.table);
        both("ALTER TABLE lake.db.copied CREATE TAG earlier");
        both("ALTER TABLE lake.db.copied CREATE BRANCH audit");
        String version = stock.sql("DESCRIBE HISTORY " + Kind.DELTA.table + " LIMIT 1")
                .rows()
                .getFirst()
                .getFirst();
        both("UPDATE lake.db.copied.branch_audit SET name = 'audited' WHERE depot = 99");
        Map.of(Kind.COPIED, "'earlier'", Kind.DELTA, version).forEach((kind, earlier) -> {
            both("DELETE FROM " + kind.table + " WHERE depot = 99");
            awaitHelp(extended, kind.table);
            String query = "SELECT * FROM " + kind.table + " VERSION AS OF " + earlier + " WHERE depot = 99";
            assertThat(explain(extended, query)).contains("index depot_slot");
            assertThat(both(query)).isNotEmpty();
        });
        assertThat(both("SELECT DISTINCT name FROM lake.db.copied.branch_audit WHERE depot = 99"))
                .containsExactly(List.of("audited"));
    }

    @Test
    void fieldsAreKnownByIdAndAColumnThatCannotBeSentStillSkipsFiles() {
        both(
                "CREATE TABLE lake.db.changed USING iceberg TBLPROPERTIES ('format-version'='3') AS SELECT hash(id) a, int(id) b, "
                        + "named_struct('x', int(id), 'y', -id, 'z', id) s, parse_json(string(id)) v FROM range(0, 4000, 1, 4)");
        cluster.client
                .follow("changed", "lake", "db.changed", null)
                .createIndex(IndexDefinition.of("a", "a"))
                .awaitReady();
        both("ALTER TABLE lake.db.changed CREATE TAG earlier");
        Stream.of(
                        "RENAME COLUMN a TO id",
                        "RENAME COLUMN b TO a",
                        "DROP COLUMN s.z",
                        "RENAME COLUMN s.y TO z",
                        "ALTER COLUMN s.x TYPE bigint")
                .forEach(change -> both("ALTER TABLE lake.db.changed " + change));
        both("INSERT INTO lake.db.changed (id) VALUES (1)");
        awaitHelp(extended, "lake.db.changed");
        for (String field : List.of("s.x", "s.y", "s.z", "b")) {
            assertThat(both("SELECT " + field + " FROM lake.db.changed VERSION AS OF 'earlier' WHERE a = hash(7L)"))
                    .hasSize(1);
        }
        assertThat(both("SELECT id, a, s FROM lake.db.changed WHERE id = hash(7L) AND a = 7"))
                .hasSize(1);
        String side = "(SELECT to_json(v) FROM lake.db.changed JOIN (SELECT hash(id) k FROM range(%d, %d)) ON id = k)";
        String union = side.formatted(5, 7) + " UNION ALL " + side.formatted(3005, 3007);
        assertThat(explain(extended, union)).contains("index a: 1 of 5 files");
        assertThat(both(union)).hasSize(4);
        awaitHelp(extended, Kind.VECTORS.table);
        String withSize =
                "SELECT id, _metadata.file_size > 0 FROM " + Kind.VECTORS.table + " WHERE array_contains(tags, 't45')";
        assertThat(explain(extended, withSize)).containsPattern("index tags: \\d+ of \\d+ files");
        both(withSize);
    }

    @ParameterizedTest
    @CsvSource({"/io/delta/, lake.db.copied", "/org/apache/iceberg/, delta.`${env:LAKE}/the delta`"})
    void itLoadsWithOnlyOneOfTheFormats(String missing, String table, @TempDir Path own) throws IOException {

        try (Spark alone = extended(own, jar -> !jar.contains(missing))) {
            alone.sql("SET spark.sql.defaultCatalog=spark_catalog");
            awaitHelp(alone, table);
            assertThat(alone.sql("SELECT DISTINCT depot FROM " + table + " WHERE depot = 55")
                            .rows())
                    .containsExactly(List.of("55"));
        }
    }

    private static String delta(String name) {
        return "delta.`" + folder.resolve("lake").resolve(name) + "`";
    }

    private static void followDelta(String name, String... indexes) {
        index(
                cluster.client.followDelta(
                        name, folder.resolve("lake").resolve(name).toUri().toString(), null),
                indexes);
        awaitHelp(extended, delta(name));
    }

    private static void followIceberg(String name, String... indexes) {
        index(cluster.client.follow(name, "lake", "db." + name, null), indexes);
        awaitHelp(extended, "lake.db." + name);
    }

    private static void index(Table table, String... indexes) {
        for (String terms : indexes) {
            table.createIndex(IndexDefinition.of(terms.replace(',', '_'), terms.split(",")))
                    .awaitReady();
        }
    }

    private static void under(String setting, Runnable check) {
        extended.sql("SET " + setting);
        try {
            check.run();
        } finally {
            extended.sql("RESET " + setting.replaceAll("=.*", ""));
        }
    }

    /** For a table that only the Spark with the extension has. */
    private static List<List<String>> asScanned(String query) {
        List<List<String>> rows = extended.sql(query).rows();
        under(
                "spark.tidemark.enabled=false",
                () -> assertThat(sorted(rows))
                        .as(query)
                        .isEqualTo(sorted(extended.sql(query).rows())));
        return rows;
    }

    private static Spark extended(Path own, Predicate<String> jars) throws IOException {
        return spark(own, folder.resolve("lake"), Spark.jarsWithExtension(HOME, jars));
    }

    /** Statements on tables so small end before the optimizing compiler would pay off. */
    private static Spark spark(Path own, Path lake, String jars) throws IOException {
        return new Spark(
                Launchers.SPARK,
                String.join(",", cluster.nodes.serverUrls()),
                2,
                Files.createDirectories(own),
                Map.of(
                        "LAKE",
                        lake.toString(),
                        "ENGINE_CLASSPATH",
                        jars,
                        "JDK_JAVA_OPTIONS",
                        "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=240m -XX:+UseSerialGC"));
    }

    private static List<Map.Entry<String, String>> having(String pattern, List<Map.Entry<String, String>> queries) {
        return queries.stream()
                .filter(query -> query.getValue().matches(".*(" + pattern + ").*"))
                .toList();
    }

    private static void awaitHelp(Spark spark, String table) {
        await().pollInSameThread()
                .pollDelay(Duration.ZERO)
                .atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(explain(spark, "SELECT id FROM " + table + " WHERE id = 5"))
                        .contains(": index "));
    }

    private static String explain(Spark spark, String sql) {
        String plan = spark.sql("EXPLAIN " + sql).rows().getFirst().getFirst();
        return plan.substring(Math.max(0, plan.indexOf("(Tidemark)")));
    }

    private static long rowsRead(Spark spark) {
        return Long.parseLong(spark.sql("ROWS READ").rows().getFirst().getFirst());
    }

    private static List<List<String>> both(String sql) {
        CompletableFuture<QueryShell.Result> expected =
                CompletableFuture.supplyAsync(() -> stock.sql(sql), Thread::startVirtualThread);
        List<List<String>> rows;
        try {
            rows = extended.sql(sql).rows();
        } finally {
            expected.join();
        }
        assertThat(sorted(rows))
                .as("seed %d: %s", SEED, sql)
                .isEqualTo(sorted(expected.join().rows()));
        return rows;
    }

    private static List<String> sorted(List<List<String>> rows) {
        return rows.stream().map(Object::toString).sorted().toList();
    }

    private String fill(String statement, Kind kind) {
        return SparkStatements.fill(statement, kind.table, random);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
