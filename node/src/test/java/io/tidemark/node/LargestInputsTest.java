package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.FeatureLevel;
import io.tidemark.node.http.Json;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import java.io.ByteArrayInputStream;
import java.io.SequenceInputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Sends every route its largest inputs, alone and many at once, to a server that exits if its heap runs out. */
@Tag("slow")
class LargestInputsTest {
    private static final int HEAP_MIB = 256;
    private static final int MOST_AT_ONCE = 16;
    private static final int LARGEST_UPLOAD = 2 << 20;
    private static final int SMALL_BODY = 8 << 10;
    private static final int SMALL_UPLOAD = 100 << 10;
    private static final String BLANKS = "«" + " ".repeat(1024) + "»";
    private static final String SHARED_TABLE = "shared";
    private static final String ICEBERG = "/iceberg/v1/{prefix}/namespaces";

    /**
     * A route and a body, in which the part in angle quotes repeats, with its number for each #. A route that reads no body has none
     * here, and is sent blanks. T is a table's path, I an index's, and N that of Iceberg's namespaces.
     */
    private static final List<Input> INPUTS = """
            GET /health
            GET /metrics
            GET /v1/calls
            GET /v1/columns
            GET /v1/files
            GET /v1/follows/{table}
            GET /v1/imports/{table}
            GET /v1/nodes
            GET /v1/stats
            GET /v1/store
            GET /v1/tables
            GET T
            GET T/commit-latency
            GET T/dropped
            GET T/dropped/rows
            GET T/index-use
            GET T/indexes
            GET T/rows
            GET T/spec
            GET T/timeline
            GET T/unerased
            GET I
            DELETE I
            DELETE T
            POST T/scan {'columns': [«'c#',»'id']}
            POST I/abort
            POST I/limit {'max_rows_per_second': «9»}
            POST I/verify {'at': [«[],»[]]}
            POST I/lookup {'in': [«'#',»'a']}
            POST I/lookup {'in': [«['#',#],»['a',1]], 'count': true, 'explain': true}
            POST I/lookup {'equals': ['«ΐ»', 1]}
            POST I/lookup {'from': '«a»', 'descending': true}
            POST I/lookup {'prefix': 'a', 'columns': [«'id',»'id']}
            POST I/lookup {'prefix': 'a', 'after': '«AAAA»'}
            POST T/query {'where': {'column': 'id', 'in': [«'#',»'a']}, 'scan': true}
            POST T/query {'where': {'or': [«{'column': 'id', 'prefix': '#'},»{'and': []}]}, 'scan': true}
            POST T/query {'where': «{'not': »{}}
            POST T/query {'where': {'column': 'upper(id)', 'from': '«ΐ»'}, 'scan': true}
            POST T/query {'order_by': [«{'column': 'id'},»{'column': 'id'}], 'scan': true}
            POST T/indexes {'name': 'more', 'columns': [«'id',»'id']}
            POST T/indexes {'name': 'more', 'columns': ['«upper(»id)']}
            POST T/columns {'name': 'more', 'type': 'struct<«f#:int,»f:int>'}
            POST T/columns {'name': 'more', 'type': '«list<»int>'}
            POST T/commits {'request_id': 'UNIQUE', 'parts': [«'PLUSES',»'a']}
            POST T/commits {'request_id': 'UNIQUE', 'parts': [«'p2.t.#.1-1',»'a']}
            POST T/commits {'request_id': 'UNIQUE', 'files': [«'LAKE#.parquet',»'LAKE']}
            POST T/commits {'request_id': 'UNIQUE', 'files': [«'LAKEDEEP#',»'a']}
            POST T/input/check {'parts': [«'PLUSES',»'a']}
            POST T/input/check {'missing': [«'id',»'id']}
            POST T/input {'guessed': [«'id',»'id']}
            GET T/missing-files
            POST T/missing-files {'accept': [«'LAKE#',»'LAKE']}
            POST T/durations {'units': {«'f#':'s',»'n':'s'}}
            POST T/deletes {'request_id': 'UNIQUE', 'column': 'n', 'in': [«#,»0]}
            POST T/deletes {'request_id': 'UNIQUE', 'column': 'upper(id)', 'equals': '«ΐ»'}
            POST T/parts id,n,tags|«#,#,|»
            POST T/parts id,n,tags|«a»,1,|
            POST T/parts id,n,tags|a,1,'[«''#'',»''a'']'|
            POST T/parts id«,c#»|
            POST T/compact {'purge': [«{},»{}]}
            POST T/clean {'purge': [«{},»{}]}
            POST T/alter {'source': '«a.»a'}
            POST T/estimates {'name': 'more', 'columns': [«'id',»'id']}
            POST T/map {'a': [«{},»{}]}
            POST T/repair {'give_up': [«'LAKE#',»'LAKE']}
            POST /v1/tables {'name': 'NEW', 'columns': [«{'name':'c#','type':'int'},»{'name':'c','type':'int'}]}
            POST /v1/follows {'table': 'NEW', 'delta': 'LAKE«a/»'}
            POST /v1/imports {'table': 'NEW', 'source': [«'LAKE#',»'LAKE']}
            POST /v1/imports {'table': 'NEW', 'source': 'LAKE', 'indexes': [«{'name':'i#','columns':['a']},»{}]}
            POST /v1/plans {'source': {'format':'delta','id':'a','location':'LAKE'}, 'snapshot_id': 1, 'filter': {'field':1,'type':'long','in':[«#,»0]}}
            POST /v1/plans/tables {'source': {'format':'delta','id':'a','location':'LAKE«a/»'}}
            POST /v1/plans/catalog {'source': {'format':'iceberg','id':'a','location':'LAKE'}, 'name': '«a.»a'}
            POST /v1/plans/indexes {'source': {'format':'delta','id':'a','location':'LAKE«a/»'}}
            POST /v1/backups {'uri': 'LAKE«a/»'}
            POST /internal/v1/call
            POST /internal/v1/greeting
            POST /internal/v1/calls
            POST /internal/v1/index-use
            POST /internal/v1/introduction
            POST /internal/v1/piece
            GET /iceberg/v1/config
            POST /iceberg/imports {'table': 'NEW', 'format': 'iceberg', 'source': 'LAKE«a/»'}
            POST /iceberg/exports {'table': '«a@»', 'at': 1}
            GET N
            POST N {'namespace': ['NEW'], 'properties': {«'p#':'',»'p':''}}
            POST N {'namespace': [«'a',»'a']}
            GET N/{namespace}
            HEAD N/{namespace}
            DELETE N/{namespace}
            POST N/{namespace}/properties {'removals': [«'p#',»'p']}
            POST N/{namespace}/register {'name': 'NEW', 'metadata-location': 'LAKE«a/»'}
            GET N/{namespace}/tables
            POST N/{namespace}/tables {'name': 'NEW', 'schema': {'type':'struct','fields':[«{'id':1#,'name':'c#','type':'int','required':false},»{'id':1,'name':'c','type':'int','required':false}]}}
            GET N/{namespace}/tables/{table}
            HEAD N/{namespace}/tables/{table}
            DELETE N/{namespace}/tables/{table}
            POST N/{namespace}/tables/{table} {'requirements': [], 'updates': [{'action':'set-properties','updates':{«'p#':'',»'p':''}}]}
            POST N/{namespace}/tables/{table}/plan {'filter': {'type':'in','term':'id','values':[«'#',»'a']}}
            POST N/{namespace}/tables/{table}/plan {'filter': {'type':'eq','term':'id','value':'«ΐ»'}}
            POST N/{namespace}/tables/{table}/tasks {'plan-task': '[«[],»[]]'}
            POST N/{namespace}/tables/{table}/metrics {'report-type': 'scan-report', 'projected-field-ids': [«#,»0]}
            """.lines().map(Input::of).toList();

    private record Input(String method, String path, String body) {
        static Input of(String line) {
            String[] words = line.split(" ", 3);
            String path = words[1].replaceFirst("^I", "T/indexes/{index}")
                    .replaceFirst("^T", "/v1/tables/{table}")
                    .replaceFirst("^N", ICEBERG);
            return new Input(words[0], path, words.length > 2 ? words[2] : BLANKS);
        }

        String route() {
            return method + " " + path;
        }

        Lane lane() {
            return lanes.getOrDefault(route(), path.startsWith("/iceberg/") ? Lane.CATALOG : Lane.INTERNAL);
        }

        byte[] bodyOf(int size, String table) {
            String[] pieces = body.replace('\'', '"')
                    .replace('|', '\n')
                    .replace("PLUSES", "a+".repeat(100_000))
                    .replace("DEEP", "a/".repeat(2000))
                    .replace("NEW", table + "_new")
                    .replace("LAKE", dir.resolve("lake").toUri() + "/")
                    .split("[«»]", -1);
            ByteBuffer bytes = ByteBuffer.allocate(size).put(utf8(pieces[0]));
            byte[] end = utf8(pieces[2]);
            boolean numbered = pieces[1].contains("#");
            byte[] next = utf8(pieces[1].replace("#", "0"));
            for (int i = 1; bytes.remaining() >= next.length + end.length; i++) {
                bytes.put(next);
                next = numbered ? utf8(pieces[1].replace("#", Integer.toString(i))) : next;
            }
            return Arrays.copyOf(bytes.put(end).array(), bytes.position());
        }
    }

    private static final HttpClient CLIENT =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @TempDir
    static Path dir;

    private static Map<String, Lane> lanes;
    private static LocalCluster cluster;
    private static Api server;
    private static int tables;
    private static int requests;

    @BeforeAll
    static void start() {
        try (TestCluster inProcess = new TestCluster(dir.resolve("routes"))) {
            lanes = inProcess.start("both", Map.of()).routes().stream()
                    .collect(Collectors.toMap(route -> route.method() + " " + route.path(), Route::lane));
        }

        cluster = LocalCluster.up(ClusterOptions.builder(dir.resolve("cluster"))
                .workers(1)
                .workerHeapMib(HEAP_MIB)
                .serverHeapMib(HEAP_MIB)
                .allow(dir.resolve("lake").toString())
                .build());
        server = new Api(cluster.serverUrls().getFirst());
        createTable(SHARED_TABLE);
    }

    @AfterEach
    void allAreStillThere() {
        cluster.nodes().forEach(node -> new Api(node.url()).get("/health").ok());
    }

    @AfterAll
    static void stop() {
        cluster.down();
    }

    /** The status page's files are left out, since their lane takes no body. */
    @Test
    void everyRouteHasAnInput() {
        Stream<String> own = lanes.keySet().stream()
                .filter(route -> lanes.get(route) != Lane.PROBE && !route.equals("* /iceberg/*"));
        Stream<String> ofIceberg = Json.parse(
                        send("GET", "/iceberg/v1/config", new byte[0]).join().body())
                .required("endpoints")
                .valueStream()
                .map(endpoint -> endpoint.asText().replace(" ", " /iceberg"));

        assertThat(INPUTS)
                .map(Input::route)
                .containsAll(Stream.concat(own, ofIceberg).toList());
    }

    @ParameterizedTest
    @FieldSource("INPUTS")
    void getsAnAnswerOrARefusal(Input input) {

        boolean readsBody = !input.body().equals(BLANKS);
        boolean ownTable = !input.method().matches("GET|HEAD");
        String table = ownTable ? "t" + tables++ : SHARED_TABLE;

        if (ownTable && input.path().contains("{table}")) {
            createTable(table);
        }
        Lane lane = input.lane();
        int size = (int) Math.min(lane.maxBodyBytes(), lane == Lane.UPLOAD ? LARGEST_UPLOAD : HEAP_MIB << 19);

        while (sendAlone(input, table, size) == 413 && size > SMALL_BODY) {
            size /= readsBody ? 2 : 1024;
        }
        if (readsBody) {
            sendAtOnce(input, table, size, Math.min(MOST_AT_ONCE, (HEAP_MIB << 20) / size));
        } else {
            sendAtOnce(input, table, 0, MOST_AT_ONCE);
        }
        if (lane == Lane.UPLOAD) {
            // Each is too small to claim much, but many times its size once it is decoded.
            sendAtOnce(input, table, Math.min(size, SMALL_UPLOAD), lane.maxConcurrent());
        }
    }

    @Test
    void manyUploadsOfOneRowToAWideTableGetAnAnswerOrARefusal() {
        server.createTable(
                "wide",
                "",
                IntStream.range(0, 4000).mapToObj(i -> "c" + i + " string").toArray(String[]::new));

        assertThat(sendAtOnce(Input.of("POST T/parts c0|«a|»"), "wide", 5, Lane.UPLOAD.maxConcurrent()))
                .contains(200);
    }

    private static void createTable(String name) {
        Api table = server.createTable(name, "'key': ['id']", "id string", "n long", "tags list<string>");
        table.write("id,n,tags\na,1,\n");
        table.buildIndex("i", "upper(id)", "n");
        table.buildIndex("tag", "tags[]");
    }

    /** The requests before may not have given their memory back yet. */
    private static int sendAlone(Input input, String table, int size) {
        return Api.eventually().until(() -> sendAtOnce(input, table, size, 1).getFirst(), status -> status != 503);
    }

    /** Returns the statuses. */
    private static List<Integer> sendAtOnce(Input input, String table, int size, int count) {
        byte[] body = input.bodyOf(size, table);
        String path = input.path()
                .replace("{prefix}/", "")
                .replace("{namespace}", "default")
                .replace("{table}", table)
                .replace("{index}", "i");
        List<HttpResponse<byte[]>> replies =
                Stream.generate(() -> send(input.method(), path, body)).limit(count).toList().stream()
                        // A server that is short of memory cuts off a client that is slow, as each of very many is.
                        .flatMap(reply -> count == 1
                                ? Stream.of(reply.join())
                                : reply.handle((got, _) -> Stream.ofNullable(got))
                                        .join())
                        .toList();

        return replies.stream().map(LargestInputsTest::statusOf).toList();
    }

    /** Iceberg clients are told of both refusals under other statuses. */
    private static int statusOf(HttpResponse<byte[]> reply) {
        String start = new String(reply.body(), 0, Math.min(reply.body().length, 300), StandardCharsets.UTF_8);
        if (start.contains("This server is overloaded")) {
            return 503;
        }
        assertThat(reply.statusCode()).as(() -> start).isNotEqualTo(500);
        return start.contains("has too many values") ? 413 : reply.statusCode();
    }

    private static CompletableFuture<HttpResponse<byte[]>> send(String method, String path, byte[] body) {
        // Copies of one commit would wait for each other.
        int headBytes = Math.min(body.length, 32);
        byte[] head = new String(body, 0, headBytes, StandardCharsets.ISO_8859_1)
                .replace("UNIQUE", "%06d".formatted(requests++))
                .getBytes(StandardCharsets.ISO_8859_1);
        // The client's own publisher of arrays would copy the body for each request.
        HttpRequest.BodyPublisher publisher = body.length == 0
                ? HttpRequest.BodyPublishers.noBody()
                : HttpRequest.BodyPublishers.fromPublisher(
                        HttpRequest.BodyPublishers.ofInputStream(() -> new SequenceInputStream(
                                new ByteArrayInputStream(head),
                                new ByteArrayInputStream(body, headBytes, body.length - headBytes))),
                        body.length);
        return CLIENT.sendAsync(
                HttpRequest.newBuilder(URI.create(server.url() + path))
                        .method(method, publisher)
                        .header("Content-Type", path.endsWith("/parts") ? "text/csv" : Json.MEDIA_TYPE)
                        .header("Tidemark-Level", Integer.toString(FeatureLevel.NEWEST))
                        .timeout(Duration.ofMinutes(3))
                        .build(),
                HttpResponse.BodyHandlers.ofByteArray());
    }

    private static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
