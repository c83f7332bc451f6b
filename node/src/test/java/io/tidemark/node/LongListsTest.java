package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.SystemScheduler;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows whose entries are many times their size, on a server and a worker that exit if their heaps run out. */
@Tag("slow")
class LongListsTest {
    private static final List<Column> COLUMNS = Schemas.create(
                    List.of(
                            new ColumnDefinition("id", "long", false),
                            new ColumnDefinition("note", "string", false),
                            new ColumnDefinition("codes", "list<long>", false)),
                    List.of())
            .columns();
    private static final String COVERING = "'columns': ['codes[]'], 'include': ['note']";

    @TempDir
    static Path dir;

    private static LocalCluster cluster;
    private static Api server;
    private static int tables;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.up(ClusterOptions.builder(dir.resolve("cluster"))
                .workers(1)
                .workerHeapMib(400)
                .serverHeapMib(320)
                .allow(dir.resolve("lake").toString())
                .build());
        server = new Api(cluster.serverUrls().getFirst());
    }

    @AfterEach
    void allAreStillThere() {
        cluster.nodes().forEach(node -> new Api(node.url()).get("/health").ok());
    }

    @AfterAll
    static void stop() {
        cluster.down();
    }

    @Test
    void theIndexesThatALongListDoesNotTakeLeaveRoomForTheRestOfAnOr() {
        Api table = server.createTable("either", "", "id long", "shipment string", "depot string");
        table.write("id,shipment,depot\n1,%036d,EDI\n2,x,GLA\n3,y,EDI\n".formatted(5));
        table.buildIndex("depot", "depot");
        table.buildIndex("shipment", "shipment");
        table.buildIndex("shipment_id", "shipment", "id");
        List<String> shipments =
                LongStream.range(0, 41_000).mapToObj("'%036d'"::formatted).toList();

        assertThat(table.post(
                                "/query",
                                "{'where': {'or': [{'column': 'shipment', 'in': %s}, {'column': 'depot', 'equals': 'GLA'}]}}"
                                        .formatted(shipments))
                        .column("id"))
                .containsExactly("1", "2");
    }

    @ParameterizedTest
    @ValueSource(strings = {COVERING, "'columns': ['codes[]', 'note']"})
    void uploadsThatMultiplyAreTaken(String index) {
        Api table = tableWith(index);
        byte[] file = parquet(LongStream.range(0, 1000)
                .mapToObj(id -> row(id, 1000, LongStream.range(100 * id, 100 * id + 100))));

        assertThat(atOnce(4, () -> table.upload("rows", Api.PARQUET, file).status()))
                .isSubsetOf(200, 503);
        table.commit("all", table.upload("rows", Api.PARQUET, file)).ok();

        assertThat(idsWith(table, 99_999)).containsExactly("999");
        table.delete("").ok();
    }

    @Test
    void oneRowWithMoreEntriesThanAnyHeapIsUploadedFoundAndIndexed() {
        Api table = tableWith(COVERING);
        byte[] file = parquet(Stream.of(row(1, 50_000, LongStream.range(0, 10_000)), row(2, 1, LongStream.of(-7))));

        table.commit("all", table.upload("rows", Api.PARQUET, file)).ok();

        assertThat(table.lookup("code", "{'equals': -7, 'columns': ['note']}").column("note"))
                .containsExactly("x");
        awaitNoDebt(table);
        assertThat(idsWith(table, 9_999)).containsExactly("1");
        assertThat(table.post("/indexes/code/verify", "{}").ok().get("exact").asBoolean())
                .isTrue();
        table.delete("").ok();
    }

    @Test
    void aListOfMillionsStopsNeitherLookupsNorItsIndex() throws IOException {
        Api table = tableWith("'columns': ['codes[]']");
        LongStream someTwice = LongStream.range(0, 3_100_000).map(code -> code % 3_000_000);
        Path file = Files.write(
                Files.createDirectories(dir.resolve("lake")).resolve("long.parquet"),
                parquet(Stream.of(row(1, 1, someTwice), row(2, 1, LongStream.of(-7)))));

        table.importFiles(file).ok();

        assertThat(atOnce(8, () -> idsWith(table, -7))).containsOnly(List.of("2"));
        awaitNoDebt(table);
        assertThat(idsWith(table, 5)).containsExactly("1");
        table.delete("").ok();
    }

    private static Api tableWith(String index) {
        Api table = server.createTable("t" + tables++, "", "id long", "note string", "codes list<long>");
        table.post("/indexes", "{'name': 'code', " + index + "}").ok();
        table.awaitOutcome("code");
        return table;
    }

    private static void awaitNoDebt(Api table) {
        Api.eventually()
                .until(() -> table.get("/indexes/code").ok().get("debt_files").asInt() == 0);
    }

    private static List<String> idsWith(Api table, long code) {
        return table.lookup("code", "{'equals': " + code + ", 'columns': ['id']}")
                .column("id");
    }

    private static <T> List<T> atOnce(int count, Supplier<T> request) {
        try (SystemScheduler threads = new SystemScheduler()) {
            return threads.map(Collections.nCopies(count, request), count, Supplier::get);
        }
    }

    private static Object[] row(long id, int noteLength, LongStream codes) {
        return new Object[] {id, "x".repeat(noteLength), codes.boxed().toList()};
    }

    private static byte[] parquet(Stream<Object[]> rows) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(COLUMNS, bytes);
        rows.forEach(writer::write);
        writer.finish("unused");
        return bytes.toByteArray();
    }
}
