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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
