package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.cli.common.ExitCode;
import io.tidemark.client.TableWriter;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Stores;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** No write makes a stored value null unless its writer said so, at any entrance, in any format and at any depth. */
class WipedValuesTest {
    /** A column's type and a value, and the same with a field left out. With no narrow type, the column itself is. */
    enum Depth {
        COLUMN("string", "\"SW1\"", "", ""),
        STRUCT("struct<code:string,town:string>", "%s", "struct<town:string>", "%s"),
        LIST("list<struct<code:string,town:string>>", "[%s]", "list<struct<town:string>>", "[%s]"),
        MAP(
                "map<string,struct<code:string,town:string>>",
                "{\"a\":%s}",
                "map<string,struct<town:string>>",
                "{\"a\":%s}");

        final String type;
        final String whole;
        final String narrowType;
        final String narrow;

        Depth(String type, String whole, String narrowType, String narrow) {
            this.type = type;
            this.whole = whole.replace("%s", "{\"code\":\"SW1\",\"town\":\"London\"}");
            this.narrowType = narrowType;
            this.narrow = narrow.replace("%s", "{\"town\":\"Leeds\"}");
        }
    }

    private static final Map<String, String> TYPES =
            Map.of("parquet", "application/vnd.apache.parquet", "csv", "text/csv", "jsonl", "application/x-ndjson");
    private static final String WHOLE = "{\"id\": 1, \"code\": \"SW1\"}\n";
    private static final String SPARSE = "{\"id\": 1}\n";

    @TempDir
    static Path folder;

    private static Site site;
    private static Shell shell;
    private static int names;

    @BeforeAll
    static void start() throws IOException {
        site = Site.idle(folder);
        shell = site.shell;
    }

    @AfterAll
    static void stop() {
        site.close();
    }

    @ParameterizedTest
    @EnumSource
    void everyEntranceRefusesOnlyWhatWouldWipeAValue(Depth depth) throws IOException {
        String table = create("id:long");
        shell.ok("table add-column " + table + " to:" + depth.type);
        shell.ok("write " + table + " - --format jsonl", "{\"id\": 1, \"to\": " + depth.whole + "}");
        for (String format : TYPES.keySet()) {
            if (format.equals("csv")) {
                shell.ok("index create " + table + " id");
            }
            List<Consumer<Path>> entrances = new ArrayList<>(List.of(
                    file -> run("write " + table + " " + file + " --direct"),
                    file -> run("write " + table + " " + file + " --no-direct"),
                    file -> commit(table, upload(table, TYPES.getOrDefault(format, ""), file))));
            if (format.equals("parquet")) {
                entrances.add(file -> run("import " + table + " " + file));
                entrances.add(file -> site.client
                        .table(table)
                        .register("r" + names++, List.of(file.toUri().toString()))
                        .instantOrThrow());
            }
            Path wiping = narrowFile(depth, 1, format);
            for (Consumer<Path> entrance : entrances) {
                assertThatThrownBy(() -> entrance.accept(wiping)).hasMessageContaining("lacks the columns [to");
                entrance.accept(narrowFile(depth, 2, format));
            }
        }
        assertThat(shell.rows("scan " + table)).hasSize(2).first().asString().contains("SW1");
    }

    @Test
    void aValueThatIsCommittedAfterTheUploadIsKept() throws IOException {
        String table = create("id:long code:string");
        String early = upload(table, SPARSE);
        commit(table, upload(table, WHOLE));
        assertThatThrownBy(() -> commit(table, early)).hasMessageContaining("[code]");
        assertThat(shell.rows("scan " + table)).containsExactly("1,SW1");
    }

    @Test
    void theRowsOfOneCommitAreJudgedInTheirOrder() throws IOException {
        String table = create("id:long code:string");
        assertThatThrownBy(() -> commit(table, upload(table, WHOLE), upload(table, SPARSE), upload(table, SPARSE)))
                .hasMessageContaining("[code]");
        assertThatThrownBy(() -> commit(table, upload(table, WHOLE + SPARSE))).hasMessageContaining("[code]");
        String afterDelete = upload(table, SPARSE);
        commit(table, upload(table, WHOLE), upload(table, SPARSE), upload(table, WHOLE));
        assertThatThrownBy(() -> commit(table, upload(table, SPARSE + WHOLE.replace('1', '2'))))
                .hasMessageContaining("[code]");

        commit(
                table,
                site.client.table(table).writer().prepareDeletes(List.<Object[]>of(new Object[] {1L})),
                afterDelete);
        assertThat(shell.rows("scan " + table)).containsExactly("1,");
        commit(table, upload(table, SPARSE));
    }

    @Test
    void aCommitMayDeleteAKeyAndWriteItAgainWithFewerFields() throws IOException {
        String table = create("id:long code:string");
        commit(table, upload(table, WHOLE));
        commit(
                table,
                site.client.table(table).writer().prepareDeletes(List.<Object[]>of(new Object[] {1L})),
                upload(table, SPARSE));
        assertThat(shell.rows("scan " + table)).containsExactly("1,");
    }

    @Test
    void aKeptWriterWipesNoColumnThatWasAddedUnderIt() throws IOException {
        String table = create("id:long");
        try (ObjectStore store = Stores.open(site.client.storeConfig())) {
            List<TableWriter> writers = List.of(
                    site.client.table(table).writer(), site.client.table(table).writer(store));
            shell.ok("table add-column " + table + " code:string");
            commit(table, upload(table, WHOLE));
            for (TableWriter writer : writers) {
                assertThatThrownBy(() -> writer.write("r" + names++, List.<Object[]>of(new Object[] {1L})))
                        .hasMessageContaining("[code]");
                writer.write(
                                "r" + names++,
                                LongStream.range(2, 160_000)
                                        .mapToObj(id -> new Object[] {id})
                                        .toList())
                        .instantOrThrow();
            }
        }
    }

    @Test
    void theWritersWordOutranksTheTables() throws IOException {
        String table = create("id:long code:string");
        shell.save("sparse.jsonl", SPARSE);
        shell.save("mixed.jsonl", SPARSE + WHOLE.replace('1', '2'));
        shell.ok("table input " + table + " --missing-columns refuse");
        shell.fails(ExitCode.INVALID, "write " + table + " sparse.jsonl", "[code]");
        commit(table, upload(table, WHOLE));
        shell.ok("table input " + table + " --missing-columns null");
        for (String file : List.of("sparse.jsonl", "mixed.jsonl")) {
            shell.fails(ExitCode.INVALID, "write " + table + " " + file + " --missing-columns refuse", "[code]");
            assertThatThrownBy(() -> commit(
                            table, upload(table, "application/x-ndjson; missing-columns=refuse", folder.resolve(file))))
                    .hasMessageContaining("[code]");
        }
        shell.ok("write " + table + " sparse.jsonl");
        assertThat(shell.rows("scan " + table)).containsExactly("1,");
    }

    @Test
    void aRefusedCommitLeavesNoColumnOfPaths() throws IOException {
        String table = create("id:long code:string");
        Path file = Files.createDirectories(site.lake.resolve("code=N1")).resolve("a.parquet");
        Files.copy(narrowFile(Depth.COLUMN, 2, "parquet"), file);
        Map<String, Object> commit = Map.of(
                "request_id",
                "r",
                "files",
                List.of(file.toUri().toString()),
                "parts",
                List.of(upload(create("id:long"), SPARSE)));
        assertThatThrownBy(() -> site.client.post("/v1/tables/" + table + "/commits", commit))
                .hasMessageContaining("another table");
        Supplier<String> partitions = () -> site.client
                .get("/iceberg/v1/namespaces/default/tables/" + table)
                .at("/metadata/partition-specs")
                .toString();
        assertThat(partitions.get()).doesNotContain("code");
        shell.ok("import " + table + " " + file);
        assertThat(partitions.get()).contains("code");
    }

    @Test
    void anEmptyListIsAValueAndOneElementMayLackAField() throws IOException {
        String table = create("id:long to:list<struct<code:string,town:string>>");
        commit(table, upload(table, "{\"id\": 1, \"to\": []}"));
        assertThatThrownBy(() -> commit(table, upload(table, SPARSE))).hasMessageContaining("[to]");
        String uneven = "{\"id\": 1, \"to\": [{\"code\": \"N1\"}, {\"town\": \"York\"}]}";
        commit(table, upload(table, uneven));
        commit(table, upload(table, uneven));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | [{c:1,t:1},{c:2,t:2}] | [{c:1,t:1},{t:2}]
            true  | [{c:1,t:1},{c:1,t:2}] | [{c:1,t:3},{t:4}]
            true  | [{c:1,t:1},{c:2,t:2}] | [{c:null,t:1},{t:2}]
            true  | [{c:1,t:1},{t:2}]     | [{t:1},{c:1,t:2}]
            true  | [{c:1,t:1},{t:2}]     | [{c:2,t:2},{t:1}]
            true  | [{c:1,t:1}]           | [{c:9,t:9},{t:1}]
            true  | [{c:1,t:1}]           | [{c:9,t:9},{t:2}]
            true  | [{t:1,s:1},{c:1,t:2,s:1}] | [{t:2,s:2},{c:2,t:3,s:2}]
            true  | [{c:1,t:1,s:1},{c:1,t:2,s:1}] | [{c:1,t:1,s:2},{t:2,s:2},{t:3,s:2}]
            true  | [{c:1,t:1},{c:1,t:2}] | [{c:1,t:3},{t:4},{t:5}]
            false | [{c:1,t:1,s:1},{t:2,s:1}] | [{t:2,s:2},{c:1,t:1,s:2}]
            true  | {a:{c:1},b:{c:2}}     | {a:{c:2},b:{}}
            true  | [{in:[{c:1}]},{in:[{c:2}]}] | [{in:[{c:1}]},{in:[{}]}]
            true  | [{in:[]},{in:[]}]     | [{in:[]},{}]
            false | [{c:1,t:1},{t:2}]     | [{c:1,t:1},{t:2}]
            false | [{c:1,t:1},{t:2}]     | [{t:2},{c:3,t:1}]
            false | [{c:1,t:1},{t:2}]     | [{c:3,t:3},{t:4}]
            false | [{c:1,t:1}]           | [{t:0},{c:1,t:1},{t:2}]
            false | [{c:1,t:1}]           | [{c:1,t:2},{t:3}]
            false | [{c:1},{c:2},{t:3}]   | [{c:1},{t:3}]
            false | {a:{c:1},b:{t:2}}     | {b:{t:3},a:{c:2},d:{}}
            """)
    void oneElementDoesNotSpeakForTheOthers(boolean wipes, String before, String after) throws IOException {
        String element = "struct<c:long,t:long,s:long,in:list<struct<c:long>>>";
        String table = create("id:long to:" + (before.startsWith("[") ? "list<" : "map<string,") + element + ">");
        UnaryOperator<String> row = value -> ("{id:1,to:" + value + "}\n").replaceAll("(\\w+):", "\"$1\":");
        String early = upload(table, row.apply(after));
        List<ThrowingCallable> writes = List.of(
                () -> commit(table, upload(table, row.apply(before) + row.apply(after))),
                () -> commit(table, early),
                () -> commit(table, upload(table, row.apply(after).repeat(2))),
                () -> {
                    shell.ok("index create " + table + " id");
                    shell.save("uneven.jsonl", row.apply(after));
                    run("write " + table + " uneven.jsonl");
                });
        for (ThrowingCallable write : writes) {
            if (wipes) {
                assertThatThrownBy(write).hasMessageContaining("lacks the columns [to");
            } else {
                assertThatCode(write).doesNotThrowAnyException();
            }
            shell.ok("write " + table + " - --format jsonl --missing-columns null", row.apply(before));
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"STRUCT", "LIST", "MAP"})
    void aProgramsMapWipesOnlyTheFieldsThatItNames(Depth depth) throws IOException {
        String table = create("id:long to:" + depth.type);
        ObjectMapper json = new ObjectMapper();
        List<Object[]> sparse = List.<Object[]>of(new Object[] {1L, json.readValue(depth.narrow, Object.class)});
        Object meant = json.readValue(depth.whole.replace("\"SW1\"", "null"), Object.class);
        try (ObjectStore store = Stores.open(site.client.storeConfig())) {
            for (TableWriter writer : List.of(
                    site.client.table(table).writer(), site.client.table(table).writer(store))) {
                shell.ok("write " + table + " - --format jsonl", "{\"id\": 1, \"to\": " + depth.whole + "}");
                assertThatThrownBy(() -> writer.write("r" + names++, sparse))
                        .hasMessageContaining("lacks the columns [to");
                assertThatThrownBy(() -> commit(table, writer.prepare(sparse)))
                        .hasMessageContaining("lacks the columns [to");

                commit(table, writer.prepare(List.<Object[]>of(new Object[] {1L, meant})));
                writer.write("r" + names++, sparse).instantOrThrow();
                assertThat(shell.rows("scan " + table))
                        .singleElement()
                        .asString()
                        .contains("Leeds");
            }
        }
    }

    private static String create(String columns) {
        String table = "t" + names++;
        shell.ok("table create " + table + " " + columns + " --key id");
        return table;
    }

    private static Path narrowFile(Depth depth, int id, String format) {
        boolean flat = depth.narrowType.isEmpty();
        String table = create(flat ? "id:long" : "id:long to:" + depth.narrowType);
        shell.ok(
                "write " + table + " - --format jsonl",
                "{\"id\": " + id + (flat ? "" : ", \"to\": " + depth.narrow) + "}");
        Path file = site.lake.resolve(table + "." + format);
        shell.ok("scan " + table + " -o " + file);
        return file;
    }

    private static void run(String command) {
        var result = shell.run(command, "");
        if (result.out().isEmpty()) {
            throw new IllegalArgumentException(result.err());
        }
    }

    private static void commit(String table, String... parts) {
        site.client.table(table).commit("r" + names++, List.of(parts)).instantOrThrow();
    }

    private static String upload(String table, String lines) throws IOException {
        return upload(table, "application/x-ndjson", Files.writeString(folder.resolve("upload"), lines));
    }

    private static String upload(String table, String type, Path file) {
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpResponse<String> reply = http.send(
                    HttpRequest.newBuilder(URI.create(site.url() + "/v1/tables/" + table + "/parts"))
                            .header("Content-Type", type)
                            .POST(HttpRequest.BodyPublishers.ofFile(file))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
            if (reply.statusCode() != 200) {
                throw new IllegalArgumentException(reply.body());
            }
            return new ObjectMapper().readTree(reply.body()).path("part").asText();
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
