package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.store.Locations;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.util.UUIDUtil;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What Iceberg Java would get wrong where no plan stands between it and the files. */
@Tag("slow")
class ManifestReadersTest extends WithJavaCatalog {
    private static final String LOW_UUID = "10101010-1010-1010-1010-101010101010";

    private static RESTCatalog manifests;

    @BeforeAll
    static void connect() {
        manifests = StockClients.connect(cluster.url(0), Map.of("warehouse", "manifests"));
    }

    @AfterAll
    static void disconnect() throws IOException {
        manifests.close();
    }

    @Test
    void aDamagedListOrManifestIsWrittenAgain() throws IOException {
        var own = cluster.client.createTable(
                "cut", List.of(new ColumnDefinition("id", "long", true)), List.of("id"), null);
        own.writer().write("a", List.of(new Object[] {1L}, new Object[] {2L})).instantOrThrow();
        own.writer().write("b", List.of(new Object[] {2L}, new Object[] {3L})).instantOrThrow();
        Table table = load("cut");
        List<String> paths = new ArrayList<>(List.of(table.currentSnapshot().manifestListLocation()));
        table.currentSnapshot().allManifests(table.io()).forEach(manifest -> paths.add(manifest.path()));
        assertThat(paths).hasSize(4);
        List<UnaryOperator<byte[]>> damages =
                List.of(bytes -> Arrays.copyOf(bytes, bytes.length - 20), ManifestReadersTest::headerOf, bytes -> {
                    bytes[bytes.length - 30] ^= 1;
                    return bytes;
                });
        for (String path : paths) {
            for (UnaryOperator<byte[]> damage : damages) {
                Path file = Path.of(path.replaceFirst("^file://", ""));
                Files.write(file, damage.apply(Files.readAllBytes(file)));
                assertThat(firstColumn(IcebergGenerics.read(load("cut")))).containsExactlyInAnyOrder(1L, 2L, 3L);
            }
        }
    }

    @Test
    void aCutListOrManifestOfAnEarlierSnapshotIsWrittenAgainByTheNextLoad() throws IOException {
        var own = cluster.client.createTable(
                "earlier", List.of(new ColumnDefinition("id", "long", true)), List.of(), null);
        own.writer().write("a", List.<Object[]>of(new Object[] {1L})).instantOrThrow();
        Table table = load("earlier");
        var first = table.currentSnapshot();
        List<String> paths = List.of(
                first.manifestListLocation(),
                first.allManifests(table.io()).getFirst().path());
        own.writer().write("b", List.<Object[]>of(new Object[] {2L})).instantOrThrow();
        for (String path : paths) {
            load("earlier");
            Path file = Path.of(path.replaceFirst("^file://", ""));
            Files.write(file, headerOf(Files.readAllBytes(file)));
            assertThat(firstColumn(IcebergGenerics.read(load("earlier")).useSnapshot(first.snapshotId())))
                    .containsExactly(1L);
        }
    }

    @Test
    void manifestsNameSnapshotsThatExist() {
        var own = cluster.client.createTable(
                "named", List.of(new ColumnDefinition("id", "long", true)), List.of("id"), null);
        own.writer().write("a", List.of(new Object[] {1L}, new Object[] {2L})).instantOrThrow();
        own.writer().delete("b", List.<Object[]>of(new Object[] {1L})).instantOrThrow();
        Table table = load("named");
        assertThat(table.currentSnapshot().allManifests(table.io())).hasSize(2).allSatisfy(manifest -> {
            assertThat(table.snapshot(manifest.snapshotId())).isNotNull();
            // Spark's table of manifests fails on null.
            assertThat(manifest.partitions()).isEmpty();
        });
    }

    /** A valid file with no records. */
    private static byte[] headerOf(byte[] avro) {
        int end = 16;
        while (!Arrays.equals(avro, end - 16, end, avro, avro.length - 16, avro.length)) {
            end++;
        }
        return Arrays.copyOf(avro, end);
    }

    @Test
    void aFileThatWouldBeMisreadIsListedAsACopy() throws Exception {
        take("ordinary", "double", "optional double v;", row -> row.append("v", 0.0));
        take("zero", "double", "optional double v;", row -> row.append("v", -0.0));
        take("shown", "float", "optional float v;", row -> row.append("v", Float.NaN));
        takeNaNBetweenBounds("nan");
        takeUuids("uuids");
        // Spark's streams fail under a plan.
        for (String name : List.of("ordinary", "shown", "zero", "nan", "uuids")) {
            assertThat(load(name).newScan().getClass().getSimpleName()).isEqualTo("DataTableScan");
        }
        for (String name : List.of("shown", "nan")) {
            assertThat(firstColumn(IcebergGenerics.read(load(name)).where(Expressions.greaterThan("v", 5f))))
                    .containsExactly(Float.NaN);
        }
        for (String name : List.of("ordinary", "shown")) {
            assertThat(load(name).newScan().planFiles())
                    .singleElement()
                    .matches(task -> task.file().location().contains("/lake/"));
        }
        assertThat(load("zero").newScan().planFiles())
                .singleElement()
                .matches(task -> task.file().location().contains("/copy-"));
        try (RESTCatalog unnamed = StockClients.connect(cluster.url(0), Map.of("header.X-Client-Version", "none"))) {
            assertThat(firstColumn(IcebergGenerics.read(unnamed.loadTable(TableIdentifier.of("default", "uuids")))
                            .where(Expressions.equal("v", LOW_UUID))))
                    .hasSize(1);
        }
        assertThat(firstColumn(IcebergGenerics.read(load("uuids")).where(Expressions.equal("v", LOW_UUID))))
                .hasSize(1);
        assertThatThrownBy(() -> exportInPlace("uuids")).hasMessageContaining("bounds of its UUIDs");
        assertThat(exportInPlace("ordinary")).contains("Exported 1 row");
    }

    @Test
    void aTableWithTooManySuchFilesIsPlannedOnTheServerUntilAPurge() throws Exception {
        takeUuids("many");
        Path more = Files.createDirectories(folder.resolve("lake/more"));
        for (int copy = 0; copy < 256; copy++) {
            Files.copy(folder.resolve("lake/many.parquet"), more.resolve(copy + ".parquet"));
        }
        cluster.command("import", "many", more.toString());
        assertOnlyClientsWithNoPlanAreRefused("many");
        for (String scan : List.of("RESTTableScan", "DataTableScan")) {
            assertThat(load("many").newScan().getClass().getSimpleName()).isEqualTo(scan);
            assertThat(firstColumn(IcebergGenerics.read(load("many")).where(Expressions.equal("v", LOW_UUID))))
                    .hasSize(257);
            cluster.command("compact", "many", "--purge");
        }
    }

    private static void assertOnlyClientsWithNoPlanAreRefused(String name) throws Exception {
        try (RESTCatalog streams = StockClients.connect(cluster.url(0), Map.of("warehouse", "streams"))) {
            Table table = streams.loadTable(TableIdentifier.of("default", name));
            assertThatThrownBy(() -> firstColumn(IcebergGenerics.read(table)))
                    .hasStackTraceContaining("would-misread-some-files-with-no-plan");
            assertThat(table.newIncrementalAppendScan()
                            .fromSnapshotExclusive(table.currentSnapshot().parentId())
                            .planFiles())
                    .hasSize(256);
        }
        assertThat(servedTo("Apache Iceberg 1.10.0", "", name)).isEqualTo("client, refused");
        assertThat(servedTo("Apache Iceberg 1.10.0", "/plain", name)).isEqualTo("client, manifests");
        // Trino and DuckDB open the manifests, whatever the table's configuration says.
        assertThat(servedTo("Apache Iceberg 1.12.0", "/manifests", name)).isEqualTo("server, manifests");
        assertThat(servedTo("none", "", name)).isEqualTo("server, manifests");
    }

    /** Who is told to plan, and whether all manifests exist. The library lets nobody change its own header. */
    private static String servedTo(String release, String prefix, String table) throws Exception {
        URI uri = URI.create(
                cluster.url(0) + "/iceberg/v1" + prefix + "/namespaces/default/tables/" + table + "?snapshots=all");
        try (HttpClient http = HttpClient.newHttpClient()) {
            JsonNode reply = Json.parse(http.send(
                            HttpRequest.newBuilder(uri)
                                    .header("X-Client-Version", release)
                                    .build(),
                            BodyHandlers.ofString())
                    .body());
            FileIO io = new LocalFileIO();
            boolean whole =
                    TableMetadataParser.fromJson(reply.get("metadata").toString())
                            .currentSnapshot()
                            .allManifests(io)
                            .stream()
                            .allMatch(
                                    manifest -> io.newInputFile(manifest.path()).exists());
            return reply.at("/config/scan-planning-mode").asText() + (whole ? ", manifests" : ", refused");
        }
    }

    /** Trino would round them, and cannot be told from a client that asks for a plan. */
    @Test
    void noManifestNamesAFileWithNanosecondsInInt96() throws Exception {
        Path file = write("fine", "optional int96 v;", List.of(row -> row.append("v", new NanoTime(2_440_588, 900))));
        cluster.command("import", "fine", file.toString());
        for (String warehouse : List.of("default", "plain", "manifests")) {
            try (RESTCatalog client = StockClients.connect(cluster.url(0), Map.of("warehouse", warehouse))) {
                Table table = client.loadTable(TableIdentifier.of("default", "fine"));
                ManifestFile manifest =
                        table.currentSnapshot().dataManifests(table.io()).getFirst();
                try (var paths = ManifestFiles.readPaths(manifest, table.io(), table.specs())) {
                    assertThat(paths).as(warehouse).singleElement().asString().doesNotEndWith("lake/fine.parquet");
                }
            }
        }

        Path more = Files.createDirectories(folder.resolve("lake/finer"));
        for (int copy = 0; copy < 256; copy++) {
            Files.copy(file, more.resolve(copy + ".parquet"));
        }
        cluster.command("import", "fine", more.toString());
        assertThat(servedTo("Apache Iceberg 1.12.0", "", "fine")).isEqualTo("server, refused");
        assertThat(servedTo("Apache Iceberg 1.12.0", "/manifests", "fine")).endsWith("manifests");
        assertThat(firstColumn(IcebergGenerics.read(catalog.loadTable(TableIdentifier.of("default", "fine")))))
                .hasSize(257);
    }

    /** Flink has no reader for that type, and cannot be told from Spark. */
    @Test
    void noPlanNamesACompactedFileWithInt96() throws Exception {
        for (String name : List.of("fine1", "fine2")) {
            Path file = write(name, "optional int96 v;", List.of(row -> row.append("v", new NanoTime(2_440_588, 900))));
            cluster.command("import", "compacted", file.toString());
        }
        cluster.client.table("compacted").compact();

        Table table = catalog.loadTable(TableIdentifier.of("default", "compacted"));
        try (var tasks = table.newScan().planFiles()) {
            FileScanTask task = tasks.iterator().next();
            Path file = Locations.pathOf(IcebergPaths.toUri(task.file().location()));
            try (ParquetFileReader reader = ParquetFileReader.open(new LocalInputFile(file))) {
                assertThat(reader.getRecordCount()).isEqualTo(2);
                assertThat(reader.getFileMetaData().getSchema().toString()).doesNotContain("int96");
            }
        }
    }

    @Test
    void aMisleadingFileAmongManyOthersIsListedAsACopy() throws Exception {
        takeNaNBetweenBounds("rare");
        Path ordinary = write("common", "optional float v;", List.of(row -> row.append("v", 1f)));
        Path more = Files.createDirectories(folder.resolve("lake/common"));
        for (int copy = 0; copy < 256; copy++) {
            Files.copy(ordinary, more.resolve(copy + ".parquet"));
        }
        cluster.command("import", "rare", more.toString());

        try (RESTCatalog streams = StockClients.connect(cluster.url(0), Map.of("warehouse", "streams"))) {
            Table table = streams.loadTable(TableIdentifier.of("default", "rare"));
            assertThat(firstColumn(IcebergGenerics.read(table).where(Expressions.greaterThan("v", 5f))))
                    .containsExactly(Float.NaN);
        }
    }

    @Test
    void underAPlanEveryComparisonTakesBothZerosForEqual() throws IOException {
        cluster.client
                .createTable(
                        "signs",
                        List.of(new ColumnDefinition("v", "double", true), new ColumnDefinition("w", "float", true)),
                        List.of(),
                        null)
                .writer()
                .write(
                        "a",
                        Stream.of(-1.0, -0.0, 0.0, 1.0)
                                .map(value -> new Object[] {value, value.floatValue()})
                                .toList())
                .instantOrThrow();
        Table table = catalog.loadTable(TableIdentifier.of("default", "signs"));
        for (String column : List.of("v", "w")) {
            for (double zero : List.of(0.0, -0.0)) {
                Map<Expression, Integer> rows = Map.of(
                        Expressions.equal(column, zero), 2,
                        Expressions.notEqual(column, zero), 2,
                        Expressions.lessThan(column, zero), 1,
                        Expressions.lessThanOrEqual(column, zero), 3,
                        Expressions.greaterThan(column, zero), 1,
                        Expressions.greaterThanOrEqual(column, zero), 3,
                        Expressions.not(Expressions.lessThan(column, zero)), 3,
                        Expressions.in(column, zero, 1.0), 3,
                        Expressions.notIn(column, zero, 1.0), 1);
                for (var filter : rows.entrySet()) {
                    assertThat(firstColumn(IcebergGenerics.read(table).where(filter.getKey())))
                            .as("%s", filter)
                            .hasSize(filter.getValue());
                }
            }
        }
    }

    @Test
    void aNaNInAPathIsRead() throws Exception {
        cluster.client.createTable(
                "paths",
                List.of(new ColumnDefinition("id", "long", false), new ColumnDefinition("v", "double", false)),
                List.of(),
                null);
        Path parent = Files.createDirectories(folder.resolve("lake/paths/v=NaN"));
        Files.move(
                write("paths", "optional int64 id;", List.of(row -> row.append("id", 1L))),
                parent.resolve("a.parquet"));
        cluster.command("import", "paths", parent.getParent().toString());
        assertThat(firstColumn(IcebergGenerics.read(load("paths")).where(Expressions.greaterThan("v", 5.0))))
                .containsExactly(1L);
        assertThat(firstColumn(IcebergGenerics.read(catalog.loadTable(TableIdentifier.of("default", "paths")))))
                .containsExactly(1L);
    }

    @Test
    void aNegativeZeroInAPathEqualsZero() throws Exception {
        cluster.client.createTable(
                "west",
                List.of(new ColumnDefinition("id", "long", false), new ColumnDefinition("v", "double", false)),
                List.of(),
                null);
        Path parent = Files.createDirectories(folder.resolve("lake/west/v=-0"));
        Files.move(
                write("west", "optional int64 id;", List.of(row -> row.append("id", 1L))), parent.resolve("a.parquet"));
        cluster.command("import", "west", parent.getParent().toString());
        Table west = catalog.loadTable(TableIdentifier.of("default", "west"));
        for (Expression filter : List.of(
                Expressions.equal("v", 0.0), Expressions.greaterThanOrEqual("v", 0), Expressions.in("v", 0.0, 1.0))) {
            assertThat(firstColumn(IcebergGenerics.read(west).where(filter))).containsExactly(1L);
            // With no plan the engine compares the row itself, so no partition may keep the file from it.
            assertThat(load("west").newScan().filter(filter).planFiles())
                    .singleElement()
                    .matches(task -> task.residual().op() != Expression.Operation.TRUE);
        }
        assertThat(firstColumn(IcebergGenerics.read(west).where(Expressions.lessThan("v", 0.0))))
                .isEmpty();
        assertThat(IcebergGenerics.read(load("west")).build())
                .singleElement()
                .matches(row -> row.getField("v").equals(-0.0));
    }

    @Test
    void anIncrementalReadWithDefaultOptionsSwapsNoColumnsAndMissesNoUuid() throws IOException {
        List<ColumnDefinition> columns =
                List.of(new ColumnDefinition("a", "long", false), new ColumnDefinition("v", "uuid", false));
        byte[] high = new byte[16];
        Arrays.fill(high, (byte) 0xf0);
        Map<String, String> layouts = Map.of(
                "by_position", "optional fixed_len_byte_array(16) v (UUID); optional int64 a;",
                "by_bounds", "optional int64 a = 1; optional fixed_len_byte_array(16) v (UUID) = 2;");
        for (var layout : layouts.entrySet()) {
            String name = layout.getKey();
            cluster.client.createTable(name, columns, List.of(), null);
            var writer = cluster.client.table(name).writer();
            writer.write("first", List.<Object[]>of(new Object[] {0L, null})).instantOrThrow();
            long first = load(name).currentSnapshot().snapshotId();
            commit(
                    name,
                    layout.getValue(),
                    List.of(
                            row -> row.append("a", 1L).append("v", Binary.fromConstantByteArray(new byte[16])),
                            row -> row.append("a", 2L).append("v", Binary.fromConstantByteArray(high))));
            writer.write("last", List.<Object[]>of(new Object[] {3L, null})).instantOrThrow();
            assertThat(firstColumn(IcebergGenerics.read(load(name))
                            .appendsAfter(first)
                            .where(Expressions.equal("v", UUIDUtil.convert(high)))))
                    .as(name)
                    .containsExactly(2L);
        }
    }

    @Test
    void columnsInAnotherOrderAreNotSwapped() throws Exception {
        cluster.client.createTable(
                "swapped",
                List.of(new ColumnDefinition("a", "long", false), new ColumnDefinition("b", "long", false)),
                List.of(),
                null);
        commit(
                "swapped",
                "optional int64 b; optional int64 a;",
                List.of(row -> row.append("b", 2L).append("a", 1L)));
        for (RESTCatalog each : List.of(manifests, catalog)) {
            assertThat(firstColumn(IcebergGenerics.read(each.loadTable(TableIdentifier.of("default", "swapped")))))
                    .containsExactly(1L);
            assertThat(firstColumn(IcebergGenerics.read(each.loadTable(TableIdentifier.of("default", "swapped")))
                            .caseInsensitive()))
                    .containsExactly(1L);
        }
        assertThatThrownBy(() -> exportInPlace("swapped")).hasMessageContaining("by position");

        Path more = Files.createDirectories(folder.resolve("lake/swapped"));
        for (int copy = 0; copy < 256; copy++) {
            Files.copy(folder.resolve("lake/swapped.parquet"), more.resolve(copy + ".parquet"));
        }
        cluster.command("import", "swapped", more.toString());
        assertOnlyClientsWithNoPlanAreRefused("swapped");
        assertThatThrownBy(() -> firstColumn(IcebergGenerics.read(load("swapped"))))
                .hasMessageContaining("taken by position");
        for (RESTCatalog each : List.of(manifests, catalog)) {
            Table table = each.loadTable(TableIdentifier.of("default", "swapped"));
            assertThatThrownBy(() -> firstColumn(IcebergGenerics.read(table).caseInsensitive()))
                    .hasMessageContaining("Not a struct type");
        }
    }

    @Test
    void aPlanLikeFlinksIsRefusedIfItsFilterWouldDropANegativeZero() throws IOException {
        var own = cluster.client.createTable(
                "balances",
                List.of(new ColumnDefinition("id", "long", true), new ColumnDefinition("v", "double", false)),
                List.of("id"),
                null);
        own.writer()
                .write("a", List.of(new Object[] {1L, -0.0}, new Object[] {2L, 0.0}))
                .instantOrThrow();
        Expression atLeastZero = Expressions.greaterThanOrEqual("v", 0);
        for (Expression filter : List.of(atLeastZero, Expressions.equal("v", 0.0), Expressions.in("v", 0, 5))) {
            assertThatThrownBy(() -> planLikeFlink(filter)).hasMessageContaining("-0.0");
        }
        assertThat(planLikeFlink(Expressions.greaterThan("v", 0))).hasSize(1);
        // Spark asks in this way, and tests the rows itself.
        assertThat(planLikeFlink(Expressions.and(Expressions.notNull("v"), Expressions.equal("v", 0.0))))
                .as("the file, and one that stops Flink")
                .hasSize(2);
        own.writer().delete("b", List.<Object[]>of(new Object[] {1L})).instantOrThrow();
        assertThat(planLikeFlink(atLeastZero)).hasSize(1);
    }

    @Test
    void whatStopsFlinkExcludesNoRowOnAnyPageOfAPlan() throws IOException {
        var own = cluster.client.createTable(
                "paged", List.of(new ColumnDefinition("v", "float", false)), List.of(), null);
        List<Object> values = Arrays.asList(-0.0f, 1.0f, Float.POSITIVE_INFINITY, Float.NaN, null);
        own.writer()
                .write("a", values.stream().map(value -> new Object[] {value}).toList())
                .instantOrThrow();
        for (int file = 0; file < 3; file++) {
            own.writer()
                    .write("b" + file, List.<Object[]>of(new Object[] {-2.0f}))
                    .instantOrThrow();
        }
        // So long a filter leaves room for two files on a page.
        Expression filter = Expressions.or(
                Expressions.equal("v", 0.0f),
                Expressions.notIn(
                        "v", IntStream.range(0, 80_000).mapToObj(i -> 1e6f + i).toList()));
        Table table = catalog.loadTable(TableIdentifier.of("default", "paged"));
        List<FileScanTask> tasks = new ArrayList<>();
        table.newScan().filter(filter).planFiles().forEach(tasks::add);
        assertThat(tasks).filteredOn(task -> task.file().recordCount() > 0).hasSize(4);
        assertThat(tasks)
                .filteredOn(task -> task.file().location().contains("for-flink"))
                .hasSizeGreaterThan(1);
        assertThat(firstColumn(IcebergGenerics.read(table).where(filter)))
                .hasSize(8)
                .containsAll(values);
    }

    @Test
    void aFloatIsFoundThoughItsShortestTextIsAnotherNumberAsADouble() throws IOException {
        List<Float> values = List.of(-Float.MAX_VALUE, 7.038531e-26f, 0.1f, Float.MAX_VALUE);
        cluster.client
                .createTable("shortest", List.of(new ColumnDefinition("v", "float", true)), List.of(), null)
                .writer()
                .write("a", values.stream().map(value -> new Object[] {value}).toList())
                .instantOrThrow();
        Table table = catalog.loadTable(TableIdentifier.of("default", "shortest"));
        for (Float literal : values) {
            for (Expression filter : List.<Expression>of(
                    Expressions.equal("v", literal),
                    Expressions.lessThanOrEqual("v", literal),
                    Expressions.not(Expressions.lessThan("v", literal)),
                    Expressions.in("v", literal, 1f))) {
                Evaluator own = new Evaluator(table.schema().asStruct(), filter);
                assertThat(firstColumn(IcebergGenerics.read(table).where(filter)))
                        .as("%s", filter)
                        .isEqualTo(values.stream()
                                .filter(value -> own.eval(
                                        GenericRecord.create(table.schema()).copy("v", value)))
                                .toList());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"float", "double"})
    void anInfiniteLiteralFindsWhatIcebergsOrderGives(String type) throws IOException {
        List<Double> values = List.of(Double.NEGATIVE_INFINITY, 1.0, Double.POSITIVE_INFINITY, Double.NaN);
        Function<Double, Object> typed = value -> type.equals("float") ? (Object) value.floatValue() : value;
        cluster.client
                .createTable(type, List.of(new ColumnDefinition("v", type, true)), List.of(), null)
                .writer()
                .write(
                        "a",
                        values.stream()
                                .map(value -> new Object[] {typed.apply(value)})
                                .toList())
                .instantOrThrow();
        Table table = catalog.loadTable(TableIdentifier.of("default", type));
        for (double infinity : List.of(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY)) {
            Object literal = typed.apply(infinity);
            for (Expression filter : List.<Expression>of(
                    Expressions.lessThan("v", literal),
                    Expressions.lessThanOrEqual("v", literal),
                    Expressions.greaterThan("v", literal),
                    Expressions.greaterThanOrEqual("v", literal),
                    Expressions.equal("v", literal),
                    Expressions.notEqual("v", literal),
                    Expressions.in("v", literal, typed.apply(1.0)),
                    Expressions.notIn("v", literal, typed.apply(1.0)))) {
                Evaluator own = new Evaluator(table.schema().asStruct(), filter);
                assertThat(firstColumn(IcebergGenerics.read(table).where(filter)))
                        .as("%s", filter)
                        .isEqualTo(values.stream()
                                .map(typed)
                                .filter(value -> own.eval(
                                        GenericRecord.create(table.schema()).copy("v", value)))
                                .toList());
            }
        }
    }

    private static Iterable<?> planLikeFlink(Expression filter) {
        return catalog.loadTable(TableIdentifier.of("default", "balances"))
                .newScan()
                .caseSensitive(false)
                .filter(filter)
                .planFiles();
    }

    @Test
    void aStreamIsNotToldToRunAPurgeThatHasRun() throws Exception {
        cluster.client.createTable("millis", List.of(new ColumnDefinition("v", "timestamptz", false)), List.of(), null);
        commit("millis", "optional int64 v (TIMESTAMP(MILLIS,true));", List.of(row -> row.append("v", 1L)));
        long added = load("millis").currentSnapshot().snapshotId();
        assertThatThrownBy(() -> stream("millis", added)).hasStackTraceContaining("compact--purge");
        cluster.command("compact", "millis", "--purge");
        assertThatThrownBy(() -> stream("millis", added)).hasStackTraceContaining("start-streams-after");
        assertThat(firstColumn(IcebergGenerics.read(load("millis")))).hasSize(1);
    }

    private static void stream(String table, long from) throws IOException {
        try (var tasks = load(table)
                .newIncrementalAppendScan()
                .fromSnapshotInclusive(from)
                .planFiles()) {
            tasks.forEach(_ -> {});
        }
    }

    private static String exportInPlace(String table) throws Exception {
        return cluster.command(
                "export", table, folder.resolve("export-" + table).toString(), "--in-place");
    }

    private static void takeUuids(String table) throws IOException {
        cluster.client.createTable(table, List.of(new ColumnDefinition("v", "uuid", false)), List.of(), null);
        List<Consumer<Group>> rows = new ArrayList<>();
        for (int each : List.of(0x10, 0xf0)) {
            byte[] bytes = new byte[16];
            Arrays.fill(bytes, (byte) each);
            rows.add(row -> row.append("v", Binary.fromConstantByteArray(bytes)));
        }
        commit(table, "optional fixed_len_byte_array(16) v (UUID) = 1;", rows);
    }

    /** As Arrow writes it. */
    private static void takeNaNBetweenBounds(String table) throws IOException {
        cluster.client.createTable(table, List.of(new ColumnDefinition("v", "float", false)), List.of(), null);
        Path path = write(
                table,
                "optional float v;",
                List.of(row -> row.append("v", 1f), row -> row.append("v", 2.345f), row -> row.append("v", 3f)));
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(path)).order(ByteOrder.LITTLE_ENDIAN);
        int middle = IntStream.range(0, bytes.limit())
                .filter(at -> bytes.getFloat(at) == 2.345f)
                .findFirst()
                .orElseThrow();
        commit(table, Files.write(path, bytes.putFloat(middle, Float.NaN).array()));
    }

    private static void take(String table, String type, String field, Consumer<Group> row) throws IOException {
        cluster.client.createTable(table, List.of(new ColumnDefinition("v", type, false)), List.of(), null);
        commit(table, field, List.of(row));
    }

    private static void commit(String table, String fields, List<Consumer<Group>> rows) throws IOException {
        commit(table, write(table, fields, rows));
    }

    private static Path write(String table, String fields, List<Consumer<Group>> rows) throws IOException {
        Path path = Files.createDirectories(folder.resolve("lake")).resolve(table + ".parquet");
        MessageType type = MessageTypeParser.parseMessageType("message m { " + fields + " }");
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(path))
                .withType(type)
                .withPageWriteChecksumEnabled(false)
                .build()) {
            for (Consumer<Group> values : rows) {
                Group row = new SimpleGroup(type);
                values.accept(row);
                writer.write(row);
            }
        }
        return path;
    }

    private static void commit(String table, Path path) {
        URI file = path.toUri();
        cluster.client.post(
                "/v1/tables/" + table + "/commits", Map.of("request_id", "file", "files", List.of(file.toString())));
    }

    private static Table load(String table) {
        return manifests.loadTable(TableIdentifier.of("default", table));
    }

    private static List<Object> firstColumn(IcebergGenerics.ScanBuilder scan) throws IOException {
        List<Object> values = new ArrayList<>();
        try (var records = scan.build()) {
            records.forEach(row -> values.add(row.get(0)));
        }
        return values;
    }
}
