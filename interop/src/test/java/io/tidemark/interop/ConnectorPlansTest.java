package io.tidemark.interop;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.TidemarkClient;
import io.tidemark.connector.Field;
import io.tidemark.connector.Filter;
import io.tidemark.connector.Plan;
import io.tidemark.connector.PlanClient;
import io.tidemark.connector.PlanRequest;
import io.tidemark.connector.PlannedFile;
import io.tidemark.connector.Source;
import io.tidemark.connector.Term;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.interop.source.RestCatalogServer;
import io.tidemark.interop.source.SourceFiles;
import io.tidemark.store.MemoryStore;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The plans that connectors get, through their own client. */
@Tag("slow")
class ConnectorPlansTest {
    private static final Schema SCHEMA = new Schema(
            optional(1, "id", Types.IntegerType.get()),
            optional(2, "postcode", Types.StringType.get()),
            optional(3, "tags", Types.ListType.ofOptional(4, Types.StringType.get())));
    private static final Term ID = new Term(Field.iceberg(1), "int");
    private static final Term POSTCODE = new Term(Field.iceberg(2), "string");
    private static final Term TAG = new Term(Field.iceberg(4), "string");
    private static final AtomicInteger TABLES = new AtomicInteger();

    @TempDir
    static Path folder;

    private static RestCatalogServer catalog;
    private static RESTCatalog lake;
    private static TestCluster cluster;

    private final String name = "t" + TABLES.incrementAndGet();
    private final PlanClient client = new PlanClient(cluster.url(1), null, Duration.ofSeconds(60));
    private Table table;
    private List<DataFile> files;

    @BeforeAll
    static void start() throws Exception {
        catalog = new RestCatalogServer(
                folder.resolve("catalog"), folder.resolve("lake/a b").toString());
        lake = StockClients.connect("lake", catalog.uri(), Map.of());
        Path properties = catalog.restProperties(folder.resolve("lake.properties"));
        if (!lake.namespaceExists(Namespace.of("db"))) {
            lake.createNamespace(Namespace.of("db"));
        }
        cluster = new TestCluster(folder, "cluster", options -> options.catalog("lake", properties));
    }

    @AfterAll
    static void stop() throws Exception {
        cluster.close();
        lake.close();
        catalog.close();
    }

    @AfterEach
    void closeClient() {
        client.close();
    }

    @Test
    void positionsAndRowsAreThoseOfTheSnapshot() throws Exception {
        follow("id");
        Filter ids = Filter.in(ID, List.of(5, 6, 207, 9999));
        PlanRequest before = request(ids);
        table.newRowDelta()
                .addDeletes(new SourceFiles(table).positionDeletes(Map.of(files.get(0), List.of(5))))
                .addDeletes(new SourceFiles(table)
                        .equalityDeletes(files.get(2), List.of("id"), List.<Object[]>of(new Object[] {207})))
                .commit();

        assertThat(positions(request(ids))).containsExactly(at(0, 6));
        assertThat(positions(before)).containsExactlyInAnyOrder(at(0, 5), at(0, 6), at(2, 7));
        Plan.Rows rows =
                (Plan.Rows) client.rows(request(ids), List.of(POSTCODE, new Term(Field.iceberg(3), "nested"), ID));
        assertThat(rows.indexes()).containsExactly("id");
        assertThat(rows.exactPaths()).isTrue();
        assertThat(read(rows, 2, Integer.MAX_VALUE - 1))
                .containsExactly(List.of("p 6", files.get(0).location(), 6L));
        assertThat(client.rows(request(ids), List.of(new Term(ID.field(), "long"))))
                .isInstanceOf(Plan.Files.class);
        assertThat(client.estimate(before)).isEqualTo(new Plan.Estimate(List.of("id"), 3, 2));
        Plan.Rows none = (Plan.Rows) client.rows(request(Filter.in(ID, List.of(-1))), List.of());
        assertThat(none.count()).isZero();
        assertThat(none.indexes()).containsExactly("id");
        assertThat(positions(request(
                        Filter.in(ID, IntStream.range(399, 200_000).boxed().toList()))))
                .containsExactly(at(3, 99));

        table.newDelete().deleteFile(files.get(0)).commit();
        assertThat(positions(request(ids))).isEmpty();
        Plan.Files old = (Plan.Files) client.positions(before);
        assertThat(old.exactPaths()).isFalse();
        assertThat(old.find(files.get(0).location()).orElseThrow().positions()).containsExactly(5, 6);
    }

    @Test
    void productsOfListsThatWouldFillTheHeapAreSoughtByTheirFirstColumn() throws Exception {
        follow("id,postcode");
        List<String> postcodes =
                IntStream.range(0, 500).mapToObj(id -> "p " + id).toList();
        List<Filter> alternatives = IntStream.range(0, 200)
                .mapToObj(n -> IntStream.range(0, 500)
                        .mapToObj(i -> 399 + 1000 * n + i)
                        .toList())
                .map(ids -> Filter.and(List.of(Filter.in(ID, ids), Filter.in(POSTCODE, postcodes))))
                .toList();

        assertThat(positions(request(Filter.or(alternatives)))).containsExactly(at(3, 99));
    }

    @Test
    void plansThatGiveUpOnASilentCatalogLeaveNoThreads() throws Exception {
        follow("id");
        PlanRequest hasty = request(Filter.in(ID, List.of(5))).withWait(Duration.ofMillis(1));
        CompletableFuture<?> silence = new CompletableFuture<>();
        long before = threads();
        catalog.holdRequestsUntil(silence);
        try {
            for (int i = 0; i < 200; i++) {
                assertThat(reason(hasty)).isEqualTo("snapshot_unknown");
            }

            assertThat(threads() - before).isLessThan(100);
        } finally {
            silence.complete(null);
        }
    }

    @Test
    void saysWhyItCannotHelp() throws Exception {
        follow("id");
        Filter one = Filter.in(ID, List.of(5));
        assertThat(client.indexes(request(one).source()).leads(ID.field())).isTrue();
        Source other = Source.iceberg(UUID.randomUUID().toString(), table.location());
        assertThat(client.indexes(other).reason()).contains("does not follow");
        assertThat(reason(PlanRequest.of(other, 1, null, one))).isEqualTo("not_followed");
        assertThat(reason(request(Filter.or(List.of(one, Filter.prefix(POSTCODE, "p"))))))
                .isEqualTo("no_index");
        assertThat(reason(request(Filter.in(new Term(ID.field(), "string"), List.of("5")))))
                .isEqualTo("no_index");
        assertThat(reason(request(Filter.from(ID, 0, true)).withMaxRows(10))).isEqualTo("too_many");
        Plan.Files whole =
                (Plan.Files) client.positions(request(Filter.to(ID, 50, true)).withMaxRows(10));
        assertThat(whole.files())
                .singleElement()
                .extracting(PlannedFile::positions)
                .isNull();

        table.newAppend().appendFile(write(0)).toBranch("audit").commit();
        assertThat(reason(request(table.snapshot("audit"), one))).isEqualTo("snapshot_unknown");
    }

    @Test
    void aCopyIsHelpedOnlyWhereItSharesTheSnapshot() throws Exception {
        follow("id");
        Filter one = Filter.in(ID, List.of(5));
        PlanRequest shared = request(one);
        PlanRequest moved = PlanRequest.of(
                Source.iceberg(shared.source().id(), "/elsewhere"), shared.snapshotId(), "/elsewhere/list.avro", one);
        assertThat(reason(moved)).isEqualTo("snapshot_unknown");

        Table copy = lake.registerTable(
                TableIdentifier.of("db", name + "_copy"),
                ((HasTableOperations) table).operations().current().metadataFileLocation());
        table.newAppend().appendFile(write(7)).commit();
        assertThat(positions(request(one))).hasSize(1);
        assertThat(reason(moved)).isEqualTo("snapshot_unknown");
        table = copy;
        table.newAppend().appendFile(write(0)).commit();
        assertThat(positions(shared)).containsExactly(at(0, 5));
        assertThat(reason(request(one))).isEqualTo("snapshot_unknown");

        cluster.command("follow", "second_" + name, "lake.db." + name + "_copy");
        cluster.command("index", "create", "second_" + name, "id");
        assertThat(positions(request(one))).hasSize(2);
    }

    @Test
    void answersFunctionsElementsAndManyCompoundKeys() throws Exception {
        follow("upper(no_spaces(postcode))", "tags[]", "id,postcode");
        Term upper = new Term(POSTCODE.field().under("upper"), "string");
        assertThat(positions(request(Filter.in(upper, List.of("P 105"))))).containsExactly(at(1, 5));
        assertThat(reason(request(Filter.in(new Term(POSTCODE.field().under("lower"), "string"), List.of("p 1")))))
                .isEqualTo("no_index");
        assertThat(positions(
                        request(Filter.and(List.of(Filter.in(TAG, List.of("a7")), Filter.in(TAG, List.of("b7")))))))
                .containsExactly(at(0, 7));
        assertThat(((Plan.Rows) client.rows(request(Filter.in(TAG, List.of("a7", "b7"))), List.of(ID))).count())
                .isEqualTo(1);

        Filter pairs = Filter.or(IntStream.range(0, 20_000)
                .mapToObj(i -> Filter.and(List.of(
                        Filter.in(ID, List.of(i)), Filter.in(POSTCODE, List.of("p " + (i - i % 200))))))
                .toList());
        assertThat(positions(request(pairs))).containsExactlyInAnyOrder(at(0, 0), at(2, 0));
    }

    @Test
    void aNewNameMappingCountsAtOnce() throws Exception {
        table = lake.createTable(TableIdentifier.of("db", name), SCHEMA);
        Function<String, String> mapTo = stored -> {
            String mapping = "[{\"field-id\": 1, \"names\": [\"" + stored + "\"]}]";
            table.updateProperties().set("schema.name-mapping.default", mapping).commit();
            return mapping;
        };
        String first = mapTo.apply("a");
        Path withNoIds = folder.resolve("lake/no-ids.parquet");
        var stored = MessageTypeParser.parseMessageType("message m { optional int32 a; optional int32 b; }");
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(withNoIds))
                .withType(stored)
                .build()) {
            writer.write(new SimpleGroup(stored).append("a", 1).append("b", 2));
            writer.write(new SimpleGroup(stored).append("a", 2).append("b", 1));
        }
        files = List.of(DataFiles.builder(table.spec())
                .withPath(withNoIds.toString())
                .withFileSizeInBytes(Files.size(withNoIds))
                .withRecordCount(2)
                .build());
        table.newAppend().appendFile(files.getFirst()).commit();
        cluster.command("follow", name, "lake.db." + name);
        cluster.command("index", "create", name, "id");
        PlanRequest one = request(Filter.in(ID, List.of(1)));
        assertThat(positions(one.withNameMapping(first))).containsExactly(at(0, 0));

        assertThat(positions(one.withNameMapping(mapTo.apply("b")))).containsExactly(at(0, 1));
        assertThat(reason(one.withNameMapping(first))).isEqualTo("snapshot_unknown");
        assertThat(mapTo.apply("a")).isEqualTo(first);
        assertThat(positions(one)).containsExactly(at(0, 0));
    }

    @Test
    void aFileThatIsListedTwiceGetsNoPositions() throws Exception {
        follow("id");
        table.newAppend().appendFile(files.get(0)).commit();
        assertThat(reason(request(Filter.in(ID, List.of(5))))).isEqualTo("snapshot_unknown");
        assertThat(((Plan.Rows) client.rows(request(Filter.in(ID, List.of(5))), List.of(ID))).count())
                .isEqualTo(2);
    }

    @Test
    void aTableOfOurOwnGivesRows() throws Exception {
        try (RESTCatalog served = StockClients.connect(cluster.url(0), Map.of())) {
            table = served.createTable(TableIdentifier.of("default", name), SCHEMA);
            table.newAppend().appendFile(write(0)).commit();
            cluster.command("index", "create", name, "id");
            assertThat(read((Plan.Rows) client.rows(request(Filter.in(ID, List.of(5))), List.of(POSTCODE)), 2))
                    .containsExactly(List.of("p 5", 5L));
        }
    }

    @Test
    void aDeltaTableIsKnownByItsPlaceAndId() throws Exception {
        Path place = folder.resolve("lake/a b/delta");
        Files.createDirectories(place.resolve("_delta_log"));
        try (var out = Files.newOutputStream(place.resolve("x y.parquet"))) {
            ParquetWriter writer = new ParquetWriter(List.of(new Column(1, "Id", Type.Primitive.INT, false)), out);
            IntStream.range(0, 10).forEach(id -> writer.write(new Object[] {id}));
            writer.finish("");
        }
        Files.writeString(place.resolve("_delta_log/00000000000000000000.json"), """
                {"protocol":{"minReaderVersion":1,"minWriterVersion":2}}
                {"metaData":{"id":"one","format":{"provider":"parquet"},"partitionColumns":[],"configuration":{},"schemaString":"%s"}}
                {"add":{"path":"x%%20y.parquet","partitionValues":{},"size":%d,"modificationTime":0,"dataChange":true}}
                """.formatted(
                        "{'type':'struct','fields':[{'name':'Id','type':'integer','nullable':true,'metadata':{}}]}"
                                .replace("'", "\\\""),
                        Files.size(place.resolve("x y.parquet"))));
        cluster.command("follow", name, "--delta", place.toUri().toString());
        cluster.command("index", "create", name, "Id");

        Filter one = Filter.in(new Term(Field.delta("Id"), "int"), List.of(3));
        BiFunction<String, String, PlanRequest> asking = (id, location) ->
                PlanRequest.of(Source.delta(id, location), 0, null, one).withWait(Duration.ofSeconds(10));
        assertThat(positions(asking.apply("one", "file:" + place))).containsExactly("file:" + place + "/x y.parquet#3");
        assertThat(reason(asking.apply("two", "file:" + place))).isEqualTo("snapshot_unknown");
        assertThat(reason(asking.apply("one", "file:" + place + "-copy"))).isEqualTo("not_followed");

        byte[] commit = Files.readAllBytes(place.resolve("_delta_log/%020d.json".formatted(0)));
        CRC32C checksum = new CRC32C();
        checksum.update(commit);
        LongFunction<PlanRequest> proving =
                sum -> PlanRequest.of(Source.delta("one", "file:" + place), 0, commit.length + ":" + sum, one)
                        .withWait(Duration.ofSeconds(10));
        for (int next = 1; next <= 2; next++) {
            assertThat(positions(proving.apply(checksum.getValue()))).hasSize(1);
            assertThat(reason(proving.apply(checksum.getValue() + 1)))
                    .as("a diverged copy")
                    .isEqualTo("snapshot_unknown");
            Files.move(
                    Files.writeString(place.resolve("draft"), "{\"commitInfo\":{}}"),
                    place.resolve("_delta_log/%020d.json".formatted(next)));
        }
    }

    private void follow(String... indexes) throws Exception {
        table = lake.createTable(TableIdentifier.of("db", name), SCHEMA);
        DataFile third = write(2);
        String respelled = "file:" + third.location().replaceFirst("^(file:)?/+", "/");
        files = List.of(
                write(0),
                write(1),
                DataFiles.builder(table.spec()).copy(third).withPath(respelled).build(),
                write(3));
        files.forEach(file -> table.newAppend().appendFile(file).commit());
        cluster.command("follow", "ours_" + name, "lake.db." + name);
        for (String terms : indexes) {
            cluster.command("index", "create", "ours_" + name, terms);
        }
    }

    private DataFile write(int hundred) {
        return StockClients.writeFile(
                table,
                IntStream.range(100 * hundred, 100 * hundred + 100)
                        .mapToObj(id -> new Object[] {id, "p " + id, List.of("a" + id, "b" + id)})
                        .toList());
    }

    private PlanRequest request(Filter filter) {
        return request(table.currentSnapshot(), filter);
    }

    private PlanRequest request(Snapshot snapshot, Filter filter) {
        return PlanRequest.of(
                        Source.iceberg(table.uuid().toString(), table.location()),
                        snapshot.snapshotId(),
                        snapshot.manifestListLocation(),
                        filter)
                .withWait(Duration.ofSeconds(10));
    }

    private String at(int file, int position) {
        return files.get(file).location() + "#" + position;
    }

    private List<String> positions(PlanRequest request) {
        Plan plan = client.positions(request);
        assertThat(plan).isInstanceOf(Plan.Files.class);
        return ((Plan.Files) plan)
                .files().stream()
                        .flatMap(file ->
                                Arrays.stream(file.positions()).mapToObj(position -> file.location() + "#" + position))
                        .toList();
    }

    private String reason(PlanRequest request) {
        return ((Plan.NoHelp) client.positions(request)).reason();
    }

    /** These columns of text, and then the position. */
    private static List<List<Object>> read(Plan.Rows rows, int... ids) {

        MemoryStore store = new MemoryStore();
        store.put("rows", rows.parquet());
        SystemScheduler scheduler = new SystemScheduler();
        ParquetFiles parquet = new ParquetFiles(store, scheduler, new ReadCache(scheduler, 0));
        List<Column> columns = Stream.concat(
                        Arrays.stream(ids).mapToObj(id -> new Column(id, "c" + id, Type.Primitive.STRING, false)),
                        Stream.of(new Column(Integer.MAX_VALUE - 2, "_pos", Type.Primitive.LONG, false)))
                .toList();
        return parquet
                .fetch(
                        parquet.inspectOwn("rows", rows.parquet().length),
                        columns,
                        IntStream.range(0, (int) rows.count()).toArray())
                .stream()
                .map(List::of)
                .toList();
    }

    private static long threads() {
        try (TidemarkClient server =
                TidemarkClient.builder(List.of(URI.create(cluster.url(1)))).build()) {
            return server.get("/v1/stats").get("threads").asLong();
        }
    }
}
