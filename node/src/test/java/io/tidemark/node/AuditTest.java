package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.wire.WireTypes;
import io.tidemark.node.http.Json;
import io.tidemark.node.http.Lane;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import io.tidemark.node.local.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * Takes tables that are large in one dimension each through every route and kind of task, on nodes of the least heap, which exit if
 * that runs out. Every request must succeed or get 413, and beside others it may get 503. With {@code -Dtidemark.audit=full} the
 * dimensions are many times as large. {@link LargestInputsTest} does the same for the requests' own bodies.
 */
@Tag("slow")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AuditTest {
    private static final boolean FULL = "full".equals(System.getProperty("tidemark.audit"));
    private static final int HEAP_MIB = 256;
    private static final int AT_ONCE = size(8, 64);

    /** This list and the next should only shrink. */
    private static final Set<String> ROUTES_NOT_YET_AUDITED = Set.of(
            "DELETE /iceberg/v1/{prefix}/namespaces/{namespace}",
            "DELETE /iceberg/v1/{prefix}/namespaces/{namespace}/tables/{table}",
            "GET /iceberg/v1/{prefix}/namespaces",
            "GET /iceberg/v1/{prefix}/namespaces/{namespace}",
            "GET /v1/calls",
            "GET /v1/columns",
            "GET /v1/files",
            "GET /v1/follows/{table}",
            "GET /v1/imports/{table}",
            "GET /v1/tables/{table}/dropped/rows",
            "HEAD /iceberg/v1/{prefix}/namespaces/{namespace}",
            "POST /iceberg/v1/{prefix}/namespaces",
            "POST /iceberg/v1/{prefix}/namespaces/{namespace}/properties",
            "POST /iceberg/v1/{prefix}/namespaces/{namespace}/register",
            "POST /iceberg/v1/{prefix}/namespaces/{namespace}/tables",
            "POST /iceberg/v1/{prefix}/namespaces/{namespace}/tables/{table}",
            "POST /iceberg/v1/{prefix}/namespaces/{namespace}/tables/{table}/metrics",
            "POST /iceberg/v1/{prefix}/namespaces/{namespace}/tables/{table}/tasks",
            "POST /v1/plans/catalog",
            "POST /v1/tables/{table}/durations",
            "POST /v1/tables/{table}/indexes/{index}/abort",
            "POST /v1/tables/{table}/input",
            "POST /v1/tables/{table}/missing-files");

    /** They need a very large table, a source's deletes, {@code latest_by} or a fault. */
    private static final Set<String> TASKS_NOT_YET_AUDITED = Set.of(
            "ClipPieces",
            "ConfirmBounds",
            "EraseCopies",
            "FetchRows",
            "FindEntries",
            "FindOutranked",
            "FindSuperseded",
            "IndexGaps",
            "IndexRows",
            "JoinDeletedKeys",
            "ListUnnamed",
            "MapPages",
            "MergeClippings",
            "ProbeDeletedKeys",
            "ProbeHashes",
            "ReadBounds",
            "ReadFooters",
            "ReadLiveness",
            "ReadMarkers",
            "ReadReceipts",
            "SourceTask",
            "SumFiles",
            "SurveyFooters",
            "TakeSurvey");

    /** Whether these run depends on when background rounds come. */
    private static final Set<String> TASKS_REACHED_BY_CHANCE =
            Set.of("CarryDeletes", "ListKeptRanges", "MergeDeletes", "ScanUnindexedKeys");

    /**
     * A table has the key {@code id}, the number {@code n}, and these columns.
     *
     * @param values of those columns in a row, as CSV
     * @param terms of an index on them
     */
    private record Shape(
            String name, int rows, int commits, List<String> columns, IntFunction<String> values, List<String> terms) {
        String csv(int commit) {
            String header = columns.stream().map(column -> column.split(" ")[0]).collect(Collectors.joining(","));
            // Each commit writes half of the last one's keys again.
            int first = commit * ((rows + 1) / 2);
            return "id,n," + header + "\n"
                    + joined(rows, "\n", row -> (first + row) + "," + row % 7 + "," + values.apply(first + row));
        }

        @Override
        public String toString() {
            return name;
        }
    }

    private static final int WIDTH = size(500, 10_000);
    private static final int LIST_VALUES = size(50_000, 250_000);
    private static final int TERMS = 256;
    private static final int MOST_INCLUDED = 2000;

    private static final List<Shape> SHAPES = List.of(
            new Shape("rows", size(50_000, 1_000_000), size(3, 8), List.of("v string"), AuditTest::hex, List.of("v")),
            new Shape(
                    "width",
                    size(20, 100),
                    3,
                    IntStream.range(0, WIDTH).mapToObj(n -> "c" + n + " long").toList(),
                    row -> joined(WIDTH, ",", n -> "" + (row + n)),
                    List.of("c0")),
            new Shape(
                    "length",
                    4,
                    3,
                    List.of("v string"),
                    row -> joined(size(512 << 10, 2 << 20) / 9, " ", n -> hex(row + n)),
                    List.of("words(v)")),
            new Shape(
                    "list",
                    2,
                    3,
                    List.of("v list<long>"),
                    row -> "\"[" + joined(LIST_VALUES, ",", n -> "" + (row + n)) + "]\"",
                    List.of("v[]")),
            new Shape(
                    "terms",
                    size(200, 20_000),
                    3,
                    IntStream.range(0, TERMS).mapToObj(n -> "c" + n + " string").toList(),
                    row -> joined(TERMS, ",", n -> hex(row + n)),
                    IntStream.range(0, TERMS).mapToObj(n -> "lower(c" + n + ")").toList()));

    @TempDir
    static Path dir;

    private static LocalCluster cluster;
    private static Api server;

    @BeforeAll
    static void start() throws IOException {
        Files.createDirectories(dir.resolve("lake"));
        cluster = LocalCluster.up(leastHeaps("cluster")
                .serverJvmOptions(List.of("-Dorg.slf4j.simpleLogger.log.io.tidemark.engine.dispatch.TaskBoard=debug"))
                .build());
        server = new Api(cluster.serverUrls().getFirst()).unchecked();
    }

    private static ClusterOptions.Builder leastHeaps(String name) {
        return ClusterOptions.builder(dir.resolve(name))
                .workers(1)
                .workerHeapMib(HEAP_MIB)
                .serverHeapMib(HEAP_MIB)
                .allow(dir.resolve("lake").toString());
    }

    @AfterEach
    void allAreStillThere() throws IOException {
        List<String> ends = new ArrayList<>();
        for (LocalNode node : cluster.nodes()) {
            if (!cluster.runs(node)) {
                ends.add(node.name() + ": "
                        + Files.readAllLines(cluster.log(node.name())).getLast());
                cluster.restart(node.name());
            }
        }
        assertThat(ends).isEmpty();
    }

    @AfterAll
    static void stop() {
        cluster.down();
    }

    @ParameterizedTest
    @FieldSource("SHAPES")
    @Order(1)
    void aTableThatIsLargeInOneDimension(Shape shape) throws IOException {
        Api table = server.createTable(
                shape.name,
                "'key': ['id']",
                Stream.concat(Stream.of("id long", "n long"), shape.columns.stream())
                        .toArray(String[]::new));
        write(table, shape, 0);
        index(table, shape);
        for (int commit = 1; commit < shape.commits; commit++) {
            write(table, shape, commit);
        }
        read(table, shape);
        copy(table, shape);
        change(table, shape);
        keepUp(table, shape);
        describe(table, shape);
        table.dropAsSeen();
    }

    @Test
    @Order(2)
    void manyTables() {
        int count = size(16, 500);
        sideBySide(count, 8, number -> {
            Api table = server.createTable("t" + number, "'key': ['id']", "id long", "n long");
            alone(() -> table.commit("first", table.upload("rows", "id,n\n1,1\n")));
            table.buildIndex("n", "n");
            return table.lookup("n", "{'equals': 1}").ok();
        });
        Stream.of(
                        "/v1/tables",
                        "/v1/stats",
                        "/v1/nodes",
                        "/v1/store",
                        "/metrics",
                        "/iceberg/v1/namespaces/default/tables")
                .forEach(path -> aloneAndAtOnce(() -> server.get(path)));
    }

    /** With no worker, lookups make a run of each such file themselves, and of many at once if the store is distant. */
    @Test
    @Order(2)
    void manyFilesThatAreNotIndexedYet() throws IOException {
        LocalCluster distant = LocalCluster.up(
                leastHeaps("distant").nodeArguments(List.of("--store-delay")).build());
        try {
            Api far = new Api(distant.serverUrls().getFirst()).unchecked();
            Api source = far.createTable("source", "", "v string");
            source.write("v\n" + joined(200_000, "\n", row -> hex(row) + hex(-row)));
            byte[] file =
                    source.with("Accept", Api.PARQUET).get("/rows").response().body();
            Api table = far.createTable("debt", "", "v string");
            table.buildIndex("v", "v");
            distant.kill(distant.workers().getFirst().name());
            Path[] copies = new Path[size(48, 128)];
            for (int copy = 0; copy < copies.length; copy++) {
                copies[copy] = Files.write(dir.resolve("lake/debt-" + copy + ".parquet"), file);
            }
            alone(() -> table.importFiles(copies));

            assertThat(alone(() -> table.lookup("v", "{'prefix': '" + hex(7) + "'}"))
                            .rows())
                    .hasSize(copies.length);
        } finally {
            distant.down();
        }
    }

    /** It goes by what the server has seen, so it needs the tests above, and a step that misses its aim is found too. */
    @Test
    @Order(3)
    void noRouteAndNoKindOfTaskIsMissing() throws IOException {
        Set<String> routes = new TreeSet<>();
        try (TestCluster inProcess = new TestCluster(dir.resolve("routes"))) {
            inProcess.start("both", Map.of()).routes().stream()
                    .filter(route -> route.lane() != Lane.PROBE && route.lane() != Lane.INTERNAL)
                    .forEach(route -> routes.add(route.method() + " " + route.path()));
        }
        routes.remove("* /iceberg/*");
        server.get("/iceberg/v1/config")
                .ok()
                .required("endpoints")
                .forEach(endpoint -> routes.add(endpoint.asText().replace(" ", " /iceberg")));
        Set<String> tasks =
                WireTypes.TASKS.stream().map(Class::getSimpleName).collect(Collectors.toCollection(TreeSet::new));

        routes.removeAll(
                found("route=\"([^\"]+)\",status=\"2", server.get("/metrics").text()));
        tasks.removeAll(found(
                "(\\w+) took \\d+ ms on",
                Files.readString(cluster.log(cluster.servers().getFirst().name()))));

        tasks.removeAll(TASKS_REACHED_BY_CHANCE);

        assertThat(routes).isSubsetOf(ROUTES_NOT_YET_AUDITED);
        assertThat(tasks).isSubsetOf(TASKS_NOT_YET_AUDITED);
    }

    private static void write(Api table, Shape shape, int commit) {
        String csv = shape.csv(commit);
        Api.Reply part = alone(() -> table.upload("rows", csv));
        alone(() -> table.post("/input/check", "{'parts': [" + part.ok().get("part") + "]}"));
        alone(() -> table.commit("write" + commit, part)).ok();
    }

    private static void index(Api table, Shape shape) {
        List<String> payload = shape.columns.stream()
                .map(column -> column.contains("list<") ? "id" : column.split(" ")[0])
                .limit(MOST_INCLUDED)
                .toList();
        for (Map<String, Object> index : List.<Map<String, Object>>of(
                Map.of("name", "id", "columns", List.of("id"), "layout", "hash"),
                Map.of("name", "n", "columns", List.of("n")),
                Map.of("name", "terms", "columns", shape.terms),
                Map.of("name", "covering", "columns", List.of("n"), "include", payload))) {
            String definition = Json.MAPPER.valueToTree(index).toString();
            alone(() -> table.postExactly("/estimates", definition));
            Api tagged = table.tagged();
            alone(() -> tagged.postExactly("/indexes", definition));
        }
        for (String index : indexesOf(table)) {
            JsonNode outcome = table.awaitOutcome(index);
            if (!outcome.get("state").asText().equals("ready")) {
                assertThat(outcome.path("reason").asText()).containsAnyOf("memory", "too long", "too large");
            }
        }
    }

    private static void read(Api table, Shape shape) {
        for (String format :
                List.of("application/json", "text/csv", Api.PARQUET, "application/vnd.apache.arrow.stream")) {
            Api as = table.with("Accept", format);
            aloneAndAtOnce(() -> as.get("/rows?limit=50000"));
            aloneAndAtOnce(() -> as.lookup("n", "{'equals': 1, 'limit': 50000}"));
        }
        aloneAndAtOnce(() -> table.post("/scan", "{'limit': 3}"));
        aloneAndAtOnce(() -> table.lookup("id", "{'equals': 1}"));
        aloneAndAtOnce(() -> table.post("/query", "{'scan': true, 'order_by': [{'column': 'n'}], 'limit': 3}"));
        aloneAndAtOnce(
                () -> table.post("/query", "{'scan': true, 'count': true, 'where': {'column': 'n', 'above': 0}}"));
        for (String index : indexesOf(table)) {
            if (isReady(table, index)) {
                if (!index.equals("id")) {
                    aloneAndAtOnce(() -> table.lookup(index, "{'unbounded': true, 'limit': 1000}"));
                    aloneAndAtOnce(() -> table.lookup(index, "{'unbounded': true, 'count': true}"));
                }
                Api.Reply verdict = alone(() -> table.post("/indexes/" + index + "/verify", "{}"));
                assertThat(verdict.status() == 413 || verdict.ok().get("exact").asBoolean())
                        .as(verdict::text)
                        .isTrue();
            }
        }
        String ofIceberg = "/iceberg/v1/namespaces/default/tables/" + shape.name;
        aloneAndAtOnce(() -> server.get(ofIceberg));
        aloneAndAtOnce(() -> server.post(ofIceberg + "/plan", "{'filter': {'type': 'eq', 'term': 'n', 'value': 1}}"));
    }

    private static void change(Api table, Shape shape) {
        int rows = Math.min(shape.rows, 100_000);
        Api.Reply updates = alone(() -> table.upload("updates", "id,n\n" + joined(rows, "\n", id -> id + ",2")));
        aloneAndAtOnce(() -> table.commit("update", updates));
        Api.Reply deletes =
                alone(() -> table.upload("deletes", "id\n" + joined((rows + 3) / 4, "\n", id -> "" + 4 * id)));
        alone(() -> table.commit("delete", deletes));
        alone(() -> table.post("/deletes", "{'request_id': 'where', 'column': 'n', 'equals': 1}"));
        alone(() -> table.tagged().post("/columns", "{'name': 'more', 'type': 'int'}"));
    }

    /** An import, and an upsert of a file in place. */
    private static void copy(Api table, Shape shape) throws IOException {
        Api.Reply rows = alone(() -> table.with("Accept", Api.PARQUET).get("/rows?limit=" + shape.rows));
        if (rows.status() == 200) {
            Path folder = Files.createDirectories(dir.resolve("lake").resolve(shape.name));
            Files.write(folder.resolve("rows.parquet"), rows.response().body());
            Path upsert = Files.write(
                    dir.resolve("lake").resolve(shape.name + ".parquet"),
                    rows.response().body());
            String name = shape.name + "_copy";
            Api tagged = server.tagged();
            if (alone(() -> tagged.post(
                                    "/v1/imports", "{'table': '%s', 'source': '%s'}".formatted(name, folder.toUri())))
                            .status()
                    == 200) {
                server.table(name).buildIndex("n", "n");
                server.table(name).dropAsSeen();
            }
            String commit = "{'request_id': 'file', 'upsert': true, 'files': ['" + upsert.toUri() + "']}";
            aloneAndAtOnce(() -> table.post("/commits", commit));
            follow(shape, rows.response().body());
        }
    }

    private static void keepUp(Api table, Shape shape) {
        alone(() -> table.post("/map", "{}"));
        alone(() -> table.post("/compact", "{'purge': true}"));
        alone(() -> table.asSeenNow().post("/alter", "{'retain_seconds': 3600}"));
        alone(() -> table.post("/clean", "{}"));
        alone(() -> table.post("/repair", "{}"));
        alone(() -> table.post("/indexes/n/limit", "{'max_rows_per_second': null}"));
        alone(() -> server.post(
                "/v1/backups", "{'uri': '" + dir.resolve("lake/backup").toUri() + "'}"));
        alone(() -> table.asSeenNow().delete("/indexes/n"));
    }

    /** The same file in a Delta table. */
    private static void follow(Shape shape, byte[] file) throws IOException {
        Path folder = Files.createDirectories(dir.resolve("lake").resolve(shape.name + "-delta/_delta_log"))
                .getParent();
        Files.write(folder.resolve("rows.parquet"), file);
        String fields = Stream.concat(Stream.of("id long", "n long"), shape.columns.stream())
                .map(column -> column.replace(
                                " list<long>", " {'type':'array','elementType':'long','containsNull':true}")
                        .replaceFirst(" (\\w+)$", " '$1'")
                        .split(" "))
                .map(column -> "{'name':'%s','type':%s,'nullable':true,'metadata':{}}".formatted(column[0], column[1]))
                .collect(Collectors.joining(","));
        Files.writeString(folder.resolve("_delta_log/00000000000000000000.json"), """
                {'protocol':{'minReaderVersion':1,'minWriterVersion':2}}
                {'metaData':{'id':'%s','format':{'provider':'parquet','options':{}},'partitionColumns':[],'configuration':{},'schemaString':'%s'}}
                {'add':{'path':'rows.parquet','partitionValues':{},'size':%d,'modificationTime':1,'dataChange':true}}
                """.formatted(
                        shape.name, ("{'type':'struct','fields':[" + fields + "]}").replace("'", "\\'"), file.length)
                .replace('\'', '"'));
        String name = shape.name + "_followed";
        Api tagged = server.tagged();
        if (alone(() -> tagged.post("/v1/follows", "{'table': '%s', 'delta': '%s'}".formatted(name, folder.toUri())))
                        .status()
                == 200) {
            Api table = server.table(name);
            table.buildIndex("n", "n");
            aloneAndAtOnce(() -> table.lookup("n", "{'equals': 2, 'limit': 1000}"));
            String source =
                    "'source': {'format': 'delta', 'id': '%s', 'location': '%s'}".formatted(shape.name, folder.toUri());
            aloneAndAtOnce(() -> server.post("/v1/plans/indexes", "{" + source + "}"));
            aloneAndAtOnce(() -> server.post("/v1/plans/tables", "{" + source + "}"));
            aloneAndAtOnce(() -> server.post(
                    "/v1/plans",
                    "{" + source + ", 'snapshot_id': 0, 'filter': {'field': 2, 'type': 'long', 'in': [2]}}"));
            table.dropAsSeen();
        }
    }

    private static void describe(Api table, Shape shape) {
        aloneAndAtOnce(
                () -> table.get("/missing-files?place=" + dir.resolve("lake").toUri()));
        aloneAndAtOnce(() -> table.get("/dropped"));
        aloneAndAtOnce(() -> server.head("/iceberg/v1/namespaces/default/tables/" + shape.name));
        Stream.of("", "/spec", "/indexes", "/timeline", "/unerased", "/index-use", "/commit-latency")
                .forEach(path -> aloneAndAtOnce(() -> table.get(path)));
    }

    private static List<String> indexesOf(Api table) {
        return table.get("/indexes").ok().required("indexes").findValuesAsText("name");
    }

    private static boolean isReady(Api table, String index) {
        return table.get("/indexes/" + index).ok().get("state").asText().equals("ready");
    }

    /** Work that came before may still hold memory, so a 503 is repeated, but it must not stay. */
    private static Api.Reply alone(Supplier<Api.Reply> request) {
        Api.Reply reply = Api.eventually().until(request::get, got -> !isTurnedAway(got));
        assertThat(reply.status()).as(() -> describe(reply)).isIn(200, 204, 413);
        if (reply.status() == 413) {
            System.out.println("Refused: " + describe(reply));
        }
        return reply;
    }

    private static void aloneAndAtOnce(Supplier<Api.Reply> request) {
        sideBySide(AT_ONCE, AT_ONCE, _ -> besideOthers(request));
        alone(request);
    }

    /** A reply that has begun is cut, where an earlier refusal would have been a 503. */
    private static boolean besideOthers(Supplier<Api.Reply> request) {
        try {
            Api.Reply reply = request.get();
            if (!isTurnedAway(reply)) {
                assertThat(reply.status()).as(() -> describe(reply)).isIn(200, 204, 413);
            }
            return true;
        } catch (UncheckedIOException cut) {
            return false;
        }
    }

    /** Iceberg clients are told of it under another status. */
    private static boolean isTurnedAway(Api.Reply reply) {
        return reply.status() == 503 || (reply.status() != 200 && reply.text().contains("overloaded"));
    }

    private static String describe(Api.Reply reply) {
        return reply.response().uri().getPath() + " " + reply.text();
    }

    private static void sideBySide(int count, int atOnce, IntFunction<Object> work) {
        try (SystemScheduler threads = new SystemScheduler()) {
            threads.map(IntStream.range(0, count).boxed().toList(), atOnce, work::apply);
        }
    }

    private static Set<String> found(String pattern, String text) {
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .collect(Collectors.toSet());
    }

    private static String hex(int number) {
        return HexFormat.of().toHexDigits(number * 0x9E3779B1);
    }

    private static String joined(int count, String separator, IntFunction<String> text) {
        return IntStream.range(0, count).mapToObj(text).collect(Collectors.joining(separator));
    }

    private static int size(int quick, int full) {
        return FULL ? full : quick;
    }
}
