package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class DeletesTest {

    private static final String OLD_DAYS = "{'request_id': 'r', 'column': 'day', 'to': '2027-01-03'}";

    @TempDir
    Path dir;

    private TestCluster cluster;
    private Api api;
    private Api table;

    @BeforeEach
    void start() {
        cluster = new TestCluster(dir);
        api = cluster.start("server");
        cluster.start("worker");
        table = api.createTable("t", "", "n int", "day date");
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void theRowsGoAtOneInstantAndARepeatLeavesLaterOnes() {
        table.write("n,day\n1,2027-01-01\n2,2027-01-02\n");
        table.write("n,day\n3,2027-01-02\n4,2027-01-03\n");
        table.commit("r", table.upload("rows", "n,day\n5,2027-01-01\n6,\n")).ok();
        table.buildIndex("n", "n");

        long instant = table.post("/deletes", OLD_DAYS).ok().get("instant").asLong();
        table.write("n,day\n7,2027-01-01\n");

        assertThat(table.post("/deletes", OLD_DAYS).ok().get("instant").asLong())
                .isEqualTo(instant);
        assertThat(table.get("/rows?at=" + (instant - 1)).rows()).hasSize(6);
        assertThat(table.get("/rows?at=" + instant).column("n")).containsExactlyInAnyOrder("4", "6");
        assertThat(table.lookup("n", "{'from': 0}").column("n")).containsExactlyInAnyOrder("4", "6", "7");
    }

    @Test
    void aLongListDeletesJustItsValuesAndIsKnownAgain() {
        table.write("n,day\n-1,\n0,\n1,\n2,\n1998,\n2000,\n");
        String request = "{'request_id': 'r', 'column': 'n', 'in': %s}"
                .formatted(IntStream.range(0, 1000).mapToObj(n -> 2 * n).toList());

        JsonNode first = table.post("/deletes", request).ok();

        assertThat(table.get("/rows").column("n")).containsExactlyInAnyOrder("-1", "1", "2000");
        assertThat(table.post("/deletes", request).ok()).isEqualTo(first);
    }

    @Test
    void aRepeatGetsTheFirstInstantThoughNothingMatched() {
        String first = table.post("/deletes", OLD_DAYS).ok().toString();
        table.write("n,day\n1,2027-01-01\n");

        assertThat(table.post("/deletes", OLD_DAYS).ok()).hasToString(first);
        assertThat(table.get("/rows").rows()).hasSize(1);
    }

    @Test
    void anIdThatWasUsedForAnotherConditionIsReported() {
        Api pairs = api.createTable("pairs", "", "a int", "b int");
        pairs.write("a,b\n1,2\n2,1\n");
        String request = "{'request_id': 'r', 'column': '%s', 'equals': %d}";
        JsonNode first = pairs.post("/deletes", request.formatted("a", 1)).ok();

        for (String other : List.of(request.formatted("a", 2), request.formatted("b", 1))) {
            JsonNode reply = pairs.post("/deletes", other).ok();
            assertThat(reply.get("instant")).isEqualTo(first.get("instant"));
            assertThat(reply.path("repeated").asBoolean()).as(other).isTrue();
        }
        assertThat(first.has("repeated")).isFalse();
        assertThat(pairs.get("/rows").column("a")).containsExactly("2");
    }

    @Test
    void aLateCopyLeavesTheNextTableOfTheNameAlone() {
        table.post("/deletes", OLD_DAYS).ok();
        table.dropAsSeen();
        api.createTable("t", "", "n int", "day date").write("n,day\n1,2027-01-01\n");

        assertThat(table.post("/deletes", OLD_DAYS).invalid()).contains("late copy");
    }

    @Test
    void filesThatTheirBoundsDecideAreNotRead() throws IOException {
        table.write("n,day\n1,2027-01-01\n2,2027-01-02\n");
        table.write("n,day\n3,2027-01-04\n");
        for (Path file : cluster.objects(".*\\.parquet")) {
            byte[] bytes = Files.readAllBytes(file);
            int footer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(bytes.length - 8);
            Arrays.fill(bytes, 4, bytes.length - 8 - footer, (byte) -1);
            Files.write(file, bytes);
        }
        table.post("/deletes", "{'request_id': 'reads', 'column': 'n', 'equals': 1}")
                .fails(500, "damaged");

        table.post("/deletes", OLD_DAYS).ok();
        table.post("/deletes", "{'request_id': 'rest', 'column': 'n', 'equals': 3}")
                .ok();

        assertThat(table.get("/rows").rows()).isEmpty();
    }

    @Test
    void aPurgeErasesTheRowsAndTheCondition() throws IOException {
        Api people = api.createTable("people", "", "name string");
        people.write("name\nforgotten\nkept\n");
        people.write("name\nforgotten\n");
        people.buildIndex("name", "name");

        people.post("/deletes", "{'request_id': 'r', 'column': 'name', 'equals': 'forgotten'}")
                .ok();
        people.post("/compact", "{'purge': true}").ok();
        people.post("/clean", "{'retain_seconds': 0, 'purge': true}").ok();

        assertThat(people.get("/rows").column("name")).containsExactly("kept");
        cluster.stopAll();
        for (Path object : cluster.objects(".*")) {
            assertThat(Files.readString(object, StandardCharsets.ISO_8859_1))
                    .as("%s", object)
                    .doesNotContain(
                            "forgotten", HexFormat.of().formatHex("forgotten".getBytes(StandardCharsets.UTF_8)));
        }
    }

    @Test
    void anEmptyTextThatEveryValueMeetsIsRefused() {
        Api people = api.createTable("people", "", "name string");
        people.write("name\nAda\nBo\n");
        String request = "{'request_id': 'r', 'column': 'name', %s}";

        people.post("/deletes", request.formatted("'prefix': ''")).invalid();
        people.post("/deletes", request.formatted("'from': ''")).invalid();
        people.post("/deletes", request.formatted("'prefix': ['']")).invalid();
        people.post("/deletes", request.formatted("'from': ['']")).invalid();
        people.post("/deletes", "{'request_id': 'r', 'column': 'no_spaces(name)', 'prefix': ' '}")
                .invalid();
        people.post("/deletes", request.formatted("'from': '', 'to': 'B'")).ok();

        assertThat(people.get("/rows").column("name")).containsExactly("Bo");
    }

    @Test
    void aBadRequestDeletesNothing() {
        table.write("n,day\n1,2027-01-01\n");

        for (String condition : List.of(
                "'n'",
                "'m', 'equals': 1",
                "'n', 'to': null",
                "'n', 'equals': 'one'",
                "'n', 'equals': 1, 'to': 2",
                "'n', 'equals': 1, 'limit': 1")) {
            table.post("/deletes", "{'request_id': 'r', 'column': " + condition + "}")
                    .invalid();
        }
        table.post("/deletes", "{'column': 'n', 'equals': 1}").invalid();

        assertThat(table.get("/rows").rows()).hasSize(1);
    }

    @Test
    void aLateCopyOfAFailedDeletionTakesNothingAndANewTryDoes() throws IOException {
        table.write("n,day\n1,2027-01-01\n2,2027-01-05\n");
        Path file = cluster.objects(".*\\.parquet").getFirst();
        Api early = asSeenNow();
        Files.move(file, dir.resolve("away"));
        early.post("/deletes", OLD_DAYS).fails(500, "damaged");
        Files.move(dir.resolve("away"), file);
        table.write("n,day\n3,2027-01-01\n");

        Api repeat = asSeenNow().with("Tidemark-First-Seen", early.headers().getOrDefault("Tidemark-Seen", ""));
        for (Api late : List.of(early, repeat, table)) {
            assertThat(late.post("/deletes", OLD_DAYS).fails(409, "refused")).contains("request_id");
        }
        assertThat(table.get("/rows").rows()).hasSize(3);

        asSeenNow().post("/deletes", OLD_DAYS).ok();
        assertThat(table.get("/rows").column("n")).containsExactly("2");
    }

    @Test
    void aLateCopyOfAnInvalidDeletionTakesNothingOnceItsColumnExists() {
        String request = "{'request_id': 'r', 'column': 'status', 'equals': 'lost'}";
        Api early = asSeenNow();
        early.post("/deletes", request).invalid();
        table.post("/columns", "{'name': 'status', 'type': 'string'}").ok();
        table.write("n,day,status\n1,,lost\n");

        early.post("/deletes", request).fails(503, "unavailable");
        table.post("/deletes", request).fails(409, "refused");
        assertThat(table.get("/rows").rows()).hasSize(1);

        asSeenNow().post("/deletes", request).ok();
        assertThat(table.get("/rows").rows()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {"'from': 0, 'to': 10 | 123456789", "'equals': 123456789 | 5 7"})
    void anotherWritersBoundsDecideNothing(String condition, String left) throws IOException {
        Api source = api.createTable("source", "", "code int");
        source.write("code\n5\n123456789\n7\n");
        byte[] bytes =
                source.with("Accept", Api.PARQUET).get("/rows").response().body();
        int footer = bytes.length
                - 8
                - ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(bytes.length - 8);
        String file = new String(bytes, StandardCharsets.ISO_8859_1);
        String falseFooter = file.substring(footer)
                .replace(bytesOf(123456789), bytesOf(7))
                .replace("tidemark version", "stranger version");
        Api codes = api.createTable("codes", "", "code int");
        codes.importFiles(Files.writeString(
                        cluster.lake().resolve("a.parquet"),
                        file.substring(0, footer) + falseFooter,
                        StandardCharsets.ISO_8859_1))
                .ok();

        codes.post("/deletes", "{'request_id': 'r', 'column': 'code', " + condition + "}")
                .ok();

        assertThat(codes.get("/rows").column("code")).containsExactly(left.split(" "));
    }

    @Test
    void anIndexOnAFieldThatIsSpelledLikeTheColumnIsNotAsked() {
        Api mail = api.createTable("mail", "", "to struct<town:string>");
        mail.buildIndex("town", "to.town");
        mail.post("/columns", "{'name': 'to.town', 'type': 'string'}").ok();
        byte[] row = "{\"to\": {\"town\": \"York\"}, \"to.town\": \"Leeds\"}".getBytes(StandardCharsets.UTF_8);
        mail.commit("c", mail.upload("rows", "application/x-ndjson", row)).ok();

        mail.post("/deletes", "{'request_id': 'r', 'column': 'to.town', 'equals': 'Leeds'}")
                .ok();

        assertThat(mail.get("/rows").rows()).isEmpty();
    }

    private Api asSeenNow() {
        JsonNode seen = table.get("").ok();
        return table.with("Tidemark-Seen", seen.get("id").asText() + ":" + seen.get("instant"));
    }

    private static String bytesOf(int value) {
        return new String(
                ByteBuffer.allocate(Integer.BYTES)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .putInt(value)
                        .array(),
                StandardCharsets.ISO_8859_1);
    }
}
