package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.iceberg.metadata.IcebergSchemas;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expression.Operation;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Every Parquet type at its extremes, through each stock client. {@code pyiceberg/extremes.py} has the samples. */
@Tag("slow")
class ExtremesTest {
    private static final String REFUSAL = "(?s).*(compact --purge|taken by position|only in the path).*";

    @TempDir
    static Path folder;

    static TestCluster cluster;
    static RESTCatalog catalog;

    @BeforeAll
    static void start() throws Exception {
        Launchers.assumeInstalled(Launchers.PYTHON, "--version");
        Launchers.assumeInstalled(Launchers.SPARK, "--install");
        cluster = new TestCluster(folder);
        catalog = StockClients.connect(cluster.url(0), Map.of());
        python("extremes.py");
    }

    @AfterAll
    static void stop() throws IOException {
        try (TestCluster _ = cluster;
                RESTCatalog _ = catalog) {
            // Closes those that were started.
        }
    }

    @Test
    void pyIcebergAndSpark() throws Exception {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<String> output : threads.invokeAll(Stream.of("PyIcebergTest", "SparkTest")
                    .<Callable<String>>map(test -> () -> python("-m", "unittest", "check_extremes." + test))
                    .toList())) {
                assertThat(output.get()).contains("Ran 1 test");
            }
        }
    }

    @TestFactory
    Stream<DynamicTest> icebergJava() {
        return cluster.client.tableNames().stream()
                .map(name -> DynamicTest.dynamicTest(name, () -> {
                    try {
                        assertReads(catalog.loadTable(TableIdentifier.of("default", name)), name);
                    } catch (RuntimeException e) {
                        assertThat(name).as("%s", e).doesNotEndWith("_own");
                        assertThat(e)
                                .hasMessageMatching(name.equals("extreme_fixed") ? "Not an instance of.*" : REFUSAL);
                    }
                }));
    }

    @Test
    void anExportWritesAgainWhatAReaderWouldGetWrong() throws Exception {
        for (String name : List.of("extreme_path_long", "extreme_reordered", "extreme_uuid", "extreme_struct_grown")) {
            Path export = folder.resolve(name);
            cluster.command("export", name, export.toString());
            String metadata = export.resolve("metadata/v1.metadata.json").toString();
            Table table = new BaseTable(new StaticTableOperations(metadata, new LocalFileIO()), name);
            assertThat(table.specs()).hasSize(1);
            assertReads(table, name);
        }
        String inPlace = folder.resolve("in place").toString();
        assertThatThrownBy(() -> cluster.command("export", "extreme_path_long", inPlace, "--in-place"))
                .hasMessageContaining("Leave out --in-place");
    }

    /** A filter must give the rows that Iceberg's own evaluator picks from those that Tidemark reads. */
    private static void assertReads(Table table, String name) throws IOException {
        Map<Object, Object> right = new TreeMap<>();
        try (var rows = cluster.client.table(name).scan()) {
            rows.stream().forEach(row -> right.put(row[0], comparable(row[1])));
        }
        assertThat(read(table, Expressions.alwaysTrue())).isNotEmpty().isEqualTo(right);
        if (table.schema().findType("v").isNestedType()) {
            return;
        }
        Map<Object, Object> unsigned = new TreeMap<>(right);
        unsigned.replaceAll((_, value) -> withUnsignedZero(value));
        Iterator<Expression> meant = filters(unsigned).iterator();
        for (Expression filter : filters(right)) {
            Evaluator evaluator = new Evaluator(table.schema().asStruct(), meant.next());
            Map<Object, Object> matches = new TreeMap<>(right);
            matches.values().removeIf(value -> {
                Record row = GenericRecord.create(table.schema());
                row.setField("v", value == null ? null : IcebergSchemas.toInternal(withUnsignedZero(value)));
                return !evaluator.eval(row);
            });
            assertThat(read(table, filter)).as("%s: %s", name, filter).isEqualTo(matches);
        }
    }

    /** The two zeros are equal, though not to Iceberg's evaluator. */
    private static Object withUnsignedZero(Object value) {
        return switch (value) {
            case Float number -> number + 0f;
            case Double number -> number + 0d;
            case null, default -> value;
        };
    }

    private static List<Expression> filters(Map<Object, Object> rows) {
        List<Object> values = rows.values().stream()
                .filter(Objects::nonNull)
                .filter(value -> !(value instanceof Number number) || Double.isFinite(number.doubleValue()))
                .map(IcebergSchemas::toInternal)
                .toList();
        List<Expression> filters = new ArrayList<>(List.of(Expressions.isNull("v"), Expressions.notNull("v")));
        for (Object value : values) {
            for (Operation operation : List.of(Operation.EQ, Operation.NOT_EQ, Operation.LT, Operation.GT_EQ)) {
                // Iceberg orders null first, and its readers do not agree with its evaluator on that.
                filters.add(Expressions.and(Expressions.notNull("v"), Expressions.predicate(operation, "v", value)));
            }
        }
        filters.add(Expressions.in("v", values));
        return filters;
    }

    private static Map<Object, Object> read(Table table, Expression filter) throws IOException {
        Map<Object, Object> rows = new TreeMap<>();
        try (CloseableIterable<Record> records =
                IcebergGenerics.read(table).where(filter).build()) {
            records.forEach(row -> rows.put(row.getField("id"), comparable(row.getField("v"))));
        }
        return rows;
    }

    private static Object comparable(Object value) {
        return switch (value) {
            case byte[] bytes -> ByteBuffer.wrap(bytes);
            case OffsetDateTime time -> time.toInstant();
            case List<?> list -> list.stream().map(ExtremesTest::comparable).toList();
            case Record struct -> {
                Map<String, Object> fields = new LinkedHashMap<>();
                struct.struct()
                        .fields()
                        .forEach(field -> fields.put(field.name(), comparable(struct.getField(field.name()))));
                yield fields;
            }
            case null, default -> value;
        };
    }

    private static String python(String... arguments) throws Exception {
        return Launchers.python(cluster, Map.of("LAKE", folder.resolve("lake").toString()), arguments);
    }
}
