package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Copies of requests that arrive late, on a connection that is still open. */
@Tag("slow")
class RepeatedRequestsTest {
    @TempDir
    Path dir;

    private TestCluster cluster;
    private Api api;
    private Api table;

    @BeforeEach
    void start() {
        cluster = new TestCluster(dir);
        api = new Api(cluster.start("server", Map.of()).url());
        table = create();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aDropIsVoidOnceTheTableWasAltered() {
        table.write("n\n1\n");
        Api late = asSeenNow();
        table.post("/columns", "{'name': 'm', 'type': 'int'}").ok();
        late.delete("").fails(503, "unavailable");
        assertThat(table.get("/rows").column("n")).containsExactly("1");
        asSeenNow().delete("").ok();
        assertThat(api.get("/v1/tables").ok().get("tables")).isEmpty();
    }

    @Test
    void noCopyOfABareRequestUndoesAnythingWheneverItComes() throws IOException {
        Path file = cluster.lake().resolve("a.parquet");
        byte[] oneRow = fileOfOneRow();
        String definition = "{'name': 'u', 'retain_seconds': 0, 'columns': [{'name': 'n', 'type': 'int'}]}";
        String index = "{'name': 'i', 'columns': ['n']}";
        String load = "{'request_id': 'load', 'files': ['" + file.toUri() + "']}";
        Api reused = api.table("u");
        Api tagged = api.with("Tidemark-Request", "f".repeat(32));
        List<Supplier<Api.Reply>> sent = new ArrayList<>();
        Function<Supplier<Api.Reply>, Api.Reply> send = request -> {
            sent.add(request);
            return request.get();
        };
        Runnable allAreRefused = () -> Stream.concat(sent.stream(), sent.stream())
                .forEach(copy -> assertThat(copy.get().status()).isBetween(400, 499));

        send.apply(() -> api.post("/v1/tables", definition)).ok();
        send.apply(() -> reused.post("/indexes", index)).ok();
        send.apply(() -> reused.delete("/indexes/i")).ok();
        send.apply(() -> reused.post("/commits", load)).invalid();
        Files.write(file, oneRow);
        // The events of all that expire.
        reused.write("n\n2\n");
        reused.post("/clean", "{}").ok();
        assertThat(reused.post("/indexes", index).invalid()).contains("late copy", "Tidemark-Request");
        assertThat(reused.post("/commits", load).invalid()).contains("late copy", "Tidemark-Seen");
        tagged.table("u").post("/indexes", index).ok();
        allAreRefused.run();
        assertThat(reused.get("/rows").column("n")).containsExactly("2");

        send.apply(() -> reused.delete("")).ok();
        assertThat(api.post("/v1/tables", definition).invalid()).contains("late copy", "Tidemark-Request");
        tagged.post("/v1/tables", definition).ok();
        reused.write("n\n3\n");
        allAreRefused.run();
        assertThat(reused.get("/rows").column("n")).containsExactly("3");
    }

    @Test
    void aRejectedIdTakesOtherFilesWithNoHeaderAndTheSameOnesWithIt() throws IOException {
        Path file = cluster.lake().resolve("a.parquet");
        String load = "{'request_id': '%s', 'files': ['%s']}";
        table.post("/commits", load.formatted("mistyped", file.toUri() + "x")).invalid();
        Api other = api.createTable("u", "", "n int");
        other.post("/commits", load.formatted("early", file.toUri())).invalid();
        Files.write(file, fileOfOneRow());

        table.post("/commits", load.formatted("mistyped", file.toUri())).ok();
        other.asSeenNow()
                .post("/commits", load.formatted("early", file.toUri()))
                .ok();
        other.post("/commits", load.formatted("early", file.toUri())).ok();
    }

    @Test
    void noBareDropTakesATableThatATaggedRequestMadeUnderAReusedName() {
        table.delete("").ok();
        create().dropAsSeen();
        api.table("missed").delete("").fails(404, "not_found");
        for (String name : List.of("t", "missed")) {
            api.with("Tidemark-Request", "f".repeat(32)).createTable(name, "", "n int");
            String id = api.table(name).get("").ok().get("id").asText();
            for (int copy = 0; copy < 3; copy++) {
                assertThat(api.table(name).delete("").invalid()).contains("Tidemark-Seen: " + id);
            }
            api.table(name).dropAsSeen();
        }
    }

    @Test
    void noBareDropOrAbortReachesTheNextIndexOfItsName() {
        table.write("n\n1\n");
        String index = "{'name': 'i', 'columns': ['n']}";
        table.post("/indexes", index).ok();
        table.delete("/indexes/i").ok();
        asSeenNow().post("/indexes", index).ok();

        assertThat(table.delete("/indexes/i").invalid()).contains("late copy", "Tidemark-Seen");
        assertThat(table.post("/indexes/i/abort", "").invalid()).contains("late copy");

        assertThat(table.get("/indexes/i").ok().get("state").asText()).isEqualTo("building");
        asSeenNow().delete("/indexes/i").ok();
    }

    @Test
    void noCopyOfABareChangeOfAnIndexReachesTheNextTable() {
        String index = "{'name': '%s', 'columns': ['n']}";
        Api tagged = table.with("Tidemark-Request", "e".repeat(32));
        List<Supplier<Api.Reply>> changes = List.of(
                () -> tagged.post("/indexes", index.formatted("j")),
                () -> table.post("/indexes/i/abort", ""),
                () -> table.delete("/indexes/i"));
        table.write("n\n1\n");
        table.post("/indexes", index.formatted("i")).ok();
        changes.forEach(request -> request.get().ok());
        table.dropAsSeen();
        create().write("n\n1\n");
        asSeenNow().post("/indexes", index.formatted("i")).ok();

        changes.forEach(copy -> assertThat(copy.get().invalid()).contains("late copy", "Tidemark-Seen"));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "/clean | {'retain_seconds': 0}",
                "/clean | {'retain_seconds': 0, 'purge': true}",
                "/indexes/i/limit | {'max_rows_per_second': 7}",
                "/input | {'missing_columns': 'null'}",
                "/input | {'guessed': ['n']}",
                "/repair | {'give_up': ['file:///a.parquet']}",
                "/repair | {'rewritten': ['file:///a.parquet']}",
                "/repair | {'trust': true}"
            })
    void whatCanDestroyOrUndoNeedsTheHeaderAndStaysWithItsTable(String path, String body) {
        table.write("n\n1\n");
        table.post("/indexes", "{'name': 'i', 'columns': ['n']}").ok();
        JsonNode before = table.get("").ok();
        Api first = asSeenNow();

        assertThat(table.postBare(path, body).invalid())
                .contains("'Tidemark-Seen: " + before.get("id").asText() + ":");

        assertThat(table.get("").ok().get("oldest_instant")).isEqualTo(before.get("oldest_instant"));
        table.dropAsSeen();
        create();
        first.post(path, body).fails(404, "not_found");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "/indexes/i/limit | {'max_rows_per_second': 2} | {'max_rows_per_second': 3} | false",
                "/indexes/i/limit | {'max_rows_per_second': 2} | {'max_rows_per_second': 3} | true",
                "/input | {'missing_columns': 'null'} | {'missing_columns': 'refuse'} | false",
                "/input | {'missing_columns': 'null'} | {'missing_columns': 'refuse'} | true"
            })
    void aLateFirstCopyOfASettingPutsNothingBack(String path, String earlier, String later, boolean trimmed) {
        table.write("n\n1\n");
        table.post("/indexes", "{'name': 'i', 'columns': ['n']}").ok();
        Api late = asSeenNow();
        asSeenNow().post(path, later).ok();
        if (trimmed) {
            trimTheLog();
        }

        late.post(path, earlier).fails(503, "unavailable");
    }

    @Test
    void aSettingIsNotVoidedByTheFenceThatWakesItsTable() {
        asSeenNow().post("/input", "{'missing_columns': 'refuse'}").ok();
    }

    @Test
    void aLimitOfAFinishedBuildCanBeRepeatedAfterATrim() {
        table.write("n\n1\n");
        table.post("/indexes", "{'name': 'i', 'columns': ['n']}").ok();
        table.post("/indexes/i/abort", "").ok();
        table.post("/indexes/i/limit", "{'max_rows_per_second': 7}").ok();
        trimTheLog();

        table.post("/indexes/i/limit", "{'max_rows_per_second': 7}").ok();
    }

    private void trimTheLog() {
        table.write("n\n2\n");
        table.post("/clean", "{'purge': true}").ok();
    }

    @Test
    void noCopyOfARejectedDeletionReachesTheNextTable() {
        Supplier<Api.Reply> delete = () -> table.post("/deletes", "{'request_id': 'd', 'column': 'm', 'equals': 1}");
        delete.get().invalid();
        table.dropAsSeen();
        create().post("/columns", "{'name': 'm', 'type': 'int'}").ok();

        assertThat(delete.get().invalid()).contains("late copy");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {"/columns | {'name': 'm', 'type': 'int'}", "/durations | {'units': {'n': 'seconds'}}"})
    void noCopyOfAColumnOrAUnitReachesTheNextTable(String path, String body) {
        awaitSequencer();
        table.post(path, body).ok();
        table.post(path, body).ok();
        table.dropAsSeen();
        create();
        awaitSequencer();

        assertThat(table.post(path, body).invalid()).contains("late copy", "Tidemark-Seen");

        asSeenNow().post(path, body).ok();
    }

    /** A new column does not wait for a new table's first one, but a compaction does. */
    private void awaitSequencer() {
        table.post("/compact", "{}").ok();
    }

    @Test
    void aRepeatedLimitIsRefusedOnceTheOldOneWasPutBack() {
        table.write("n\n1\n");
        // With no worker it stays building.
        table.post("/indexes", "{'name': 'i', 'columns': ['n'], 'max_rows_per_second': 2}")
                .ok();
        String first = asSeenNow().headers().get("Tidemark-Seen");
        Supplier<Api.Reply> repeat = () ->
                asSeenNow().with("Tidemark-First-Seen", first).post("/indexes/i/limit", "{'max_rows_per_second': 7}");
        table.post("/columns", "{'name': 'm', 'type': 'int'}").ok();
        repeat.get().ok();
        repeat.get().ok();
        table.post("/indexes/i/limit", "{'max_rows_per_second': 2}").ok();

        repeat.get().fails(409, "refused");

        assertThat(table.get("/indexes/i").ok().get("max_rows_per_second").asInt())
                .isEqualTo(2);
    }

    @Test
    void aCommitOfFilesStaysWithTheTableThatItsSenderSaw() {
        Api late = asSeenNow();
        table.delete("").ok();
        create();
        assertThat(late.importFiles(dir.resolve("a.parquet")).fails(404, "not_found"))
                .contains("is gone");
    }

    @Test
    void aRequestIdThatTheLogCannotHoldIsRefused() {
        assertThat(table.commit("m\\udcfcller", table.upload("rows", "n\n1\n")).invalid())
                .contains("request_id", "surrogate");
        table.commit("\\ud83d\\ude00", table.upload("rows", "n\n2\n")).ok();
        assertThat(table.get("/rows").column("n")).containsExactly("2");
    }

    @Test
    void theCopiesOfACreationMakeOneTableOrIndex() {
        String definition = "{'name': 'u', 'columns': [{'name': 'n', 'type': 'int'}]}";
        Api own = api.with("Tidemark-Request", "0123456789abcdef".repeat(2));
        Api other = api.with("Tidemark-Request", "f".repeat(32));
        JsonNode id = own.post("/v1/tables", definition).ok().get("id");
        assertThat(own.post("/v1/tables", definition).ok().get("id")).isEqualTo(id);
        other.post("/v1/tables", definition).fails(409, "exists");

        String index = "{'name': 'i', 'columns': ['n']}";
        own.table("u").post("/indexes", index).ok();
        own.table("u").post("/indexes", index).ok();
        other.table("u").post("/indexes", index).fails(409, "exists");
        api.table("u").delete("/indexes/i").ok();
        own.table("u").post("/indexes", index).fails(404, "not_found");

        api.table("u").delete("").ok();
        assertThat(own.post("/v1/tables", definition).fails(404, "not_found")).contains("dropped since");
        api.table("u").get("").fails(404, "not_found");
        other.post("/v1/tables", definition).ok();
        api.table("u").dropAsSeen();
        own.post("/v1/tables", definition).fails(404, "not_found");
    }

    @Test
    void aLateCreationIsKnownAfterManyTablesOfItsName() {
        String definition = "{'name': 'u', 'columns': [{'name': 'n', 'type': 'int'}]}";
        List<Api> senders = IntStream.range(0, 18)
                .mapToObj(number -> api.with("Tidemark-Request", "%032x".formatted(number)))
                .toList();
        for (Api sender : senders) {
            sender.post("/v1/tables", definition).ok();
            api.table("u").dropAsSeen();
        }

        senders.forEach(late -> late.post("/v1/tables", definition).fails(404, "not_found"));

        api.table("u").get("").fails(404, "not_found");
    }

    @Test
    void aLateCommitOfFilesReplacesNoRowOfALaterTableThoughAReloadPasses() throws IOException {
        Api source = api.createTable("source", "", "n int");
        source.write("n\n1\n");
        byte[] rows = source.with("Accept", Api.PARQUET).get("/rows").response().body();
        List<String> loads = new ArrayList<>();
        for (String name : List.of("a", "b")) {
            URI file =
                    Files.write(cluster.lake().resolve(name + ".parquet"), rows).toUri();
            loads.add("{'request_id': '" + name + "', 'files': ['" + file + "']}");
        }
        for (int reload = 0; reload < 2; reload++) {
            for (String load : loads) {
                table.post("/commits", load).ok();
                // The first load had no such commit.
                if (reload > 0) {
                    table.write("n\n2\n");
                }
            }
            table.dropAsSeen();
            create();
        }
        table.write("n\n1\n");
        assertThat(table.post("/commits", loads.getFirst()).invalid()).contains("late copy");
        asSeenNow().post("/commits", loads.getFirst()).ok();
        table.post("/commits", loads.getFirst()).ok();
    }

    @Test
    void aLateCommitOfFilesAddsNoRowToALaterTableWithNoKey() throws IOException {
        table.write("n\n1\n");
        Path file = Files.write(
                cluster.lake().resolve("a.parquet"),
                table.with("Accept", Api.PARQUET).get("/rows").response().body());
        String load = "{'request_id': 'a', 'files': ['" + file.toUri() + "']}";
        Api plain = api.createTable("plain", "", "n int");
        plain.post("/commits", load).ok();
        plain.delete("").ok();
        api.createTable("plain", "", "n int").write("n\n2\n");

        assertThat(plain.post("/commits", load).invalid()).contains("late copy");
        assertThat(plain.get("/rows").column("n")).containsExactly("2");
    }

    @Test
    void aRetryIsNoLateCopyIfItsFirstCopyWasLetIn() throws IOException {
        table.write("n\n1\n");
        Path file = Files.write(
                cluster.lake().resolve("a.parquet"),
                table.with("Accept", Api.PARQUET).get("/rows").response().body());
        String load = "{'request_id': 'a', 'files': ['" + file.toUri() + "']}";
        table.post("/commits", load).ok();
        table.delete("").ok();
        create();
        // To the retry, a first copy that stopped at its file looks like one that is still loading it.
        Path aside = Files.move(file, file.resolveSibling("aside"));
        assertThat(table.post("/commits", load).invalid()).doesNotContain("late copy");
        table.write("n\n2\n");

        cluster.start("server")
                .table("t")
                .post(
                        "/commits",
                        load.replace(file.toUri().toString(), aside.toUri().toString()))
                .ok();

        assertThat(table.get("/rows").column("n")).containsExactlyInAnyOrder("1", "2");
    }

    @Test
    void aCopyThatSawNoRejectionOfItsCommitIsVoidOnAnyServer() throws IOException {
        Path file = cluster.lake().resolve("a.parquet");
        String load = "{'request_id': 'a', 'files': ['" + file.toUri() + "']}";
        Api late = asSeenNow();
        table.post("/commits", load).invalid();
        Files.write(file, fileOfOneRow());

        late.post("/commits", load).fails(503, "unavailable");
        new Api(late.client(), cluster.start("server").table("t").url(), late.headers())
                .post("/commits", load)
                .fails(503, "unavailable");

        assertThat(table.get("/rows").column("n")).isEmpty();
        asSeenNow().post("/commits", load).ok();
    }

    @Test
    void bareCopiesThatWereHeldUpInTheirConnectionsUndoNothing() throws IOException, InterruptedException {
        Path file = cluster.lake().resolve("a.parquet");
        String load = "{'request_id': 'a', 'files': ['" + file.toUri() + "']}";
        String index = "{'name': 'i', 'columns': ['n']}";
        String gone = "{'name': 'gone', 'columns': [{'name': 'n', 'type': 'int'}]}";
        Map<Socket, String> held = new LinkedHashMap<>();
        for (String request : List.of(
                asText("POST /v1/tables", gone),
                asText("POST /v1/tables/t/indexes", index),
                asText("POST /v1/tables/t/commits", load),
                asText("DELETE /v1/tables/t", ""),
                asText("DELETE /v1/tables/t", ""))) {
            held.put(
                    new Socket(
                            InetAddress.getLoopbackAddress(),
                            URI.create(api.url()).getPort()),
                    request);
        }
        api.post("/v1/tables", gone).ok();
        api.table("gone").delete("").ok();
        table.delete("").ok();
        create().write("n\n2\n");
        table.post("/indexes", index).ok();
        table.delete("/indexes/i").ok();
        table.post("/commits", load).invalid();
        Files.write(file, fileOfOneRow());
        // Jetty ages connections by the real clock. A longer wait changes nothing.
        Thread.sleep(2100);

        for (Map.Entry<Socket, String> copy : held.entrySet()) {
            try (Socket socket = copy.getKey()) {
                socket.getOutputStream().write(copy.getValue().getBytes(StandardCharsets.UTF_8));
                assertThat(socket.getInputStream())
                        .asString(StandardCharsets.UTF_8)
                        .contains(" 400 ", "late copy");
            }
        }

        api.table("gone").get("").fails(404, "not_found");
        table.get("/indexes/i").fails(404, "not_found");
        assertThat(table.get("/rows").column("n")).containsExactly("2");
    }

    private static String asText(String request, String body) {
        return request + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: " + body.length()
                + "\r\n\r\n" + body.replace('\'', '"');
    }

    private byte[] fileOfOneRow() {
        Api other = api.createTable("other", "'key': ['n']", "n int");
        other.write("n\n1\n");
        return other.with("Accept", Api.PARQUET).get("/rows").response().body();
    }

    private Api create() {
        return api.createTable("t", "'key': ['n']", "n int");
    }

    private Api asSeenNow() {
        return table.asSeenNow();
    }
}
