package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The routes for builds and lookups. */
class IndexesTest {
    private static TestCluster cluster;
    private static Api server;
    private static Api parcels;
    private static long beforeAnyIndex;

    @BeforeAll
    static void start(@TempDir Path dir) {
        cluster = new TestCluster(dir);
        server = cluster.start("both");
        Api table = server.createTable(
                "parcels", "'key': ['id']", "id string", "postcode string", "price decimal(9,2)", "day date", "n int");
        beforeAnyIndex = table.write("""
                id,postcode,price,day,n
                a,SW1 1AA,1.50,2027-01-01,1
                b,OLD,1.51,2027-01-02,2
                c,,,,
                gone,SW1 1AA,1.50,2027-01-01,1
                """);
        for (String column : List.of("id", "postcode", "price", "day")) {
            table.buildIndex(column, column);
        }
        table.buildIndex("pair", "postcode", "n");
        table.write(
                "id,postcode,price,day,n\nb,SW1 2BB,1.51,2027-01-02,2\nd,00501,-3,2026-12-31,1\ne,SW1 1AA,9,2027-01-03,7\n");
        table.erase("id\ngone\n");
        parcels = cluster.start("server").table("parcels");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void severalIndexesAreMadeAllOrNoneWithOnePlan() {
        Api table = server.createTable("several", "'key': ['id']", "id string", "town string");
        table.write("id,town\na,Ayr\nb,Bath\n");
        String both = "{'indexes': [{'name': 'id', 'columns': ['id']}, {'name': '%s', 'columns': ['%s']}]}";
        assertThat(table.post("/indexes", both.formatted("town", "nowhere")).fails(400, "invalid"))
                .contains("nowhere");
        assertThat(table.post("/indexes", both.formatted("id", "town")).fails(400, "invalid"))
                .contains("two have the name 'id'");
        assertThat(table.post("/indexes", "{'indexes': []}").fails(400, "invalid"))
                .contains("at least one");
        assertThat(table.get("/indexes").json().path("indexes")).isEmpty();

        Api request = table.tagged();
        JsonNode made =
                request.post("/indexes", both.formatted("town", "town")).json().path("indexes");
        assertThat(made.findValuesAsText("name")).containsExactly("id", "town");
        assertThat(made.at("/0/plan_instant")).isEqualTo(made.at("/1/plan_instant"));
        assertThat(made.findValues("plan")).hasSize(2).allMatch(JsonNode::isNumber);
        assertThat(request.post("/indexes", both.formatted("town", "town"))
                        .json()
                        .findValues("plan_instant"))
                .isEqualTo(made.findValues("plan_instant"));
        assertThat(table.post("/indexes", both.formatted("other", "town")).fails(409, "exists"))
                .contains("'id'");
        table.awaitOutcome("id");
        table.awaitOutcome("town");
        assertThat(table.lookup("id", "{'equals': 'a'}").column("town")).containsExactly("Ayr");
        assertThat(table.lookup("town", "{'equals': 'Bath'}").column("id")).containsExactly("b");

        table.asSeenNow().delete("/indexes/town").json();
        assertThat(request.asSeenNow()
                        .post("/indexes", both.formatted("town", "town"))
                        .fails(404, "not_found"))
                .contains("dropped since");
        assertThat(table.get("/indexes").json().findValuesAsText("name")).containsExactly("id");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            id       | {'equals': 'b'}                                | b
            id       | {'equals': 'gone'}                             | ``
            id       | {'in': ['a', 'a', 'x', 'd', null]}             | a d
            id       | {'in': []}                                     | ``
            postcode | {'equals': 'SW1 1AA'}                          | a e
            postcode | {'equals': 'OLD'}                              | ``
            postcode | {'equals': '00501'}                            | d
            postcode | {'prefix': 'SW1'}                              | a b e
            postcode | {'prefix': ''}                                 | a b d e
            postcode | {'is_null': true}                              | c
            postcode | {'to': 'SW1 2BB'}                              | a d e
            postcode | {'from': 'SW1 2BB'}                            | b
            postcode | {'from': 'Z', 'to': 'A'}                       | ``
            postcode | {'unbounded': true}                                 | a b d e
            price    | {'equals': '1.5'}                              | a
            price    | {'equals': 1.500}                              | a
            price    | {'equals': '1.501'}                            | ``
            price    | {'equals': 1.501}                              | ``
            price    | {'from': '1.501', 'to': '1e30'}                | b e
            price    | {'to': '1.501'}                                | a d
            day      | {'from': '2027-01-01', 'to': '2027-01-03'}     | a b
            pair     | {'equals': ['SW1 1AA', 7]}                     | e
            pair     | {'in': [['SW1 1AA', 1], ['00501', 1]]}         | a d
            pair     | {'prefix': ['SW1 1']}                          | a e
            pair     | {'from': ['SW1 1AA', 2], 'to': ['SW1 2BB', 2]} | e
            """)
    void findsExactlyTheMatchingRows(String index, String condition, String ids) {
        Api.Reply reply = parcels.lookup(index, condition);
        assertThat(reply.column("id").stream().sorted().collect(Collectors.joining(" ")))
                .isEqualTo(ids);
        assertThat(reply.json().at("/stats/files_scanned").asInt(-1)).isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            postcode | {}                                             | exactly one
            postcode | {'equals': 'a', 'prefix': 'a'}                 | exactly one
            postcode | {'equal': 'a'}                                 | equal
            postcode | {'equals': 501}                                | quotes
            postcode | {'equals': null}                               | is_null
            postcode | {'is_null': false}                             | true
            postcode | {'in': 'a'}                                    | array
            postcode | {'equals': 'a', 'limit': -1}                   | limit
            postcode | {'equals': 'a', 'at': '1'}                     | integer
            postcode | {'equals': 'a', 'columns': ['nope']}           | nope
            postcode | {'equals': 'a', 'after': 'nonsense'}           | Invalid
            id       | {'prefix': 'a'}                                | hash
            day      | {'equals': 'Monday'}                           | Monday
            day      | {'equals': 20270101}                           | date
            pair     | {'equals': ['SW1 1AA', 1, 2]}                   | array
            pair     | {'equals': ['SW1 1AA', 1.5]}                   | 1.5
            pair     | {'equals': ['SW1 1AA', true]}                  | true
            """)
    void refusesWhatItWouldHaveToGuessAt(String index, String request, String hint) {
        assertThat(parcels.lookup(index, request).invalid()).contains(hint);
    }

    @Test
    void answersForInstantsFromBeforeThePlan() {
        Api.Reply reply = parcels.lookup("postcode", "{'in': ['OLD', 'SW1 1AA'], 'at': " + beforeAnyIndex + "}");
        assertThat(reply.column("id")).containsExactlyInAnyOrder("a", "b", "gone");
        assertThat(reply.instant()).isEqualTo(beforeAnyIndex);
    }

    @Test
    void countsExplainsAndGivesAddresses() {
        assertThat(parcels.lookup("postcode", "{'prefix': 'SW', 'count': true}")
                        .ok()
                        .get("count")
                        .asInt())
                .isEqualTo(3);
        assertThat(parcels.lookup("id", "{'equals': 'a', 'explain': true}").ok().get("explain"))
                .isNotEmpty();
        assertThat(parcels.lookup("id", "{'equals': 'a', 'addresses': true}").column("position"))
                .hasSize(1);
        assertThat(parcels.with("Accept", "text/csv")
                        .lookup("id", "{'equals': 'd', 'columns': ['postcode', 'price']}")
                        .text()
                        .lines())
                .containsExactly("postcode,price", "00501,-3.00");
        assertThat(parcels.post("/indexes/postcode/verify", "")
                        .ok()
                        .get("exact")
                        .asBoolean())
                .isTrue();
    }

    @Test
    void pagesStayOnOneInstant() {
        Api table = server.createTable("paged", "'key': ['id']", "id int", "colour string");
        table.write("id,colour\n1,red\n2,red\n3,red\n4,red\n5,red\n");
        table.buildIndex("colour", "colour");
        List<String> seen = new ArrayList<>();
        for (String after = ""; after != null; ) {
            Api.Reply page = table.lookup("colour", "{'equals': 'red', 'limit': 2" + after + "}");
            seen.addAll(page.column("id"));
            after = page.json().has("next") ? ", 'after': " + page.json().get("next") : null;
            table.write("id,colour\n5,blue\n6,red\n");
        }
        assertThat(seen).containsExactlyInAnyOrder("1", "2", "3", "4", "5");
    }

    @Test
    void aReadyIndexReportsItsBuildAndIgnoresAbort() {
        JsonNode index = parcels.post("/indexes/id/abort", "").ok();
        assertThat(index.get("state").asText()).isEqualTo("ready");
        assertThat(index.get("layout").asText()).isEqualTo("hash");
        assertThat(index.get("rows_done").asInt()).isEqualTo(4);
        assertThat(index.get("ready_instant").asLong())
                .isGreaterThan(index.get("plan_instant").asLong());
        assertThat(index.at("/lock_ms/plan").isNumber()
                        && index.at("/lock_ms/final").isNumber())
                .isTrue();
        assertThat(parcels.get("/indexes").ok().get("indexes")).hasSize(5);
    }

    @Test
    void refusesBadBuilds() {
        parcels.post("/indexes", "{'name': 'id', 'columns': ['n']}").fails(409, "exists");
        parcels.post("/indexes", "{'name': 'x', 'columns': ['nope']}").invalid();
        parcels.post("/indexes", "{'name': 'x', 'columns': ['n'], 'layout': 'btree'}")
                .invalid();
        parcels.post("/indexes", "{'name': 'x', 'columns': ['n'], 'max_rows_per_second': 0}")
                .invalid();
        parcels.lookup("x", "{'equals': 1}").fails(404, "not_found");
    }

    @Test
    void aLookupOfTrigramsSaysWhyItsIndexIsNotReady(@TempDir Path dir) {
        try (TestCluster own = new TestCluster(dir)) {
            Api table = own.start("server").createTable("t", "", "name string");
            table.write("name\nSmith\n");
            table.post("/indexes", "{'name': 'i', 'columns': ['trigrams(name)']}")
                    .ok();
            assertThat(table.lookup("i", "{'contains': 'mit'}").fails(409, "not_ready"))
                    .contains("still building");
            table.post("/indexes/i/abort", "").ok();
            assertThat(table.lookup("i", "{'contains': 'mit'}").fails(409, "not_ready"))
                    .contains("failed", "aborted");
        }
    }

    @Test
    void onlyAReadyIndexServes(@TempDir Path dir) {
        try (TestCluster own = new TestCluster(dir)) {
            Api table = own.start("server").createTable("t", "", "n int");
            table.write("n\n1\n2\n");
            table.post("/indexes", "{'name': 'i', 'columns': ['n'], 'max_rows_per_second': 1}")
                    .ok();
            table.lookup("i", "{'equals': 1}").fails(409, "not_ready");
            assertThat(table.post("/indexes/i/limit", "{'max_rows_per_second': 5}")
                            .ok()
                            .get("max_rows_per_second")
                            .asInt())
                    .isEqualTo(5);

            JsonNode aborted = table.post("/indexes/i/abort", "").ok();
            assertThat(aborted.get("state").asText()).isEqualTo("failed");
            assertThat(aborted.get("reason").asText()).contains("aborted");
            table.lookup("i", "{'equals': 1}").fails(409, "not_ready");
            table.delete("/indexes/i").ok();
            table.get("/indexes/i").fails(404, "not_found");

            own.start("worker").get("/v1/tables").fails(404, "not_found");
            table.buildIndex("i", "n");
            assertThat(table.lookup("i", "{'equals': 1}").rows()).hasSize(1);
        }
    }

    @Test
    void anIndexOnAnAddedColumnSeesNullInOlderFiles() {
        Api table = server.createTable("grown", "'key': ['id']", "id int");
        table.write("id\n1\n");
        Api.Reply late = table.upload("rows", "id\n2\n");
        table.post("/columns", "{'name': 'note', 'type': 'string', 'required': true}")
                .invalid();
        table.post("/columns", "{'name': 'note', 'type': 'string'}").ok();
        table.buildIndex("note", "note");
        table.commit("late", late).ok();
        table.write("id,note\n3,new\n");
        for (int round = 0; round < 2; round++) {
            assertThat(table.lookup("note", "{'is_null': true}").column("id")).containsExactlyInAnyOrder("1", "2");
            assertThat(table.lookup("note", "{'equals': 'new'}").column("id")).containsExactly("3");
            table.post("/compact", "").ok();
        }
    }
}
