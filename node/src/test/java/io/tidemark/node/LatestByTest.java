package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LatestByTest {
    private static final String HEADER = "id,at,status\n";

    @TempDir
    static Path dir;

    private TestCluster cluster;
    private Api api;
    private Api table;
    private int tables;

    @BeforeAll
    void start() {
        cluster = new TestCluster(dir);
        api = cluster.start("server");
        cluster.start("worker");
    }

    @BeforeEach
    void createTable() {
        table = api.createTable(
                "t" + tables++, "'key': ['id'], 'latest_by': 'at'", "id string", "at long", "status string");
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    private List<String> statuses(String query) {
        return table.get("/rows" + query).column("status").stream().sorted().toList();
    }

    @Test
    void aLateRowIsNeverLiveForAnyReaderOrInstant() {
        table.buildIndex("id", "id");
        table.buildIndex("status", "status");
        long first = table.write(HEADER + "a,12,delivered\nb,5,b5\n");
        long second = table.write(HEADER + "a,9,in_transit\nb,7,b7\nb,6,b6\nc,1,c1\nc,1,tie\n");

        for (int round = 0; round < 2; round++) {
            assertThat(statuses("?at=" + first)).containsExactly("b5", "delivered");
            assertThat(statuses("?at=" + second)).containsExactly("b7", "delivered", "tie");
            assertThat(table.lookup("id", "{'equals': 'a'}").column("status")).containsExactly("delivered");
            assertThat(table.lookup("status", "{'in': ['in_transit', 'b6', 'b7']}")
                            .column("status"))
                    .containsExactly("b7");
            table.post("/compact", "").ok();
        }
        assertThat(table.get("").ok().get("latest_by").asText()).isEqualTo("at");
        assertThat(table.get("/timeline")
                        .ok()
                        .get("events")
                        .valueStream()
                        .filter(event -> event.get("instant").asLong() == second))
                .singleElement()
                .satisfies(event -> assertThat(event.get("ignored").asInt()).isEqualTo(2));
    }

    @Test
    void aCommitOfNothingButLateRowsSettles() {
        table.write(HEADER + "a,12,delivered\n");
        table.post("/compact", "").ok();
        table.write(HEADER + "a,9,in_transit\n");
        table.post("/compact", "").ok();

        assertThat(statuses("")).containsExactly("delivered");
        assertThat(table.get("").ok().get("unsettled_keys").asInt()).isZero();
    }

    @Test
    void aDeleteWithTheColumnSparesNewerRowsAndKeepsOlderOnesOut() {
        table.write(HEADER + "a,5,a5\nb,5,b5\nc,5,c5\nd,5,d5\n");
        table.commit(
                        "deletes",
                        json(
                                "deletes",
                                "{'id': 'a', 'at': 4}\n{'id': 'b', 'at': 5}\n{'id': 'c'}\n{'id': 'e', 'at': 9}"))
                .ok();
        table.erase("id\nd\n");
        assertThat(statuses("")).containsExactly("a5");

        table.write(HEADER + "b,4,b4\nc,1,c1\ne,8,e8\n");
        assertThat(statuses("")).containsExactly("a5", "c1");
        table.write(HEADER + "b,5,b5\n");
        assertThat(statuses("")).containsExactly("a5", "b5", "c1");
    }

    @Test
    void anOlderRowComesInOnceADeletionByConditionHasTakenTheNewer() {
        table.write(HEADER + "a,5,a5\nb,5,b5\n");
        table.post("/deletes", "{'request_id': 'r', 'column': 'status', 'equals': 'a5'}")
                .ok();
        table.write(HEADER + "a,4,a4\nb,4,b4\n");

        assertThat(statuses("")).containsExactly("a4", "b5");
    }

    @Test
    void aNullIsRefusedInRowsDeletesAndUpdates() {
        assertThat(table.upload("rows", HEADER + "a,1,x\nb,,x\n").invalid()).contains("row 2", "latest_by");
        assertThat(table.upload("deletes", "id,at\na,\n").invalid()).contains("latest_by", "leave the column out");
        assertThat(json("deletes", "{'id': 'a', 'at': null}").invalid()).contains("latest_by");
        assertThat(table.upload("updates", "id,status\na,x\n").invalid()).contains("latest_by");
    }

    @Test
    void aLateRowMayLackWhatTheNewerOneHas() {
        table.write(HEADER + "a,5,a5\n");
        table.commit("late", json("rows", "{'id': 'a', 'at': 4}")).ok();

        assertThat(table.commit("newer", json("rows", "{'id': 'a', 'at': 6}\n{'id': 'a', 'at': 3, 'status': null}"))
                        .invalid())
                .contains("lacks the columns [status]");
        assertThat(statuses("")).containsExactly("a5");
    }

    @ParameterizedTest
    @CsvSource({
        "'[]', at, needs a key",
        "[\"id\"], id, part of the key",
        "[\"at\"], id, it is a string",
        "[\"id\"], when, Unknown column"
    })
    void anUnfitColumnIsRefused(String key, String column, String message) {
        String body =
                "{'name': 'unfit', 'columns': [{'name': 'id', 'type': 'string'}, {'name': 'at', 'type': 'long'}], 'key': %s, 'latest_by': '%s'}";

        assertThat(api.tagged().post("/v1/tables", body.formatted(key, column)).invalid())
                .contains(message);
    }

    @Test
    void anUpdateSetsItsColumnsAndKeepsTheOthersWithTheirEntries() {
        table = api.createTable("plain", "'key': ['id']", "id string", "status string", "depot string", "kg int");
        table.buildIndex("depot", "depot");
        long before = table.write("id,status,depot,kg\na,new,LHR,1\nb,new,LHR,2\n");
        table.commit(
                        "u",
                        json("updates", "{'id': 'a', 'status': 'out'}\n{'id': 'a', 'kg': null}\n{'id': 'c', 'kg': 3}"))
                .ok();

        assertThat(table.lookup("depot", "{'equals': 'LHR'}").rows())
                .map(row -> row.toString().replace('"', '\''))
                .containsExactlyInAnyOrder(
                        "{'id':'a','status':'out','depot':'LHR','kg':null}",
                        "{'id':'b','status':'new','depot':'LHR','kg':2}");
        assertThat(table.lookup("depot", "{'is_null': true}").column("kg")).containsExactly("3");
        assertThat(statuses("?at=" + before)).containsExactly("new", "new");
    }

    @Test
    void anOlderUpdateIsIgnoredAndLendsNoValueToALaterOne() {
        table.tagged().post("/columns", "{'name': 'depot', 'type': 'string'}").ok();
        table.write("id,at,status,depot\na,5,a5,LHR\n");
        table.commit("u", json("updates", "{'id': 'a', 'at': 4, 'depot': 'old'}\n{'id': 'a', 'at': 6, 'status': 'a6'}"))
                .ok();
        table.commit("late", table.upload("updates", "id,at,depot\na,5,old\n")).ok();

        assertThat(statuses("")).containsExactly("a6");
        assertThat(table.get("/rows").column("depot")).containsExactly("LHR");
    }

    @Test
    void anUpdateThatWouldLoseAValueIsRefused() {
        api.tagged()
                .post(
                        "/v1/tables",
                        "{'name': 'strict', 'key': ['id'], 'columns': [{'name': 'id', 'type': 'string'},"
                                + " {'name': 'kg', 'type': 'int', 'required': true}, {'name': 'to', 'type': 'struct<name:string,city:string>'}]}")
                .ok();
        table = api.table("strict");
        table.commit("row", json("rows", "{'id': 'a', 'kg': 1, 'to': {'name': 'Ann', 'city': 'Ely'}}"))
                .ok();

        assertThat(table.commit("new", json("updates", "{'id': 'b', 'to': null}"))
                        .invalid())
                .contains("(id=b)", "needs the required column 'kg'");
        assertThat(table.commit("null", json("updates", "{'id': 'a', 'kg': null}"))
                        .invalid())
                .contains("'kg' to null");
        assertThat(table.commit("part", json("updates", "{'id': 'a', 'to': {'city': 'Rye'}}"))
                        .invalid())
                .contains("to.name");
        table.commit("whole", json("updates", "{'id': 'a', 'to': null}")).ok();
        assertThat(table.get("/rows").column("kg")).containsExactly("1");
    }

    @Test
    void updatesOfDifferentColumnsOfOneHotKeyNeverLoseEachOther() {
        int writers = 6;
        int rounds = 10;
        table = api.createTable(
                "hot",
                "'key': ['id']",
                Stream.concat(
                                Stream.of("id string"),
                                IntStream.range(0, writers).mapToObj(writer -> "c" + writer + " int"))
                        .toArray(String[]::new));
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, writers)
                    .mapToObj(writer -> CompletableFuture.runAsync(
                            () -> {
                                for (int round = 1; round <= rounds; round++) {
                                    table.commit(
                                                    writer + "-" + round,
                                                    table.upload("updates", "id,c" + writer + "\nk," + round + "\n"))
                                            .ok();
                                    assertThat(table.get("/rows").column("c" + writer))
                                            .containsExactly(Integer.toString(round));
                                }
                            },
                            threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }

        IntStream.range(0, writers)
                .forEach(writer ->
                        assertThat(table.get("/rows").column("c" + writer)).containsExactly(Integer.toString(rounds)));
    }

    private Api.Reply json(String kind, String lines) {
        return table.upload(
                kind, "application/x-ndjson", lines.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }
}
