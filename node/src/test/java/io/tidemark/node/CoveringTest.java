package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Covering indexes, lookups of an index's first columns, and rows in its order. */
@Tag("slow")
class CoveringTest {
    private static TestCluster cluster;
    private static Api server;

    @BeforeAll
    static void start(@TempDir Path dir) {
        cluster = new TestCluster(dir);
        server = cluster.start("both");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            1 | string        | "";\u0001a\u0002;é\uD840\uDC00;null
            2 | binary        | "";AA==;AAEC/w==;/wA=
            3 | long          | 0;-9223372036854775808;9223372036854775807
            4 | int           | 0;-2147483648;2147483647
            5 | double        | 0.0;-0.0;NaN;-Infinity;4.9e-324
            6 | float         | 0.0;-0.0;NaN;Infinity;-1.5
            7 | decimal(9,2)  | 0;-0.01;1.5;9999999.99
            8 | decimal(38,3) | 0;-1;-99999999999999999999999999999999999.999;18446744073709551.616
            9 | boolean       | true;false
            10 | date         | 1969-12-31;0001-01-01;9999-12-31
            11 | timestamp    | 1969-12-31T23:59:59.999999;2027-01-31T09:30:00.25
            12 | timestamptz  | 1900-01-01T00:00:00Z;2027-01-31T09:30:00.25+01:00
            13 | uuid         | 00000000-0000-0000-0000-000000000000;ffffffff-0001-0002-8000-000000000000
            """)
    void valuesComeBackAsAScanGivesThem(int number, String type, String values) {
        Api table = server.createTable("values" + number, "'key': ['id']", "id int", "a " + type, "b " + type);
        List<String> all = List.of((values + ";").split(";", -1));
        table.write(rows(0, all));
        build(table, "by_id", "'columns': ['id'], 'include': ['a', 'b']");
        build(table, "by_a", "'columns': ['a'], 'include': ['b']");
        table.write(rows(100, all));

        // As text, since parsed JSON has no -0.
        List<String> scanned = csv(table.with("Accept", "text/csv").get("/rows"));
        assertThat(scanned).hasSize(2 * all.size());
        assertThat(csv(table.with("Accept", "text/csv").lookup("by_id", "{'from': 0}")))
                .isEqualTo(scanned);
        List<String> byValue =
                new ArrayList<>(csv(table.with("Accept", "text/csv").lookup("by_a", "{'unbounded': true}")));
        byValue.addAll(csv(table.with("Accept", "text/csv").lookup("by_a", "{'is_null': true}")));
        assertThat(byValue).containsExactlyInAnyOrderElementsOf(scanned);
        for (String index : List.of("by_id", "by_a")) {
            covered(table.lookup(index, "{'unbounded': true}"));
            assertThat(table.post("/indexes/" + index + "/verify", "{}")
                            .ok()
                            .get("exact")
                            .asBoolean())
                    .isTrue();
        }
    }

    @Test
    void unsettledUpsertsAndDeletesAreSeenWithNoDataFile() {
        Api table = server.createTable(
                "parcels", "'key': ['id']", "id string", "postcode string", "status string", "note string");
        long first = table.write("id,postcode,status,note\na,N1,new,x\nb,N1,new,y\nc,N1,new,z\nd,N10,new,w\n");
        JsonNode index = build(table, "postcode", "'columns': ['postcode'], 'include': ['status']");
        build(table, "id", "'columns': ['id'], 'include': ['status'], 'layout': 'hash'");
        table.write("id,postcode,status,note\na,N1,sent,\nb,N2,sent,\n");
        table.erase("id\nc\n");

        assertThat(index.get("include").toString()).isEqualTo("[\"status\"]");
        assertThat(covered(table.lookup("postcode", "{'equals': 'N1', 'columns': ['id', 'status']}"))
                        .rows())
                .hasToString("[{\"id\":\"a\",\"status\":\"sent\"}]");
        assertThat(covered(table.lookup("postcode", "{'prefix': 'N1', 'count': true}"))
                        .ok()
                        .get("count")
                        .asInt())
                .isEqualTo(2);
        assertThat(covered(table.lookup("postcode", "{'equals': 'N1', 'columns': ['id'], 'at': " + first + "}"))
                        .column("id"))
                .containsExactly("a", "b", "c");
        assertThat(covered(table.lookup("id", "{'in': ['a', 'c', 'd', 'e'], 'columns': ['status']}"))
                        .column("status"))
                .containsExactly("sent", "new");
        assertThat(table.lookup("postcode", "{'equals': 'N10'}").column("note")).containsExactly("w");
    }

    @Test
    void aValueTooLongForAWritersEntriesIsLeftToTheWorkers() {
        Api table = server.createTable("notes", "'key': ['id']", "id string", "note string");
        build(table, "id", "'columns': ['id'], 'include': ['note']");
        String note = "n".repeat(200_000);
        table.write("id,note\na," + note + "\nb,short\n");

        Api.eventually()
                .untilAsserted(() -> assertThat(
                                covered(table.lookup("id", "{'from': 'a'}")).column("note"))
                        .containsExactly(note, "short"));
    }

    @Test
    void pagesOfLongIncludedValuesHaveShortTokensAndMissNoRow() {
        Api table = server.createTable("letters", "", "postcode string", "text string", "number int");
        String text = "t".repeat(50_000);
        table.write("postcode,text,number\nN1,%1$sb,2\nN1,%1$sa,1\nN1,%1$sb,2\nN1,u,3\n".formatted(text));
        build(table, "postcode", "'columns': ['postcode'], 'include': ['text', 'number']");

        List<String> numbers = new ArrayList<>();
        String after = "";
        do {
            Api.Reply page =
                    table.lookup("postcode", "{'equals': 'N1', 'columns': ['number'], 'limit': 1" + after + "}");
            numbers.addAll(page.column("number"));
            after = page.ok().has("next")
                    ? ", 'after': '" + page.ok().get("next").asText() + "'"
                    : "";
            assertThat(after).hasSizeLessThan(100);
        } while (!after.isEmpty());
        assertThat(numbers).containsExactly("1", "2", "2", "3");
    }

    @Test
    void theDefaultIndexOnACompositeKeyGivesOneShipmentsEventsInOrder() {
        Api table = server.createTable(
                "events", "'key': ['shipment', 'seq']", "shipment string", "seq long", "status string");
        table.write("shipment,seq,status\nPW-1,3,c\nPW-10,1,x\nPW-1,9223372036854775807,z\nPW-1,1,old\nPW-,1,x\n");
        table.buildIndex("key", "shipment", "seq");
        table.write("shipment,seq,status\nPW-1,2,b\nPW-1,1,a\n");

        assertThat(table.lookup("key", "{'equals': 'PW-1'}").column("status"))
                .containsExactlyInAnyOrder("a", "b", "c", "z");
        assertThat(table.lookup("key", "{'in': [['PW-10'], ['PW-1', 2], ['PW-2']], 'order': 'index'}")
                        .column("status"))
                .containsExactly("b", "x");
        String question = "{'equals': ['PW-1'], 'order': 'index', 'limit': 3";
        Api.Reply page = table.lookup("key", question + "}");
        table.erase("shipment,seq\nPW-1,9223372036854775807\n");
        String after = ", 'after': '" + page.ok().get("next").asText() + "'}";
        assertThat(page.column("status")).containsExactly("a", "b", "c");
        assertThat(table.lookup("key", question + after).column("status")).containsExactly("z");
        assertThat(table.lookup("key", "{'equals': ['PW-1'], 'order': 'address'" + after)
                        .invalid())
                .contains("order");
    }

    @Test
    void saysWhatItCannotDo() {
        Api table = server.createTable("odd", "", "a string", "b long", "tags list<string>");
        build(table, "hashed", "'columns': ['a', 'b'], 'layout': 'hash'");

        assertThat(table.lookup("hashed", "{'equals': ['x']}").invalid()).contains("first columns", "sorted index");
        assertThat(table.lookup("hashed", "{'equals': ['x', 1], 'order': 'index'}")
                        .invalid())
                .contains("sorted index");
        assertThat(table.post("/indexes", "{'name': 'i', 'columns': ['a'], 'include': ['tags']}")
                        .invalid())
                .contains("Cannot include column 'tags'");
        assertThat(table.post("/indexes", "{'name': 'i', 'columns': ['a'], 'include': ['c']}")
                        .invalid())
                .contains("Unknown column 'c'");
        assertThat(table.post("/indexes", "{'name': 'i', 'columns': ['a'], 'include': ['b', 'b']}")
                        .invalid())
                .contains("only once");
    }

    private static JsonNode build(Api table, String name, String fields) {
        table.post("/indexes", "{'name': '" + name + "', " + fields + "}").ok();
        JsonNode index = table.awaitOutcome(name);
        assertThat(index.get("state").asText()).as(index::toString).isEqualTo("ready");
        return index;
    }

    private static Api.Reply covered(Api.Reply reply) {
        assertThat(reply.ok().at("/stats/data_reads").asInt(-1)).isZero();
        assertThat(reply.ok().at("/stats/files_scanned").asInt(-1)).isZero();
        return reply;
    }

    private static String rows(int firstId, List<String> values) {
        return IntStream.range(0, values.size())
                .mapToObj(i -> (firstId + i) + "," + values.get(i) + "," + values.get((i + 1) % values.size()) + "\n")
                .collect(Collectors.joining("", "id,a,b\n", ""));
    }

    private static List<String> csv(Api.Reply reply) {
        assertThat(reply.status()).as(reply::text).isEqualTo(200);
        return reply.text().lines().skip(1).toList();
    }
}
