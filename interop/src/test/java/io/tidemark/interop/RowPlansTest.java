package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.IndexDefinition;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.interop.source.Scrape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plans of rows and file statistics, with settings under which a few thousand rows are a large table. */
@Tag("slow")
class RowPlansTest {
    private static final LocalDate FIRST_DAY = LocalDate.of(2027, 1, 1);
    private static final int DAYS = 10;
    private static final int ROWS_PER_DAY = 400;
    private static final int POSTCODES = 100;

    @TempDir
    static Path folder;

    static TestCluster cluster;
    static RESTCatalog catalog;

    /** A filter, and its meaning on a row of (id, postcode, status, day). */
    private record Filter(Expression expression, Predicate<Object[]> matches) {}

    @BeforeAll
    static void start() throws IOException {
        Path lake = Files.write(
                folder.resolve("lake.properties"),
                List.of("type=hadoop", "warehouse=" + folder.resolve("lake").toUri()));
        cluster = new TestCluster(
                folder,
                "the cluster",
                options -> options.catalog("lake", lake)
                        .nodeArguments(List.of(
                                "--set=plan_rows_per_match=4", "--set=spread_pages=2", "--set=bounds_files=4")));
        catalog = StockClients.connect(cluster.url(0), Map.of());
    }

    @AfterAll
    static void stop() throws IOException {
        catalog.close();
        cluster.close();
    }

    @Test
    void everySnapshotGivesTheModelsRowsThroughUpsertsDeletesAndCompaction() throws IOException {
        Map<Integer, Object[]> model = new TreeMap<>();
        var own = filled("history", model);
        Random random = new Random(3);
        Map<Long, List<Object[]>> history = new TreeMap<>();
        for (int step = 0; step < 4; step++) {
            List<Object[]> updates = random.ints(200, 0, DAYS * ROWS_PER_DAY)
                    .mapToObj(
                            id -> new Object[] {id, "P" + random.nextInt(POSTCODES), "moved", FIRST_DAY.plusDays(DAYS)})
                    .toList();
            updates.forEach(row -> model.put((Integer) row[0], row));
            history.put(own.writer().write("update-" + step, updates).instantOrThrow(), List.copyOf(model.values()));
            List<Object[]> keys = random.ints(100, 0, DAYS * ROWS_PER_DAY)
                    .mapToObj(id -> new Object[] {id})
                    .toList();
            keys.forEach(key -> model.remove(key[0]));
            history.put(own.writer().delete("delete-" + step, keys).instantOrThrow(), List.copyOf(model.values()));
            if (step == 1) {
                history.put(own.compact(true), List.copyOf(model.values()));
            }
        }

        for (Map.Entry<Long, List<Object[]>> past : history.entrySet()) {
            Table table = load("history@" + past.getKey());
            for (Filter filter : filters(random)) {
                assertThat(read(table, filter.expression))
                        .as("%s at %d", filter.expression, past.getKey())
                        .containsExactlyInAnyOrderElementsOf(past.getValue().stream()
                                .filter(filter.matches)
                                .map(row -> row[0] + " " + row[2])
                                .toList());
            }
            assertThat(plan(table.newScan().filter(Expressions.equal("postcode", "P7"))))
                    .singleElement()
                    .satisfies(task -> {
                        assertThat(task.file().location()).contains("/plans/rows-");
                        assertThat(task.file().recordCount())
                                .isEqualTo(past.getValue().stream()
                                        .filter(row -> row[1].equals("P7"))
                                        .count());
                    });
        }
    }

    @Test
    void aCommonValueAndAClientThatAsksForThemGetWholeFiles() throws IOException {
        filled("whole", new HashMap<>());
        assertThat(plan(load("whole").newScan().filter(Expressions.startsWith("postcode", "P"))))
                .hasSize(DAYS);
        try (RESTCatalog files = StockClients.connect(cluster.url(1), Map.of("warehouse", "files"))) {
            Table table = files.loadTable(TableIdentifier.of("default", "whole"));
            assertThat(plan(table.newScan().filter(Expressions.equal("postcode", "P7"))))
                    .hasSize(DAYS);
        }
    }

    @Test
    void filesWithFewDeadRowsShareADeleteFile() throws IOException {
        var own = filled("shared", new HashMap<>());
        List<Object[]> keys = IntStream.range(0, DAYS - 1)
                .mapToObj(day -> new Object[] {day * ROWS_PER_DAY + day})
                .toList();
        own.writer().delete("delete", keys).instantOrThrow();
        assertThat(plan(load("shared").newScan()).stream()
                        .flatMap(task -> task.deletes().stream())
                        .map(DeleteFile::location)
                        .toList())
                .hasSize(DAYS - 1)
                .satisfies(paths -> assertThat(Set.copyOf(paths)).hasSize(1));
        assertThat(read(load("shared"), Expressions.alwaysTrue()))
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, DAYS * ROWS_PER_DAY)
                        .filter(id -> keys.stream().noneMatch(key -> key[0].equals(id)))
                        .mapToObj(id -> id + " s" + id % 3)
                        .toList());
    }

    @Test
    void workersFetchTheRowsOfALargeLookup() throws IOException {
        filled("spread", new HashMap<>());
        double before = workerRequests();
        assertThat(read(load("spread"), Expressions.in("postcode", "P1", "P2", "P3", "P4", "P5")))
                .hasSize(5 * DAYS * ROWS_PER_DAY / POSTCODES);
        assertThat(workerRequests() - before).isGreaterThanOrEqualTo(DAYS - 2);
    }

    @Test
    void aRangeOfDaysPrunesWithNoIndexAlsoIfTheStoredStatisticsAreDamaged() throws IOException {
        var own = filled("days", new HashMap<>());
        Expression threeDays = Expressions.and(
                Expressions.greaterThanOrEqual("day", "2027-01-04"), Expressions.lessThan("day", "2027-01-07"));
        assertThat(plan(load("days").newScan().filter(threeDays))).hasSize(3);

        List<Path> stored = planObjects(own.info().id());
        assertThat(stored).hasSize(2);
        for (Path bounds : stored) {
            Files.writeString(bounds, "damaged");
        }
        try (RESTCatalog other = StockClients.connect(cluster.url(1), Map.of())) {
            assertThat(plan(other.loadTable(TableIdentifier.of("default", "days"))
                            .newScan()
                            .filter(threeDays)))
                    .hasSize(3);
        }
    }

    @Test
    void aBoundThatAFilesStatisticsProveLeavesOnlyTheTestForNull() throws IOException {
        var own = filled("proved", new HashMap<>());
        int first = DAYS * ROWS_PER_DAY;
        own.writer()
                .write(
                        "null",
                        List.of(new Object[] {first, "N", "s", null}, new Object[] {first + 1, "N", "s", FIRST_DAY}))
                .instantOrThrow();
        Table table = load("proved");
        assertThat(plan(table.newScan().filter(Expressions.lessThan("day", "2027-01-02"))))
                .hasSize(2)
                .allMatch(task -> task.residual().op() == Expression.Operation.NOT_NULL);
        assertThat(read(table, Expressions.greaterThanOrEqual("day", "2027-01-01")))
                .hasSize(first + 1)
                .doesNotContain(first + " s");

        // With no index, since that would answer with a copy of the rows.
        own.index("id").drop();
        for (int from : List.of(ROWS_PER_DAY - 1, ROWS_PER_DAY, ROWS_PER_DAY + 1)) {
            int to = from + 2 * ROWS_PER_DAY;
            assertThat(read(
                            table,
                            Expressions.and(
                                    Expressions.greaterThanOrEqual("id", from), Expressions.lessThan("id", to))))
                    .containsExactlyInAnyOrderElementsOf(IntStream.range(from, to)
                            .mapToObj(id -> id + " s" + id % 3)
                            .toList());
            assertThat(read(
                            table,
                            Expressions.and(
                                    Expressions.greaterThan("id", from - 1),
                                    Expressions.lessThanOrEqual("id", to - 1))))
                    .hasSize(to - from);
        }
    }

    @Test
    void erasureReachesCopiedRowsAndStatistics() throws IOException {
        var own = filled("erased", new HashMap<>());
        assertThat(read(load("erased"), Expressions.equal("postcode", "P0"))).contains("0 s0");
        plan(load("erased").newScan().filter(Expressions.equal("day", "2027-01-01")));
        List<Path> copies = planObjects(own.info().id());
        assertThat(copies).hasSize(3);

        own.clean(Duration.ZERO);
        assertThat(copies).allMatch(Files::exists);
        own.writer()
                .delete("erase", List.of(new Object[] {0}, new Object[] {5 * ROWS_PER_DAY}))
                .instantOrThrow();
        own.compact(true);
        own.clean(Duration.ZERO, true);
        assertThat(copies).noneMatch(Files::exists);
    }

    @Test
    void sparkAndPyIcebergGetTheSameAnswersAsFromTheRealFiles() throws Exception {
        Launchers.assumeInstalled(Launchers.SPARK, "--install");
        Launchers.assumeInstalled(Launchers.PYTHON, "--version");
        try (Spark spark = new Spark(Launchers.SPARK, cluster.url(0), 2, folder)) {
            spark.sql("SET `spark.sql.catalog.tidemark.cache-enabled`=false");
            var own = filled("parcels", new HashMap<>());
            long before = own.info().instant();
            own.writer().delete("delete", List.<Object[]>of(new Object[] {107})).instantOrThrow();
            compare(spark, "tidemark.default.parcels", "manifests.default.parcels", 1);
            compare(
                    spark,
                    "tidemark.default.`parcels@" + before + "`",
                    "manifests.default.`parcels@" + before + "`",
                    1);
            assertThatThrownBy(() -> spark.sql("DELETE FROM default.parcels WHERE postcode = 'P7'"));
            assertThat(cluster.scan("parcels")).hasSize(DAYS * ROWS_PER_DAY - 1);

            spark.sql(
                    "CREATE TABLE lake.db.parcels (id INT NOT NULL, postcode STRING, status STRING, day DATE, box STRUCT<kg: INT, tags: ARRAY<STRING>>) PARTITIONED BY (day) TBLPROPERTIES ('write.delete.mode'='merge-on-read')");
            spark.sql(
                    "INSERT INTO lake.db.parcels SELECT id, postcode, status, day, struct(id, array(status)) FROM default.parcels");
            cluster.client.follow("followed", "lake", "db.parcels", null);
            cluster.client
                    .table("followed")
                    .createIndex(IndexDefinition.of("postcode", "postcode"))
                    .awaitReady();
            String first = spark.sql("SELECT snapshot_id FROM lake.db.parcels.snapshots")
                    .rows()
                    .getFirst()
                    .getFirst();
            spark.sql("DELETE FROM lake.db.parcels WHERE id % 3 = 0");
            compare(spark, "tidemark.default.followed", "lake.db.parcels", DAYS);
            compare(
                    spark,
                    "(SELECT *, _file, _pos FROM tidemark.default.followed VERSION AS OF " + first + ")",
                    "(SELECT *, _file, _pos FROM lake.db.parcels VERSION AS OF " + first + ")",
                    DAYS);
            assertSame(
                    spark,
                    "SELECT box.tags FROM %s WHERE postcode = 'P7' AND box.kg > 900",
                    "default.followed",
                    "lake.db.parcels");
            assertThat(Launchers.python(cluster, Map.of(), "-m", "unittest", "check_row_plans"))
                    .contains("Ran 1 test");

            spark.sql("ALTER TABLE lake.db.parcels RENAME COLUMN status TO old_status");
            spark.sql("ALTER TABLE lake.db.parcels ADD COLUMN status STRING");
            assertSame(
                    spark,
                    "SELECT status, old_status FROM %s WHERE postcode = 'P7'",
                    "default.followed",
                    "lake.db.parcels");
        }
    }

    private static void compare(Spark spark, String planned, String plain, int files) {
        for (String query : List.of(
                "SELECT id, status, day FROM %s WHERE postcode = 'P7'",
                "SELECT day, count(*) FROM %s WHERE postcode = 'P7' OR postcode LIKE 'P7%%' GROUP BY day")) {
            assertSame(spark, query, planned, plain);
        }
        for (String query : List.of(
                "SELECT status, count(*) FROM %s WHERE postcode = 'P7' AND day >= '2027-01-04' GROUP BY status",
                "SELECT count(*) FROM %s WHERE postcode = 'P7' AND day = '2027-01-04'",
                "SELECT id, _file, _pos FROM %s WHERE postcode = 'P7'",
                "SELECT id FROM %s WHERE postcode = 'P7' AND _pos > 200",
                "SELECT a.id FROM %1$s a JOIN %1$s b ON a.day = b.day WHERE a.postcode = 'P7' AND b.id = 1234")) {
            assertSame(spark, query, planned, plain);
        }
        String copies = "SELECT input_file_name(), %s FROM " + planned + " WHERE postcode = 'P7' GROUP BY 1";
        assertThat(spark.sql(copies.formatted("max(day)")).rows())
                .hasSize(files)
                .allMatch(row -> row.getFirst().contains("/plans/rows-"));
        assertThat(spark.sql(copies.formatted("max(id)")).rows())
                .as("no partition matters")
                .singleElement()
                .matches(row -> row.getFirst().contains("/plans/rows-"));
    }

    private static void assertSame(Spark spark, String query, String planned, String plain) {
        assertThat(spark.sql(query.formatted(planned)).rows())
                .as(query)
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(
                        spark.sql(query.formatted(plain)).rows());
    }

    private static List<Filter> filters(Random random) {
        String postcode = "P" + random.nextInt(10);
        LocalDate day = FIRST_DAY.plusDays(random.nextInt(DAYS + 1));
        int id = random.nextInt(DAYS * ROWS_PER_DAY);
        Filter equal = new Filter(Expressions.equal("postcode", postcode), row -> row[1].equals(postcode));
        Filter prefix =
                new Filter(Expressions.startsWith("postcode", postcode), row -> ((String) row[1]).startsWith(postcode));
        Filter since = new Filter(
                Expressions.greaterThanOrEqual("day", day.toString()), row -> !((LocalDate) row[3]).isBefore(day));
        Filter key = new Filter(Expressions.equal("id", id), row -> row[0].equals(id));
        Filter other = new Filter(Expressions.notEqual("status", "s1"), row -> !row[2].equals("s1"));
        return List.of(
                equal,
                since,
                key,
                or(equal, prefix),
                and(prefix, since),
                and(equal, other),
                or(and(prefix, since), key),
                or(equal, since));
    }

    private static Filter and(Filter left, Filter right) {
        return new Filter(Expressions.and(left.expression, right.expression), left.matches.and(right.matches));
    }

    private static Filter or(Filter left, Filter right) {
        return new Filter(Expressions.or(left.expression, right.expression), left.matches.or(right.matches));
    }

    /** A file for each day, with every postcode in each. */
    private static io.tidemark.client.Table filled(String name, Map<Integer, Object[]> model) {
        var own = cluster.client.createTable(
                name,
                List.of(
                        new ColumnDefinition("id", "int", true),
                        new ColumnDefinition("postcode", "string", false),
                        new ColumnDefinition("status", "string", false),
                        new ColumnDefinition("day", "date", false)),
                List.of("id"),
                null);
        for (int day = 0; day < DAYS; day++) {
            List<Object[]> rows = IntStream.range(day * ROWS_PER_DAY, (day + 1) * ROWS_PER_DAY)
                    .mapToObj(id ->
                            new Object[] {id, "P" + id % POSTCODES, "s" + id % 3, FIRST_DAY.plusDays(id / ROWS_PER_DAY)
                            })
                    .toList();
            rows.forEach(row -> model.put((Integer) row[0], row));
            own.writer().write("day-" + day, rows).instantOrThrow();
        }
        own.createIndex(IndexDefinition.of("postcode", "postcode")).awaitReady();
        own.createIndex(IndexDefinition.of("id", "id")).awaitReady();
        return own;
    }

    private static Table load(String table) {
        return catalog.loadTable(TableIdentifier.of("default", table));
    }

    private static List<String> read(Table table, Expression filter) throws IOException {
        List<String> rows = new ArrayList<>();
        try (CloseableIterable<Record> records =
                IcebergGenerics.read(table).where(filter).select("id", "status").build()) {
            records.forEach(row -> rows.add(row.getField("id") + " " + row.getField("status")));
        }
        return rows;
    }

    private static List<FileScanTask> plan(TableScan scan) throws IOException {
        List<FileScanTask> tasks = new ArrayList<>();
        try (CloseableIterable<FileScanTask> planned = scan.planFiles()) {
            planned.forEach(tasks::add);
        }
        return tasks;
    }

    private static List<Path> planObjects(String tableId) throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve("the cluster/store/tables/" + tableId + "/plans"))) {
            return files.filter(Files::isRegularFile).toList();
        }
    }

    private static double workerRequests() {
        return cluster.nodes.nodes().stream()
                .filter(node -> !cluster.nodes.serverUrls().contains(node.url()))
                .mapToDouble(node -> Scrape.sum(node.url(), "tidemark_store_requests_total"))
                .sum();
    }
}
