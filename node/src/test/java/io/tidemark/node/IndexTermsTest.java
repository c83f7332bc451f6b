package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.iceberg.metadata.Json;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Indexes on a struct's field, on a list's elements and on functions of text. */
@Tag("slow")
class IndexTermsTest {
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
    @ValueSource(strings = {"sorted", "hash"})
    void aFieldUnderFunctionsIsFoundHoweverItIsTyped(String layout) {
        Api table = parcels("typed_" + layout);
        long first =
                write(table, "{'id': 'a', 'to': {'postcode': 'SW1A 1AA'}}", "{'id': 'b', 'to': {}}", "{'id': 'c'}");
        JsonNode index =
                build(table, "code", "'columns': ['UPPER(no_spaces(to.postcode))'], 'layout': '" + layout + "'");
        write(table, "{'id': 'd', 'to': {'postcode': 'sw1a 1aa'}}", "{'id': 'a', 'to': {'postcode': 'N1 9GU'}}");

        assertThat(index.get("columns").get(0).asText()).isEqualTo("upper(no_spaces(to.postcode))");
        assertThat(table.lookup("code", "{'equals': 'Sw1a1aA', 'columns': ['to.postcode']}")
                        .rows())
                .hasToString("[{\"to.postcode\":\"sw1a 1aa\"}]");
        assertThat(table.lookup("code", "{'equals': 'sw1a1aa', 'at': " + first + "}")
                        .column("id"))
                .containsExactly("a");
        if (layout.equals("sorted")) {
            assertThat(table.lookup("code", "{'prefix': 'n1 9'}").column("id")).containsExactly("a");
            assertThat(table.lookup("code", "{'from': 'o', 'to': 't'}").column("id"))
                    .containsExactly("d");
            assertThat(table.lookup("code", "{'is_null': true}").column("id")).containsExactly("b", "c");
        }
        assertExact(table, "code");
    }

    @Test
    void aFunctionOfTheKeyIsNoRecordKeyIndex() {
        Api table = parcels("cased");
        build(table, "hashed", "'columns': ['lower(id)'], 'layout': 'hash'");
        build(table, "covering", "'columns': ['lower(id)'], 'include': ['to.postcode']");
        write(table, "{'id': 'ab', 'to': {'postcode': 'N1'}}");
        write(table, "{'id': 'AB', 'to': null}");

        assertThat(table.lookup("hashed", "{'equals': 'Ab'}").column("id")).containsExactly("ab", "AB");
        Api.Reply covered = table.lookup("covering", "{'equals': 'Ab', 'columns': ['id', 'to.postcode']}");
        assertThat(covered.rows())
                .hasToString("[{\"id\":\"AB\",\"to.postcode\":null}, {\"id\":\"ab\",\"to.postcode\":\"N1\"}]");
        assertThat(covered.ok().at("/stats/data_reads").asInt(-1)).isZero();
        assertExact(table, "hashed", "covering");
    }

    @ParameterizedTest
    @CsvSource({"plain, 1", "covering, 1", "long_keys, 5000"})
    void aRowComesOnceHoweverManyOfItsElementsMatch(String name, int depotLength) {
        Api table = parcels(name);
        String depot = "'depot': '" + "x".repeat(depotLength) + "'";
        write(
                table,
                "{'id': 'a', 'codes': ['1', '9', '1', '5'], " + depot + "}",
                "{'id': 'b', 'codes': []}",
                "{'id': 'c'}");
        build(table, "codes", "'columns': ['codes[]']" + (name.equals("plain") ? "" : ", 'include': ['depot']"));
        write(table, "{'id': 'd', 'codes': ['3', '2', null], " + depot + "}", "{'id': 'e', 'codes': ['4', '7']}");
        write(table, "{'id': 'f', 'codes': []}");

        for (int round = 0; round < 2; round++) {
            assertThat(pages(table, "'from': '1', 'order': 'index'")).containsExactly("a", "d", "e");
            assertThat(pages(table, "'from': '2', 'order': 'index'")).containsExactly("d", "e", "a");
            assertThat(pages(table, "'from': '1', 'descending': true")).containsExactly("a", "e", "d");
            assertThat(pages(table, "'in': ['1', '5', '2', '3']")).containsExactly("a", "d");
            assertThat(pages(table, "'equals': '1'")).containsExactly("a");
            assertThat(pages(table, "'is_null': true")).containsExactly("d");
            assertThat(table.lookup("codes", "{'prefix': '', 'count': true}")
                            .ok()
                            .get("count")
                            .asInt())
                    .isEqualTo(3);
            assertExact(table, "codes");
            table.post("/compact", "{}").ok();
        }
    }

    @Test
    void aLongListIsNotFetchedForEachOfItsElements() {
        Api table = parcels("long_list");
        write(
                table,
                "{'id': 'a', 'codes': "
                        + IntStream.range(0, 20_000)
                                .mapToObj(i -> "'" + i + "'")
                                .toList() + "}");
        build(table, "codes", "'columns': ['codes[]']");
        Api.Reply reply = table.lookup("codes", "{'prefix': '', 'order': 'index', 'columns': ['id']}");
        assertThat(reply.column("id")).containsExactly("a");
        assertThat(reply.ok().at("/stats/data_reads").asInt()).isEqualTo(1);
    }

    @Test
    void fieldsOfOneListPairUpAndAnEmptyListHidesNoRowFromTheFirstColumn() {
        Api table = parcels("paired");
        build(table, "pairs", "'columns': ['legs[].town', 'legs[].km'], 'layout': 'hash'");
        write(
                table,
                "{'id': 'a', 'depot': 'LHR', 'legs': [{'town': 'Hull', 'km': 1}, {'town': 'York', 'km': 2}]}",
                "{'id': 'b', 'depot': 'LHR', 'legs': []}");
        build(table, "by_depot", "'columns': ['depot', 'legs[].km']");

        assertThat(table.lookup("pairs", "{'equals': ['York', 2]}").column("id"))
                .containsExactly("a");
        assertThat(table.lookup("pairs", "{'equals': ['York', 2], 'columns': ['id']}")
                        .column("id"))
                .containsExactly("a");
        assertThat(table.lookup("pairs", "{'equals': ['York', 1]}").rows()).isEmpty();
        assertThat(table.lookup("by_depot", "{'equals': ['LHR'], 'order': 'index'}")
                        .column("id"))
                .containsExactly("b", "a");
        assertExact(table, "pairs", "by_depot");
    }

    @Test
    void aColumnOfExactlyThatNameWins() {
        Api table =
                server.createTable("dots", "", "a struct<b:string,c:struct<d:int>>", "a.b string", "upper(a.b) int");
        write(table, "{'a': {'b': 'field', 'c': {'d': 1}}, 'a.b': 'column', 'upper(a.b)': 7}");
        table.buildIndex("both", "a.b", "upper(a.b)");
        assertThat(table.lookup("both", "{'equals': ['column', 7], 'columns': ['a.b', 'a.c', 'a.c.d']}")
                        .rows())
                .hasToString("[{\"a.b\":\"column\",\"a.c\":{\"d\":1},\"a.c.d\":1}]");
        assertThat(table.with("Accept", "text/csv")
                        .get("/rows?columns=a.c.d")
                        .text()
                        .lines())
                .containsExactly("a.c.d", "1");
    }

    @Test
    void aBadTermIsRefusedWithItsCause() {
        Api table = parcels("bad");
        Map.of(
                        "['codes']", "codes[]",
                        "['to']", "to.postcode",
                        "['legs.town']", "legs[].town",
                        "['trim(id)']", "Unknown function 'trim'",
                        "['upper(legs[].km)']", "it is int",
                        "['codes[]', 'legs[].km']", "different lists",
                        "['upper(id)', 'UPPER(id)']", "only once",
                        "['id'], 'include': ['codes[]']", "Cannot include",
                        "['id'], 'include': ['upper(depot)']", "Cannot include")
                .forEach((columns, cause) -> assertThat(
                                table.post("/indexes", "{'name': 'bad', 'columns': " + columns + "}")
                                        .invalid())
                        .contains(cause));
        assertThat(table.get("/rows?columns=codes%5B%5D").invalid()).contains("Name the list");
    }

    @ParameterizedTest
    @ValueSource(strings = {"sorted", "hash"})
    void wordsTrigramsAndAMapsValueAreBuiltAndThenWritten(String layout) {
        Api table = server.createTable(
                "texts_" + layout,
                "'key': ['id']",
                "id string",
                "depot int",
                "name string",
                "attrs map<string,string>");
        write(
                table,
                "{'id': 'a', 'depot': 1, 'name': 'Zoë SMITH-Jones, Smith', 'attrs': {'ref': 'R1'}}",
                "{'id': 'b', 'depot': 1, 'attrs': {}}",
                "{'id': 'c', 'name': 'mit ith'}");
        Map<String, List<String>> indexes = Map.of(
                "words", List.of("words(name)"),
                "parts", List.of("trigrams(lower(name))"),
                "pair", List.of("depot", "trigrams(name)"),
                "ref", List.of("lower(attrs['ref'])"));
        indexes.forEach((name, terms) -> {
            table.tagged()
                    .postExactly(
                            "/indexes",
                            Json.object()
                                    .put("name", name)
                                    .put("layout", layout)
                                    .putPOJO("columns", terms)
                                    .toString())
                    .ok();
            assertThat(table.awaitOutcome(name).get("columns").valueStream().map(JsonNode::asText))
                    .isEqualTo(terms);
        });
        write(table, "{'id': 'd', 'depot': 2, 'name': 'Goldsmith zoe', 'attrs': {'other': 'x', 'ref': 'r1'}}");

        assertExact(table, indexes.keySet().toArray(String[]::new));
        assertThat(table.lookup("words", "{'equals': 'Smith,'}").column("id")).containsExactly("a");
        assertThat(table.lookup("words", "{'in': ['ZOË', 'jones']}").column("id"))
                .containsExactly("a");
        assertThat(table.lookup("words", "{'equals': 'smith jones'}").invalid()).contains("2 words");
        assertThat(table.lookup("parts", "{'contains': 'MITH'}").column("id")).containsExactly("a", "d");
        assertThat(table.lookup("parts", "{'contains': 'oË ', 'count': true}")
                        .ok()
                        .get("count")
                        .asInt())
                .isOne();
        assertThat(table.lookup("pair", "{'contains': [2, 'mith']}").column("id"))
                .containsExactly("d");
        assertThat(table.lookup("parts", "{'contains': 'oë'}").invalid()).contains("three characters");
        assertThat(table.lookup("parts", "{'equals': 'mit'}").invalid()).contains("only contains");
        assertThat(table.lookup("words", "{'contains': 'mit'}").invalid()).contains("trigrams(x)");
        assertThat(table.lookup("ref", "{'equals': 'R1'}").column("id")).containsExactly("a", "d");
        if (layout.equals("sorted")) {
            assertThat(table.lookup("words", "{'prefix': 'ZO'}").column("id")).containsExactly("a", "d");
            assertThat(table.lookup("pair", "{'equals': [1]}").column("id")).containsExactly("a", "b");
            assertThat(table.lookup("ref", "{'is_null': true}").column("id")).containsExactly("b", "c");
        }
        assertThat(table.get("/spec").ok().get("indexes"))
                .as("those that a writer of 0.5.0 sees")
                .isEmpty();

        table.post("/deletes", "{'request_id': 'r', 'column': 'words(name)', 'equals': 'smith'}")
                .ok();
        assertThat(table.get("/rows").column("id")).containsExactly("b", "c", "d");
    }

    private static Api parcels(String name) {
        return server.createTable(
                name,
                "'key': ['id']",
                "id string",
                "depot string",
                "to struct<postcode:string>",
                "codes list<string>",
                "legs list<struct<town:string,km:int>>");
    }

    private static long write(Api table, String... rows) {
        byte[] lines = String.join("\n", rows).replace('\'', '"').getBytes(StandardCharsets.UTF_8);
        return table.commit(UUID.randomUUID().toString(), table.upload("rows", "application/x-ndjson", lines))
                .instant();
    }

    private static JsonNode build(Api table, String name, String definition) {
        table.post("/indexes", "{'name': '" + name + "', " + definition + "}").ok();
        return table.awaitOutcome(name);
    }

    private static List<String> pages(Api table, String condition) {
        List<String> ids = new ArrayList<>();
        String after = "";
        do {
            Api.Reply page = table.lookup("codes", "{" + condition + ", 'columns': ['id'], 'limit': 1" + after + "}");
            ids.addAll(page.column("id"));
            after = page.ok().hasNonNull("next") ? ", 'after': " + page.ok().get("next") : "";
        } while (!after.isEmpty());
        return ids;
    }

    private static void assertExact(Api table, String... indexes) {
        for (String index : indexes) {
            assertThat(table.get("/indexes/" + index).ok().get("debt_files").asInt())
                    .isZero();
            assertThat(table.post("/indexes/" + index + "/verify", "{}")
                            .ok()
                            .get("exact")
                            .asBoolean())
                    .isTrue();
        }
    }
}
