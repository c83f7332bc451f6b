package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.node.http.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which indexes a query takes and what it reads, and its errors. {@code QueriesLikeDuckDbTest} checks the rows of many more. */
@Tag("slow")
class QueriesTest {
    private static final int ROWS = 20_000;
    private static final String DEPOT = "{'column': 'depot', 'equals': 7}";
    private static final String DISTRICT = "{'column': 'district', 'equals': 'd3'}";

    private static TestCluster cluster;
    private static Api api;
    private static Api table;

    @BeforeAll
    static void start(@TempDir Path dir) {
        cluster = new TestCluster(dir);
        api = cluster.start("both", "--set", "upkeep_millis=3600000");
        table = api.createTable("events", "", "id long", "depot int", "district string", "time long", "note string");
        table.write(IntStream.range(0, ROWS)
                .mapToObj(i -> "%d,%d,d%d,%d,n%d".formatted(i, i % 50, i % 31, ROWS - i, i % 7))
                .collect(Collectors.joining("\n", "id,depot,district,time,note\n", "")));
        table.buildIndex("depot", "depot");
        table.buildIndex("district_time", "district", "time");
        table.buildIndex("time", "time");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void anAndIntersectsItsIndexesAndSoCountsWithNoFetch() {
        JsonNode count = query("'count': true, 'where': {'and': [%s, %s]}", DEPOT, DISTRICT)
                .ok();
        assertThat(count.get("count").asLong())
                .isEqualTo(ids(i -> i % 50 == 7 && i % 31 == 3).size());
        assertThat(indexesOf(count)).containsExactly("depot", "district_time");
        assertThat(count.at("/stats/data_reads").asLong()).isZero();
    }

    @Test
    void anOrGivesEachRowOnce() {
        Api.Reply reply = query("'where': {'or': [%s, %s]}", DEPOT, DISTRICT);
        assertThat(reply.column("id")).isEqualTo(ids(i -> i % 50 == 7 || i % 31 == 3));
        assertThat(indexesOf(reply.ok())).containsExactly("depot", "district_time");
    }

    @Test
    void aRangeFollowsAnEqualityInOneIndexThatCoversIt() {
        Api.Reply reply = query(
                "'columns': ['time'], 'where': {'and': [%s, {'column': 'time', 'above': 2, 'through': 95}]}", DISTRICT);
        assertThat(reply.column("time")).containsExactly("95", "64", "33");
        assertThat(indexesOf(reply.ok())).containsExactly("district_time");
        assertThat(reply.ok().at("/stats/data_reads").asLong()).isZero();
    }

    @Test
    void anIndexsOrderNarrowsOnlyUnderALimit() {
        String latest =
                "'order_by': [{'column': 'time', 'descending': true}], 'where': {'not': {'column': 'note', 'equals': 'n1'}}";
        Api.Reply reply = query("'limit': 3, " + latest);
        assertThat(reply.column("id")).containsExactly("0", "2", "3");
        assertThat(reply.ok().at("/stats/files_scanned").asLong()).isZero();
        assertThat(query("'limit': 2, 'after': '%s', %s", reply.ok().get("next").asText(), latest)
                        .column("id"))
                .containsExactly("4", "5");
        query("'limit': 2, 'after': '%s', 'where': %s", reply.ok().get("next").asText(), DEPOT)
                .invalid();
        query(latest).fails(409, "refused");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'column': 'note', 'equals': 'n1'}",
                "{'not': " + DEPOT + "}",
                "{'or': [" + DEPOT + ", {'column': 'id', 'to': 5}]}",
                "{'and': []}"
            })
    void aScanMustBeAskedFor(String filter) {
        assertThat(query("'limit': 1, 'where': " + filter).fails(409, "refused"))
                .contains("\"scan\": true");
        JsonNode scanned = query("'limit': 1, 'scan': true, 'where': " + filter).ok();
        assertThat(scanned.get("rows")).hasSize(1);
        assertThat(indexesOf(scanned)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'where': {'and': [{'and': []}, {'not': {'column': 'dpot', 'equals': 1}}]} | At where.and[1].not: Unknown column 'dpot'
            'where': {'or': [{'column': 'depot', 'equals': 'x'}]}     | At where.or[0]: For 'depot'
            'where': {'column': 'depot', 'equals': null}              | At where: For 'depot': Invalid equals null
            'where': {'column': 'depot', 'prefix': 1}                 | At where: Cannot look up a prefix
            'where': {'column': 'depot', 'from': 1, 'above': 1}       | give from or above, not both
            'where': {'column': 'depot', 'like': 1}                   | At where: Unknown field 'like'
            'where': {'column': 'depot', 'and': []}                   | At where: give only one of
            'where': {'and': [[]]}                                    | At where.and[0]: Invalid value []
            'where': {'equals': 1}                                    | At where: A filter needs
            'order_by': [{'column': 'time'}, {'column': 'x'}]         | At order_by[1]: Unknown column 'x'
            'limit_by': {'columns': ['depot'], 'limit': 0}            | At limit_by: Invalid limit 0
            'count': true, 'limit': 1                                 | count takes no limit
            """)
    void anErrorNamesItsPlace(String fields, String message) {
        assertThat(query(fields).invalid()).contains(message);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'from': null",
                "'to': null",
                "'above': null",
                "'through': null",
                "'from': null, 'to': 3",
                "'from': 3, 'to': null",
                "'from': 3, 'above': null",
                "'from': [null]"
            })
    void noRouteTakesNullForTheEndOfARange(String range) {
        query("'where': {'column': 'depot', %s}", range).invalid();
        table.lookup("depot", "{" + range + "}").invalid();
        table.post("/deletes", "{'request_id': 'r', 'column': 'depot', " + range + "}")
                .invalid();

        assertThat(query("'count': true, 'where': {'column': 'depot', 'unbounded': true}")
                        .ok()
                        .get("count")
                        .asInt())
                .isEqualTo(ROWS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"10.0", "10.00", "1e1"})
    void aWholeNumberMayEndInZeros(String ten) {
        assertThat(query("'where': {'column': 'depot', 'equals': %s}", ten).column("id"))
                .isEqualTo(ids(i -> i % 50 == 10));
        assertThat(table.lookup("depot", "{'in': [%s]}".formatted(ten)).column("id"))
                .isEqualTo(ids(i -> i % 50 == 10));
    }

    @ParameterizedTest
    @ValueSource(strings = {"lower", "upper", "no_spaces"})
    void anIndexOnAFunctionFindsAPrefixThatEndsInsideACharacter(String function) {
        Api names = api.createTable(function, "", "name string");
        List<String> all = List.of("ИВАН", "Иван", "Ия", "иван", "И\u2003", "Ив\u2003ан", "Ив\u2022", "I");
        names.write("name\n" + String.join("\n", all) + "\n");
        names.buildIndex("by_function", function + "(name)");

        for (String name : all) {
            byte[] whole = name.getBytes(StandardCharsets.UTF_8);
            for (int length = 1; length <= whole.length; length++) {
                byte[] start = Arrays.copyOf(whole, length);
                String filter = "{'where': {'column': 'name', 'prefix': {'base64': '%s'}}}"
                        .formatted(Base64.getEncoder().encodeToString(start));
                assertThat(names.post("/query", filter).column("name"))
                        .as("%d bytes of %s", length, name)
                        .isEqualTo(all.stream()
                                .filter(one -> Arrays.equals(
                                        start, Arrays.copyOf(one.getBytes(StandardCharsets.UTF_8), start.length)))
                                .toList());
            }
        }
    }

    @Test
    void aFilterPastALimitIsRefused() {
        IntFunction<String> deep = levels -> "{'not': ".repeat(levels - 1) + DEPOT + "}".repeat(levels - 1);
        IntFunction<String> wide = parts -> "{'or': ["
                + String.join(",", Collections.nCopies(parts / 2 - 1 + parts % 2, "{'and': [" + DEPOT + "]}")) + "]}";
        IntFunction<String> listed = values ->
                "{'column': 'time', 'in': " + IntStream.range(0, values).boxed().toList() + "}";
        for (String most : List.of(deep.apply(32), wide.apply(4096), listed.apply(100_000))) {
            query("'count': true, 'scan': true, 'where': " + most).ok();
        }
        for (String more : List.of(deep.apply(33), wide.apply(4097), listed.apply(100_001))) {
            assertThat(query("'where': " + more).fails(413, "too_large"))
                    .contains("Cannot take a filter with more than");
        }
    }

    @Test
    void anyChangeToAQueryGivesRowsOrAnErrorOfTheRequest() {
        String sound = ("{'where': {'and': [" + DEPOT
                        + ", {'or': [{'column': 'district', 'in': ['d1', null]}, {'not': {'column': 'time', 'from': 5, 'to': 9}}]}]},"
                        + " 'order_by': [{'column': 'note', 'descending': true}], 'limit_by': {'columns': ['id'], 'limit': 1}, 'limit': 2}")
                .replace('\'', '"');
        List<JsonNode> values = Json.parse(
                        "[null, true, -1, 1e400, 0.5, '', 'id', 'upper(id)', 'lower(note)', [], [[]], [null], {}, {'base64': '!'}, {'number': 'NaN'}, {'not': null}]"
                                .replace('\'', '"')
                                .getBytes(StandardCharsets.UTF_8))
                .valueStream()
                .toList();
        List<String> names = List.of(
                "and", "or", "not", "column", "equals", "in", "prefix", "from", "above", "to", "through", "is_null",
                "limit");
        Random random = new Random(1);
        Set<Integer> statuses = new TreeSet<>();
        for (int trial = 0; trial < 300 * Integer.getInteger("fuzz.times", 1); trial++) {
            JsonNode body = Json.parse(sound.getBytes(StandardCharsets.UTF_8));
            List<ObjectNode> objects = objectsIn(body).toList();
            ObjectNode changed = objects.get(random.nextInt(objects.size()));
            String old = changed.propertyStream()
                    .skip(random.nextInt(changed.size()))
                    .findFirst()
                    .orElseThrow()
                    .getKey();
            JsonNode value = changed.remove(old);
            changed.set(
                    random.nextBoolean() ? old : names.get(random.nextInt(names.size())),
                    random.nextInt(3) == 0 ? value : values.get(random.nextInt(values.size())));
            int status = send(body.toString());
            assertThat(status).as(body::toString).isIn(200, 400, 409);
            statuses.add(status);
        }
        assertThat(statuses).contains(200, 400);
    }

    private static Stream<ObjectNode> objectsIn(JsonNode json) {
        return Stream.concat(
                json instanceof ObjectNode object ? Stream.of(object) : Stream.empty(),
                json.valueStream().flatMap(QueriesTest::objectsIn));
    }

    private static int send(String body) {
        try {
            return table.undescribed("POST", "/query", body).status();
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(body, e);
        }
    }

    private static Api.Reply query(String fields, Object... parts) {
        return table.post("/query", "{" + String.format(fields, parts) + "}");
    }

    private static List<String> ids(IntPredicate test) {
        return IntStream.range(0, ROWS).filter(test).mapToObj(String::valueOf).toList();
    }

    private static List<String> indexesOf(JsonNode reply) {
        return reply.at("/stats/indexes").valueStream().map(JsonNode::asText).toList();
    }
}
