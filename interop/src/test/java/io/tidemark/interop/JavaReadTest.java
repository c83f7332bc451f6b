package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Read;
import io.tidemark.format.part.PartToken;
import io.tidemark.format.schema.ColumnDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.iceberg.BaseTable;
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
import org.apache.iceberg.transforms.Transforms;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Iceberg's Java client reads. */
@Tag("slow")
class JavaReadTest {
    private static final List<String> TEXTS =
            List.of("", "\0", "a", "a\0", "a\1", "ab", "abc", "b", "\uffff", "\ud83d\udce6");
    private static final Comparator<String> BY_CODE_POINT =
            Comparator.comparing(text -> text.codePoints().toArray(), Arrays::compare);

    @TempDir
    static Path folder;

    static TestCluster cluster;
    static RESTCatalog planned;
    static RESTCatalog manifests;

    /** A filter, and its meaning in SQL on a row of (id, text, number). */
    private record Filter(Expression expression, Predicate<Object[]> matches) {
        Filter and(Filter other) {
            return new Filter(Expressions.and(expression, other.expression), matches.and(other.matches));
        }

        Filter or(Filter other) {
            return new Filter(Expressions.or(expression, other.expression), matches.or(other.matches));
        }
    }

    @BeforeAll
    static void start() {
        cluster = new TestCluster(folder);
        planned = StockClients.connect(cluster.url(0), Map.of("warehouse", "upserts"));
        manifests = StockClients.connect(cluster.url(1), Map.of("warehouse", "manifests"));
    }

    @AfterAll
    static void stop() throws IOException {
        planned.close();
        manifests.close();
        cluster.close();
    }

    @Test
    void aHandleStaysAtItsSnapshotAndNeverReadsTheNextTableOfItsName() throws IOException {
        var own = create("handles");
        own.writer().write("a", List.<Object[]>of(new Object[] {1, "a", 1L})).instantOrThrow();
        Table old = planned.loadTable(name("handles"));
        own.writer().write("b", List.<Object[]>of(new Object[] {2, "b", 2L})).instantOrThrow();
        assertThat(numbers(old, Expressions.alwaysTrue())).hasSize(1);
        old.refresh();
        assertThat(numbers(old, Expressions.alwaysTrue())).hasSize(2);

        planned.dropTable(name("handles"));
        Table created = planned.createTable(name("handles"), old.schema());
        assertThatThrownBy(() -> paths(old.newScan())).hasStackTraceContaining("spec");
        assertThat(numbers(created, Expressions.alwaysTrue())).isEmpty();
        cluster.client
                .table("handles")
                .writer()
                .write("c", List.<Object[]>of(new Object[] {3, "c", 3L}))
                .instantOrThrow();
        created.refresh();
        for (Table table : List.of(created, planned.loadTable(name("handles")))) {
            assertThat(numbers(table, Expressions.alwaysTrue())).hasSize(1);
        }
        assertThatThrownBy(() -> paths(old.newScan())).hasStackTraceContaining("spec");
    }

    @ParameterizedTest
    @ValueSource(strings = {"load", "refresh", "lost_cookies"})
    void aScanThatNamesNoSnapshotGetsTheRowsOfItsHandleOrFails(String then) throws IOException {
        String name = "doubted_" + then;
        var own = create(name);
        own.writer().write("a", List.<Object[]>of(new Object[] {1, "a", 1L})).instantOrThrow();
        // The server reads only the first such header.
        Map<String, String> options = then.equals("lost_cookies") ? Map.of("header.Cookie", "other=1") : Map.of();
        try (RESTCatalog session = StockClients.connect(cluster.url(0), options)) {
            Table old = session.loadTable(name(name));
            Table twin = session.loadTable(name(name));
            Expression none = Expressions.equal("number", 7L);
            assertThat(numbers(old, Expressions.alwaysTrue())).containsExactly(1L);
            assertThat(numbers(old, none)).isEmpty();

            own.writer()
                    .write("b", List.<Object[]>of(new Object[] {2, "b", 2L}))
                    .instantOrThrow();
            if (then.equals("refresh")) {
                twin.refresh();
            } else {
                twin = session.loadTable(name(name));
            }
            assertThat(numbers(twin, Expressions.alwaysTrue())).containsExactlyInAnyOrder(1L, 2L);
            for (Expression filter : List.of(Expressions.alwaysTrue(), none)) {
                assertThatThrownBy(() -> paths(old.newScan().filter(filter))).hasStackTraceContaining("specId");
            }
            assertThat(paths(old.newScan().useSnapshot(old.currentSnapshot().snapshotId())))
                    .hasSize(1);
            old.refresh();
            assertThat(numbers(old, Expressions.alwaysTrue())).hasSize(2);
        }
    }

    @Test
    void aKeptScanOfTheOnlyHandleFollowsItsRefresh() throws IOException {
        var own = create("kept");
        try (RESTCatalog session = StockClients.connect(cluster.url(0), Map.of())) {
            Table only = session.loadTable(name("kept"));
            TableScan kept = only.newScan();
            own.writer()
                    .write("a", List.<Object[]>of(new Object[] {1, "a", 1L}))
                    .instantOrThrow();
            only.refresh();
            assertThat(paths(kept)).hasSize(1);
        }
    }

    @Test
    void aFilterOnATransformFindsItsRows() throws IOException {
        create("transforms")
                .writer()
                .write("a", List.of(new Object[] {1, "Infinity!", 11L}, new Object[] {2, "b", 22L}))
                .instantOrThrow();
        Table table = planned.loadTable(name("transforms"));
        for (Expression filter : List.of(
                Expressions.equal(Expressions.truncate("text", 8), "Infinity"),
                Expressions.in(Expressions.truncate("number", 10), 0L, 10L),
                Expressions.not(Expressions.greaterThan(Expressions.truncate("number", 10), 10L)),
                Expressions.equal(Expressions.transform("number", Transforms.identity()), 11L))) {
            assertThat(numbers(table, filter)).as("%s", filter).containsExactly(11L);
        }
    }

    private static List<Object> numbers(Table table, Expression filter) throws IOException {
        List<Object> numbers = new ArrayList<>();
        try (var rows = IcebergGenerics.read(table).where(filter).build()) {
            rows.forEach(row -> numbers.add(row.getField("number")));
        }
        return numbers;
    }

    /** With one row in each file, a plan must be exactly the matching rows. */
    @Test
    void randomFiltersPlanExactlyTheFilesWithMatches() throws IOException {
        var own = create("filters");
        Random random = new Random(7);
        List<Object[]> rows = IntStream.range(0, 60)
                .mapToObj(id -> new Object[] {
                    id, id % 9 == 0 ? null : pick(random), id % 7 == 0 ? null : (Long) random.nextLong(-2, 3)
                })
                .toList();
        List<String> parts = rows.stream()
                .map(row -> own.writer().prepare(List.<Object[]>of(row)))
                .toList();
        own.commit("load", parts).instantOrThrow();
        own.createIndex(IndexDefinition.of("both", "text", "number")).awaitReady();
        own.createIndex(IndexDefinition.of("number", "number")).awaitReady();
        Table table = planned.loadTable(name("filters"));
        List<String> paths = paths(table.newScan());
        Map<String, Object[]> rowOf = new HashMap<>();
        for (Object[] row : rows) {
            String name = PartToken.parse(parts.get((int) row[0])).name().toString();
            rowOf.put(
                    paths.stream()
                            .filter(path -> path.contains(name))
                            .findFirst()
                            .orElseThrow(),
                    row);
        }

        for (int i = 0; i < 400; i++) {
            Filter filter = switch (i % 5) {
                case 0 -> onText(random);
                case 1 -> onNumber(random);
                case 2 -> onText(random).or(onNumber(random));
                case 3 -> compare("text", 1, 0, pick(random), BY_CODE_POINT).and(onNumber(random));
                default ->
                    onText(random).and(onText(random)).and(onNumber(random).or(onNumber(random)));
            };
            List<String> found = paths(table.newScan().filter(filter.expression));
            List<String> expected = paths.stream()
                    .filter(path -> filter.matches.test(rowOf.get(path)))
                    .toList();
            // Planning stops narrowing once one file is left, and uses one equality for each column.
            assertThat(found).as("%s", filter.expression).containsAll(expected);
            if (i % 5 < 3) {
                assertThat(found).as("%s", filter.expression).hasSameSizeAs(expected);
            }
        }
        assertThat(paths(table.newScan().filter(Expressions.not(Expressions.equal("number", 1)))))
                .hasSize(60);
    }

    @Test
    void aLargeTableIsPlannedInPagesAndHasManifestsOnlyForThoseWhoMayReadThem() throws IOException {
        var own = create("large");
        var writer = own.writer();
        List<String> parts = IntStream.range(0, 600)
                .parallel()
                .mapToObj(id -> writer.prepare(List.of(new Object[] {id, "a", 1L}, new Object[] {id + 600, "b", 1L})))
                .toList();
        own.commit("load", parts).instantOrThrow();
        writer.delete("delete", List.of(new Object[] {3}, new Object[] {1199})).instantOrThrow();
        try (RESTCatalog writers = StockClients.connect(
                cluster.url(1), Map.of("warehouse", "writers", "header.X-Client-Version", "Apache Iceberg 1.6.1"))) {
            var current = writers.loadTable(name("large")).currentSnapshot();
            assertThat(current.manifestListLocation()).endsWith("planned-" + current.snapshotId() + ".avro");
        }
        Table table = planned.loadTable(name("large"));
        try (RESTCatalog upserts = StockClients.connect(cluster.url(0), Map.of("warehouse", "upserts"))) {
            upserts.loadTable(name("large"))
                    .newAppend()
                    .appendFile(StockClients.writeFile(table, List.<Object[]>of(new Object[] {550, "new", 2L})))
                    .commit();
        }
        table.refresh();

        List<List<String>> rows = cluster.scan("large");
        assertThat(rows).hasSize(1198);
        assertThat(read(IcebergGenerics.read(table))).hasSameElementsAs(rows).hasSameSizeAs(rows);
        assertThat(read(IcebergGenerics.read(manifests.loadTable(name("large")))))
                .hasSameElementsAs(rows)
                .hasSameSizeAs(rows);
        assertThat(read(IcebergGenerics.read(table).where(Expressions.equal("text", "new"))))
                .containsExactly(List.of("550", "new", "2"));
        // Trino drops the class that plans on the server in this way. A refreshed table has no manifests for that.
        assertThat(read(IcebergGenerics.read(withoutPlanning(planned.loadTable(name("large"))))))
                .hasSameElementsAs(rows)
                .hasSameSizeAs(rows);
        assertThatThrownBy(() -> paths(withoutPlanning(table).newScan()))
                .hasStackTraceContaining("warehouse-to-manifests");
    }

    private static Table withoutPlanning(Table table) {
        return new BaseTable(((BaseTable) table).operations(), table.name());
    }

    @Test
    void aLoadListsABoundedHistoryAndEveryRetainedInstantCanBeRead() throws IOException {
        var own = create("history");
        var writer = own.writer();
        List<Long> instants = IntStream.range(0, 110)
                .mapToObj(i -> i < 2
                        ? writer.write("w" + i, List.<Object[]>of(new Object[] {1, "v" + i, 0L}))
                        : writer.delete("d" + i, List.<Object[]>of(new Object[] {i})))
                .map(outcome -> outcome.instantOrThrow())
                .toList();
        assertThat(planned.loadTable(name("history")).history()).hasSize(100);
        for (RESTCatalog catalog : List.of(planned, manifests)) {
            assertThat(read(IcebergGenerics.read(catalog.loadTable(name("history@" + instants.getFirst())))))
                    .isEqualTo(cluster.scan("history", Read.latest().at(instants.getFirst())));
        }
        own.clean(Duration.ZERO);
        assertThatThrownBy(() -> planned.loadTable(name("history@" + instants.getFirst())))
                .hasMessageContaining("expired");
        assertThat(read(IcebergGenerics.read(manifests.loadTable(name("history")))))
                .containsExactly(List.of("1", "v1", "0"));
    }

    private static io.tidemark.client.Table create(String name) {
        List<ColumnDefinition> columns = List.of(
                new ColumnDefinition("id", "int", true),
                new ColumnDefinition("text", "string", false),
                new ColumnDefinition("number", "long", false));
        return cluster.client.createTable(name, columns, List.of("id"), null);
    }

    private static TableIdentifier name(String table) {
        return TableIdentifier.of("default", table);
    }

    private static String pick(Random random) {
        return TEXTS.get(random.nextInt(TEXTS.size()));
    }

    private static Filter onText(Random random) {
        String value = pick(random);
        String other = pick(random);
        return switch (random.nextInt(5)) {
            case 0 ->
                new Filter(
                        Expressions.startsWith("text", value),
                        row -> row[1] instanceof String text && text.startsWith(value));
            case 1 ->
                new Filter(Expressions.in("text", value, other), row -> value.equals(row[1]) || other.equals(row[1]));
            case 2 -> new Filter(Expressions.isNull("text"), row -> row[1] == null);
            default -> compare("text", 1, random.nextInt(5), value, BY_CODE_POINT);
        };
    }

    private static Filter onNumber(Random random) {
        return compare("number", 2, random.nextInt(5), random.nextLong(-3, 4), Comparator.naturalOrder());
    }

    @SuppressWarnings("unchecked")
    private static <T> Filter compare(String column, int place, int operator, T value, Comparator<T> order) {
        Function<java.util.function.IntPredicate, Predicate<Object[]>> where =
                sign -> row -> row[place] != null && sign.test(order.compare((T) row[place], value));
        return switch (operator) {
            case 0 -> new Filter(Expressions.equal(column, value), where.apply(sign -> sign == 0));
            case 1 -> new Filter(Expressions.lessThan(column, value), where.apply(sign -> sign < 0));
            case 2 -> new Filter(Expressions.lessThanOrEqual(column, value), where.apply(sign -> sign <= 0));
            case 3 -> new Filter(Expressions.greaterThan(column, value), where.apply(sign -> sign > 0));
            default -> new Filter(Expressions.greaterThanOrEqual(column, value), where.apply(sign -> sign >= 0));
        };
    }

    private static List<String> paths(TableScan scan) throws IOException {
        List<String> paths = new ArrayList<>();
        try (CloseableIterable<FileScanTask> tasks = scan.planFiles()) {
            tasks.forEach(task -> paths.add(task.file().location()));
        }
        return paths;
    }

    private static List<List<String>> read(IcebergGenerics.ScanBuilder scan) throws IOException {
        List<List<String>> rows = new ArrayList<>();
        try (CloseableIterable<Record> records = scan.build()) {
            records.forEach(row -> rows.add(TestCluster.texts(new Object[] {row.get(0), row.get(1), row.get(2)})));
        }
        return rows;
    }
}
