package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.SystemScheduler;
import io.tidemark.node.http.Json;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Small requests whose work grows far beyond them, against a server of the least heap, which exits if that runs out. */
@Tag("slow")
class GrowingWorkTest {
    @TempDir
    static Path dir;

    private static LocalCluster cluster;
    private static Api server;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.up(ClusterOptions.builder(dir)
                .workers(1)
                .workerHeapMib(400)
                .serverHeapMib(256)
                .build());
        server = new Api(cluster.serverUrls().getFirst());
    }

    @AfterEach
    void itIsStillThere() {
        cluster.nodes().forEach(node -> new Api(node.url()).get("/health").ok());
    }

    @AfterAll
    static void stop() {
        cluster.down();
    }

    @Test
    void conditionsShareTheKeysOfALongText() {
        Api table = server.createTable("conditions", "", "id long", "note string");
        table.write("id,note\n1," + "log line. ".repeat(50_000) + "\n2,see WORD199.\n");
        String any = joined(200, ",", n -> "{'column': 'lower(note)', 'contains': 'word" + n + ".'}");

        assertThat(table.post("/query", "{'where': {'or': [" + any + "]}, 'scan': true}")
                        .column("id"))
                .containsExactly("2");
    }

    @Test
    void anOrderWhoseKeysCanNeverFitIsRefused() {
        Api table = server.createTable("orders", "", "id long", "note string");
        table.write("id,note\n1," + "log line. ".repeat(300_000) + "\n");
        IntFunction<String> query = terms -> "{'columns': ['id'], 'scan': true, 'order_by': ["
                + joined(
                        terms,
                        ",",
                        n -> "{'column': '" + function(n) + "(" + function(n / 3) + "(" + function(n / 9)
                                + "(note)))'}")
                + "]}";

        assertThat(table.post("/query", query.apply(16)).fails(413, "too_large"))
                .contains("orders its rows");
        assertThat(table.post("/query", query.apply(1)).column("id")).containsExactly("1");
    }

    @Test
    void aLongTextIsSoughtByAFewOfItsTrigrams() {
        Api table = server.createTable("trigrams", "", "id long", "name string");
        table.write("id,name\n1,Smith\n");
        table.buildIndex("name", "trigrams(name)");

        assertThat(table.lookup("name", "{'contains': '" + "abcde".repeat(1_000_000) + "'}")
                        .rows())
                .isEmpty();
    }

    @Test
    void scansAtOnceClaimTheKeysByWhichTheySkipFiles() {
        Api table = server.createTable("pairs", "", "a long", "b long", "z long");
        table.write("a,b,z\n1,1,0\n900,900,0\n");
        table.buildIndex("ab", "a", "b");
        String values = joined(300, ",", Integer::toString);
        String query = "{'scan': true, 'where': {'or': [{'column': 'z', 'above': 0}, {'and': [{'column': 'a', 'in': ["
                + values + "]}, {'column': 'b', 'in': [" + values + "]}]}]}}";

        assertThat(atOnce(30, _ -> table.post("/query", query).status()))
                .isSubsetOf(200, 503)
                .contains(200);
    }

    @Test
    void anEstimateSamplesAsManyElementsAsFit() {
        Api table = server.createTable("lists", "", "tags list<int>");
        for (int file = 0; file < 8; file++) {
            int first = file * 8192 * 40;
            table.write("tags\n"
                    + joined(8192, "\n", row -> "\"[" + joined(40, ",", n -> "" + (first + row * 40 + n)) + "]\""));
        }

        assertThat(table.post("/estimates", "{'name': 'tags', 'columns': ['tags[]']}")
                        .ok()
                        .get("rows")
                        .asLong())
                .isEqualTo(8 * 8192);
    }

    @Test
    void anIndexHasNoMoreTermsThanAWorkerCanRead() {
        Api table = server.createTable("terms", "", "attrs map<string,string>");
        table.write("attrs\n{}\n");
        IntFunction<String[]> terms = count ->
                IntStream.range(0, count).mapToObj(n -> "attrs['k" + n + "']").toArray(String[]::new);
        String tooMany = Json.object()
                .put("name", "more")
                .set("columns", Json.MAPPER.valueToTree(terms.apply(257)))
                .toString();

        table.buildIndex("most", terms.apply(256));
        assertThat(table.tagged().postExactly("/indexes", tooMany).fails(413, "too_large"))
                .contains("256 terms");
        table.postExactly("/estimates", tooMany).fails(413, "too_large");
    }

    @Test
    void anIndexIncludesNoMoreColumnsThanAnEncoderCanHold() {
        Api table = server.createTable(
                "included",
                "",
                IntStream.rangeClosed(0, 2001).mapToObj(n -> "c" + n + " long").toArray(String[]::new));
        table.write("c0\n1\n");
        IntFunction<String> including = count -> "{'name': 'wide', 'columns': ['c0'], 'include': ["
                + joined(count, ",", n -> "'c" + (n + 1) + "'") + "]}";

        assertThat(table.post("/estimates", including.apply(2001)).fails(413, "too_large"))
                .contains("2000 columns");
        table.post("/estimates", including.apply(2000)).ok();
        table.tagged().post("/indexes", including.apply(2000)).ok();
        assertThat(table.awaitOutcome("wide").get("state").asText()).isEqualTo("ready");
    }

    @Test
    void updatesThatDoNotFitTogetherAllCommitInTurn() {
        Api table = server.createTable("updates", "'key': ['id']", "id long", "status int", "depot int");
        int rows = 40_000;
        List<Api.Reply> parts = IntStream.range(0, 12)
                .mapToObj(job ->
                        table.upload("updates", "id,status\n" + joined(rows, "\n", n -> (job * rows + n) + ",1")))
                .toList();

        assertThat(atOnce(12, job -> table.commit("job" + job, parts.get(job)).status()))
                .containsOnly(200);
    }

    @Test
    void anUpdateTakesWideRowsAFewAtATime() {
        Api table = server.createTable("documents", "'key': ['id']", "id long", "status string", "document string");
        table.write("id,status,document\n" + joined(50_000, "\n", n -> (10_000 + n) + ",new,none"));
        String terms = "The carrier is not liable. ".repeat(2000);
        for (int first = 0; first < 4000; first += 200) {
            int from = first;
            table.write("id,status,document\n" + joined(200, "\n", n -> (from + n) + ",new," + n + terms));
        }

        table.commit("send", table.upload("updates", "id,status\n" + joined(4000, "\n", n -> n + ",sent")))
                .ok();

        assertThat(table.post(
                                "/query",
                                "{'scan': true, 'count': true, 'where': {'and': [{'column': 'status', 'equals': 'sent'},"
                                        + " {'column': 'document', 'contains': 'liable'}]}}")
                        .ok()
                        .get("count")
                        .asLong())
                .isEqualTo(4000);
    }

    private static String function(int number) {
        return List.of("lower", "upper", "no_spaces").get(number % 3);
    }

    private static String joined(int count, String separator, IntFunction<String> text) {
        return IntStream.range(0, count).mapToObj(text).collect(Collectors.joining(separator));
    }

    private static List<Integer> atOnce(int requests, IntFunction<Integer> request) {
        try (SystemScheduler threads = new SystemScheduler()) {
            return threads.map(IntStream.range(0, requests).boxed().toList(), requests, request::apply);
        }
    }
}
