package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Filter;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Match;
import io.tidemark.client.Query;
import io.tidemark.client.Rows;
import io.tidemark.client.Table;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.hadoop.HadoopCatalog;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.parquet.ParquetUtil;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever other writers' footers and manifests claim, each way to filter a table gives the rows of a plain scan. */
@Tag("slow")
class FalseBoundsTest {
    private static final List<ColumnDefinition> COLUMNS = List.of(
            new ColumnDefinition("id", "int", false),
            new ColumnDefinition("code", "long", false),
            new ColumnDefinition("name", "string", false),
            new ColumnDefinition("day", "date", false));
    private static final Schema SCHEMA = Schemas.create(COLUMNS, List.of());
    private static final String LONG_START = "é".repeat(15);

    /** What each file's footer says of its columns but the first. */
    private static final List<Consumer<ColumnMetaData>> CLAIMS = List.of(
            _ -> {},
            chunk -> chunk.getStatistics().setMax_value(chunk.getStatistics().getMin_value()),
            chunk -> chunk.getStatistics().setMin_value(chunk.getStatistics().getMax_value()),
            chunk -> chunk.setStatistics(
                    new org.apache.parquet.format.Statistics().setNull_count(chunk.getNum_values())),
            ColumnMetaData::unsetStatistics,
            _ -> {});

    /** In each file. The last has only an id. */
    private static final int ROWS = 4;

    private record Case(String column, Match match, Expression expression, Predicate<Integer> ofId) {
        List<Integer> ids() {
            return IntStream.range(0, CLAIMS.size() * ROWS)
                    .filter(id -> id % ROWS < ROWS - 1 && ofId.test(id))
                    .boxed()
                    .toList();
        }
    }

    @TempDir
    static Path folder;

    static TestCluster cluster;
    static RESTCatalog copying;
    static RESTCatalog wholeFiles;
    static final List<Path> files = new ArrayList<>();

    @BeforeAll
    static void start() throws IOException {
        Path lake = Files.write(
                folder.resolve("lake.properties"),
                List.of("type=hadoop", "warehouse=" + folder.resolve("lake").toUri()));
        Path data = Files.createDirectories(folder.resolve("lake/data"));
        cluster = new TestCluster(
                folder,
                "the cluster",
                options -> options.catalog("lake", lake).nodeArguments(List.of("--set=bounds_files=4")));
        copying = StockClients.connect(cluster.url(0), Map.of());
        wholeFiles = StockClients.connect(cluster.url(1), Map.of("warehouse", "files"));
        for (int file = 0; file < CLAIMS.size(); file++) {
            files.add(Files.write(data.resolve(file + ".parquet"), written(file)));
        }
    }

    @AfterAll
    static void stop() throws IOException {
        copying.close();
        wholeFiles.close();
        cluster.close();
    }

    @Test
    void queriesAndPlansOfAnImportedTableMissNoRow() throws IOException {
        Table table = imported("imported");
        checkQueries(table);
        checkPlans("imported");

        index(table, "id");
        checkQueries(table);
        checkPlans("imported");

        index(table, "code", "name", "day");
        checkQueries(table);
        checkPlans("imported");
    }

    @Test
    void noBoundOfASourceRemovesWhatAnIndexHasFound() throws IOException {
        try (HadoopCatalog lake = new HadoopCatalog(
                new Configuration(), folder.resolve("lake").toUri().toString())) {
            var source = lake.createTable(TableIdentifier.of("db", "t"), IcebergSchemas.toIceberg(SCHEMA, Map.of()));
            AppendFiles append = source.newAppend();
            for (Path file : files) {
                var input = source.io().newInputFile(file.toUri().toString());
                append.appendFile(DataFiles.builder(source.spec())
                        .withInputFile(input)
                        .withMetrics(ParquetUtil.fileMetrics(input, MetricsConfig.getDefault()))
                        .build());
            }
            append.commit();
        }
        cluster.client.follow("followed", "lake", "db.t", null);
        Table table = cluster.client.table("followed");
        checkQueries(table);

        index(table, "code", "name", "day");
        checkQueries(table);
        checkPlans("followed");
    }

    @Test
    void deletionsTakeJustTheirRows() {
        Table table = imported("deleted");
        List<Integer> left = new ArrayList<>(idsOf(table.scan()));
        for (Case one : cases().filter(one -> one.ids().size() == 1).toList()) {
            table.deleteWhere("delete-" + one.column + one.ids().getFirst(), one.column, one.match)
                    .instantOrThrow();
            left.removeAll(one.ids());
            assertThat(idsOf(table.scan())).as("%s", one.expression).containsExactlyInAnyOrderElementsOf(left);
        }
    }

    @Test
    void confirmedBoundsRuleFilesOutOnEveryServerWithNoFurtherRead() throws IOException {
        imported("confirmed");
        Expression last = Expressions.equal("id", CLAIMS.size() * ROWS - 1);
        assertThat(plannedFiles(copying, last)).isEqualTo(1);

        Path away = Files.move(files.getFirst(), folder.resolve("away"));
        try {
            assertThat(plannedFiles(wholeFiles, last)).isEqualTo(1);
        } finally {
            Files.move(away, files.getFirst());
        }
    }

    private static Stream<Case> cases() {
        return IntStream.range(0, CLAIMS.size())
                .flatMap(file -> IntStream.of(file * ROWS, file * ROWS + ROWS - 2))
                .boxed()
                .flatMap(id -> {
                    Object[] row = row(id);
                    String day = row[3].toString();
                    return Stream.of(
                            new Case("code", Match.equalTo(row[1]), Expressions.equal("code", row[1]), id::equals),
                            new Case(
                                    "name",
                                    Match.prefix(row[2]),
                                    Expressions.startsWith("name", (String) row[2]),
                                    id::equals),
                            id % ROWS == 0
                                    ? new Case(
                                            "day", Match.above(day), Expressions.greaterThan("day", day), n -> n > id)
                                    : new Case(
                                            "day",
                                            Match.range("1900-01-01", day),
                                            Expressions.and(
                                                    Expressions.notNull("day"), Expressions.lessThan("day", day)),
                                            n -> n < id));
                });
    }

    /** Each also beside a condition that holds for all rows, which an index may answer. */
    private static void checkQueries(Table table) {
        cases().forEach(one -> {
            Filter alone = Filter.of(one.column, one.match);
            for (Filter filter : List.of(alone, Filter.and(Filter.of("id", Match.above(-1)), alone))) {
                assertThat(idsOf(table.query(Query.where(filter).allowingScan())))
                        .as("%s", filter)
                        .containsExactlyInAnyOrderElementsOf(one.ids());
            }
        });
    }

    private static void checkPlans(String name) throws IOException {
        var copied = copying.loadTable(TableIdentifier.of("default", name));
        var whole = wholeFiles.loadTable(TableIdentifier.of("default", name));
        for (Case one : cases().toList()) {
            Expression beside = Expressions.and(Expressions.greaterThan("id", -1), one.expression);
            assertThat(read(copied, beside)).as("%s", beside).containsExactlyInAnyOrderElementsOf(one.ids());
            if (!name.equals("followed")) {
                assertThat(read(whole, one.expression))
                        .as("%s", one.expression)
                        .containsExactlyInAnyOrderElementsOf(one.ids());
            }
        }
    }

    private static List<Integer> read(org.apache.iceberg.Table table, Expression filter) throws IOException {
        List<Integer> ids = new ArrayList<>();
        try (CloseableIterable<Record> rows =
                IcebergGenerics.read(table).where(filter).build()) {
            rows.forEach(row -> ids.add((Integer) row.getField("id")));
        }
        return ids;
    }

    private static int plannedFiles(RESTCatalog catalog, Expression filter) throws IOException {
        List<FileScanTask> tasks = new ArrayList<>();
        try (CloseableIterable<FileScanTask> planned = catalog.loadTable(TableIdentifier.of("default", "confirmed"))
                .newScan()
                .filter(filter)
                .planFiles()) {
            planned.forEach(tasks::add);
        }
        return tasks.size();
    }

    private static List<Integer> idsOf(Rows rows) {
        List<Integer> ids = new ArrayList<>();
        try (rows) {
            rows.forEach(row -> ids.add((Integer) row[0]));
        }
        return ids;
    }

    private static Table imported(String name) {
        Table table = cluster.client.createTable(name, COLUMNS, List.of(), null);
        table.importFiles(
                        "import",
                        files.stream().map(file -> file.toUri().toString()).toList())
                .instantOrThrow();
        return table;
    }

    private static void index(Table table, String... columns) {
        table.createIndexes(Stream.of(columns)
                        .map(column -> IndexDefinition.of(column, column))
                        .toList())
                .forEach(index -> index.awaitReady());
    }

    /** The values rise with the id, through zero, 1970 and a text that is longer than a stored bound. */
    private static Object[] row(int id) {
        return id % ROWS == ROWS - 1
                ? new Object[] {id, null, null, null}
                : new Object[] {
                    id,
                    id == 0 ? Long.MIN_VALUE + 1 : (id - 9L) << 40,
                    (id < 12 ? "" : LONG_START) + "%02d".formatted(id),
                    LocalDate.ofEpochDay(id - 9)
                };
    }

    private static byte[] written(int file) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(SCHEMA.columns(), out);
        IntStream.range(0, ROWS).forEach(row -> writer.write(row(file * ROWS + row)));
        int footerBytes = writer.finish("file").footerLength();
        byte[] bytes = out.toByteArray();
        int start = bytes.length - footerBytes;
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(bytes, start, footerBytes));
        footer.setCreated_by("stranger version 1.0 (build 1)");
        footer.getRow_groups().getFirst().getColumns().stream()
                .skip(1)
                .forEach(chunk -> CLAIMS.get(file).accept(chunk.getMeta_data()));

        out.reset();
        out.write(bytes, 0, start);
        Util.writeFileMetaData(footer, out);
        out.write(ByteBuffer.allocate(Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(out.size() - start)
                .array());
        out.write(bytes, bytes.length - 4, 4);
        return out.toByteArray();
    }
}
