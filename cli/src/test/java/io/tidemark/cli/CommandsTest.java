package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.common.ExitCode;
import io.tidemark.client.TableWriter;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.ErrorCode;
import io.tidemark.node.Node;
import io.tidemark.node.NodeOptions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands against a real node that wants a token. */
@Tag("slow")
class CommandsTest {
    private static final String PARCELS = "id,postcode,grams\n1,SW1A 1AA,100\n2,00501,200\n3,,300\n4,\"\",400\n";

    @TempDir
    static Path folder;

    private static Node node;
    private static Shell shell;

    @BeforeAll
    static void start() throws IOException {
        Path lake = Files.createDirectory(folder.resolve("lake"));
        node = Node.start(NodeOptions.parse(List.of(
                        "--store",
                        folder.resolve("store").toString(),
                        "--allow",
                        lake.toString(),
                        "--listen",
                        "127.0.0.1:0",
                        "--slots",
                        "2"))
                .withEnvironment(Map.of("TIDEMARK_TOKEN", "sesame")));
        shell = new Shell(folder, Map.of("TIDEMARK_SERVER", node.url(), "TIDEMARK_TOKEN", "sesame"));
        shell.save("parcels.csv", PARCELS);
    }

    @AfterAll
    static void stop() {
        node.close();
    }

    @Test
    void lookupsFollowUpsertsAndDeletesAndStillSeeOlderInstants() {
        long loaded = load("live");
        assertThat(shell.ok("index create live postcode").out()).contains("ready", "tidemark lookup live postcode");
        shell.ok(
                "write live - --format jsonl --direct --missing-columns null",
                "{\"id\": 1, \"postcode\": \"SW1H 0BD\"}");
        shell.ok("delete live --key 2");

        assertThat(shell.rows("lookup live postcode --prefix SW1")).containsExactly("1,SW1H 0BD,");
        assertThat(shell.rows("lookup live postcode 00501 'SW1A 1AA'")).isEmpty();
        assertThat(shell.rows("lookup live postcode 00501 'SW1A 1AA' --at " + loaded))
                .containsExactly("1,SW1A 1AA,100", "2,00501,200");
        assertThat(shell.rows("lookup live postcode --null --columns id")).containsExactly("3");
        assertThat(shell.rows("lookup live postcode '' --columns id")).containsExactly("4");
        assertThat(shell.ok("lookup live postcode --from A --to T --count").lines())
                .containsExactly("1");
        assertThat(shell.ok("lookup live postcode --null --explain").err()).contains("1 row at instant", "index read");
        assertThat(shell.rows("scan live --at " + Instant.now().plusSeconds(1))).hasSize(3);
        assertThat(shell.ok("timeline live --json").json().path("events").findValuesAsText("instant"))
                .contains("" + loaded);

        shell.ok("compact live");
        shell.ok("clean live --retain 0s");
        assertThat(shell.ok("index verify live postcode").out()).contains("is exact", "3 rows");
        shell.fails(ExitCode.EXPIRED, "scan live --at " + loaded, "tidemark:");
    }

    @Test
    void aScansCsvGivesTheValuesOfALookupAndTheKeysOfADelete() throws IOException {
        shell.save(
                "odd.jsonl",
                Stream.of("+y", "'-z", "a,b", "\\\"q\\\"", "", "[1]", "plain")
                        .map(name -> "{\"name\": \"" + name + "\", \"n\": 1}\n")
                        .collect(Collectors.joining()));
        shell.save("odd.csv", "name,n\nplain,1\n");
        shell.ok("table create odd --from odd.csv --key name");
        shell.ok("write odd odd.jsonl");
        shell.ok("index create odd name");
        shell.ok("scan odd --columns name -o names.csv");
        shell.ok("scan odd --columns name --format csv -o names.txt");
        shell.ok("scan odd -o whole.csv");
        shell.save("plain.txt", "+y\n'-z\na,b\n\"q\"\n");
        shell.save("headless.txt", "plain\r\n\"'+y\"\r\n");

        assertThat(shell.rows("lookup odd name --values-from names.csv --guarded-text"))
                .hasSize(7);
        assertThat(shell.rows("lookup odd name --values-from names.txt --values-format csv --guarded-text"))
                .hasSize(7);
        assertThat(shell.rows("lookup odd name --values-from plain.txt --values-format lines"))
                .hasSize(4);
        shell.fails(ExitCode.INVALID, "lookup odd name --values-from plain.txt", "--values-format");
        shell.fails(
                ExitCode.INVALID,
                "lookup odd name --values-from headless.txt --values-format csv",
                "--values-format lines",
                "first line");
        assertThat(shell.rows("lookup odd name --values-from whole.csv --guarded-text"))
                .hasSize(7);

        shell.fails(ExitCode.INVALID, "delete odd names.csv", "--guarded-text");
        shell.ok("delete odd names.csv --guarded-text");
        assertThat(shell.rows("scan odd")).isEmpty();
    }

    @Test
    void aFolderOfParquetBecomesATableWithoutACopy() throws IOException {
        load("source");
        Files.createDirectories(folder.resolve("lake/may 1/deep"));
        shell.ok("scan source -o 'lake/may 1/deep/a.parquet'");
        shell.save("lake/may 1/_SUCCESS", "");

        assertThat(shell.ok("import imported 'lake/may 1' --key id").out())
                .contains("Created imported", "4 stored rows in 1 file");
        shell.ok("index create imported id");
        assertThat(shell.rows("lookup imported id 2")).containsExactly("2,00501,200");
        shell.fails(ExitCode.CONFLICT, "import imported 'lake/may 1/deep/a.parquet'", "a.parquet");
        shell.fails(ExitCode.CONFLICT, "import imported 'lake/may 1' --key grams", "already exists");
        shell.fails(ExitCode.INVALID, "import other parcels.csv", "--allow");

        shell.save("lake/may 1/notes.txt", "not Parquet at all");
        shell.fails(ExitCode.INVALID, "import mixed 'lake/may 1'", "notes.txt", "not Parquet");
        shell.fails(ExitCode.INVALID, "import part 'lake/may 1' --request-id may", "notes.txt", "not Parquet");

        shell.fails(ExitCode.INVALID, "table drop imported", "--yes");
        shell.ok("table drop imported --yes");
        assertThat(shell.ok("table list").lines())
                .contains("source")
                .doesNotContain("imported", "other", "mixed", "part");
        assertThat(folder.resolve("lake/may 1/deep/a.parquet")).exists();
    }

    @Test
    void everyFileFormatRoundTrips() {
        load("original");
        shell.ok(
                "write original - --format jsonl --missing-columns null",
                "{\"id\": 5, \"postcode\": \"=1+1\"}\n{\"id\": 6, \"postcode\": \"'-\\n\"}");
        List<String> expected =
                shell.ok("scan original --format jsonl").out().lines().sorted().toList();
        for (String format : List.of("csv", "jsonl", "parquet")) {
            shell.ok("scan original -o copy." + format);
            shell.ok("table create copy_" + format + " --from copy." + format);
            shell.ok("write copy_" + format + " copy." + format + " --guarded-text");
            assertThat(shell.ok("scan copy_" + format + " --format jsonl").lines())
                    .containsExactlyInAnyOrderElementsOf(expected);
        }
        assertThat(shell.rows("scan original")).contains("3,,300", "4,\"\",400");
        assertThat(shell.rows("scan original")).contains("\"5\",\"'=1+1\",");
        assertThat(shell.rows("scan original --raw-text")).contains("5,=1+1,");
    }

    @Test
    void aBadLineInAnyFileCommitsNothing() throws IOException {
        shell.ok("table create strict id:long postcode:string grams:int");
        shell.save("bad.csv", "id,grams\n1,2\n2,heavy\n");
        shell.fails(ExitCode.INVALID, "write strict parcels.csv bad.csv", "bad.csv", "line 3", "'grams'", "'heavy'");
        shell.fails(ExitCode.INVALID, "write strict absent.csv", "absent.csv");
        shell.fails(ExitCode.INVALID, "write strict -", "--format");
        shell.fails(ExitCode.INVALID, "delete strict --key 1", "no record key");
        assertThat(shell.rows("scan strict")).isEmpty();
    }

    @Test
    void aUsedRequestIdChangesNothingAndSaysSo() throws IOException {
        load("once");
        String write = "write once - --format csv --request-id nightly --missing-columns null";
        JsonNode first = shell.ok(write + " --json", "id\n5\n").json();
        JsonNode second = shell.ok(write + " --json", "id\n6\n").json();
        assertThat(first.has("repeated")).isFalse();
        assertThat(second).hasToString("{\"instant\":" + first.path("instant") + ",\"rows\":0,\"repeated\":true}");

        Files.createDirectories(folder.resolve("lake/once"));
        shell.ok("scan once -o lake/once/a.parquet");
        for (String said : List.of(
                shell.ok(write, "id\n6\n").out(),
                shell.ok("delete once --key 5 --request-id nightly").out(),
                shell.ok("import once lake/once --request-id nightly").out())) {
            assertThat(said).startsWith("Nothing changed").contains("'nightly' was already committed");
        }
        assertThat(shell.rows("scan once --columns id")).containsExactlyInAnyOrder("1", "2", "3", "4", "5");
    }

    @Test
    void rowsAreDeletedByACondition() {
        shell.ok("table create pruned n:int tag:string");
        shell.ok("write pruned - --format csv", "n,tag\n1,a\n2,b\n3,\n4,c\n5,d\n");

        shell.fails(ExitCode.INVALID, "delete pruned --column n", "one condition");
        shell.fails(ExitCode.INVALID, "delete pruned --to 9", "--column");
        assertThat(shell.ok("delete pruned --column n --to 2 --request-id r").out())
                .contains("are gone");
        assertThat(shell.ok("delete pruned --column n --to 2 --request-id r").out())
                .contains("Nothing changed");
        assertThat(shell.ok("delete pruned --column n --to 9 --request-id r").out())
                .contains("Nothing changed");
        shell.ok("delete pruned --column tag b c");
        shell.ok("delete pruned --column tag --null");

        assertThat(shell.ok("scan pruned --format csv").out().lines()).containsExactly("n,tag", "5,d");
    }

    @Test
    void theFirstImportOfAPartitionedFolderKeepsItsRequestId() throws IOException {
        String command = "import daily lake/daily --request-id first-load --json";
        Files.write(
                Files.createDirectories(folder.resolve("lake/daily/day=1")).resolve("a.parquet"), PlainFile.of(1, 1));
        long first = shell.ok(command).json().get("instant").asLong();
        Files.write(
                Files.createDirectories(folder.resolve("lake/daily/day=2")).resolve("a.parquet"), PlainFile.of(2, 2));
        assertThat(shell.ok(command).json().get("instant").asLong()).isEqualTo(first);
        assertThat(shell.rows("scan daily --columns id")).containsExactly("1");
    }

    @Test
    void anImportBuildsItsIndexesWithOnePlanAndCanBeRunAgain() throws IOException {
        Path source = Files.createDirectories(folder.resolve("lake/indexed/day=1"));
        Files.write(source.resolve("a.parquet"), PlainFile.of(1, 1));
        shell.fails(ExitCode.INVALID, "import indexed lake/indexed --index id --index nowhere", "nowhere");
        shell.fails(ExitCode.NOT_FOUND, "table show indexed", "indexed");

        shell.ok("import indexed lake/indexed --index id --index day,id");
        List<JsonNode> plans = shell.ok("index list indexed --json").json().findValues("plan_instant");
        assertThat(plans).hasSize(2).containsOnly(plans.getFirst());
        Files.write(source.resolve("b.parquet"), PlainFile.of(2, 2));
        shell.ok("import indexed lake/indexed --index id --index day");
        assertThat(shell.rows("lookup indexed day 1 --columns id")).containsExactlyInAnyOrder("1", "2");
        assertThat(shell.rows("lookup indexed id 2 --columns id")).containsExactly("2");
    }

    @Test
    void followReturnsOnceItsIndexIsReady() throws IOException {
        Path source = folder.resolve("lake/delta");
        byte[] file = PlainFile.of(1, 1);
        Files.createDirectories(source.resolve("_delta_log"));
        Files.write(source.resolve("a.parquet"), file);
        String schema = "{'type':'struct','fields':[{'name':'id','type':'long','nullable':true,'metadata':{}}]}";
        Files.writeString(source.resolve("_delta_log/00000000000000000000.json"), """
                {"protocol":{"minReaderVersion":1,"minWriterVersion":2}}
                {"metaData":{"id":"d","format":{"provider":"parquet"},"schemaString":"%s","partitionColumns":[],"configuration":{}}}
                {"add":{"path":"a.parquet","partitionValues":{},"size":%d,"modificationTime":1,"dataChange":true}}
                """.formatted(
                        schema.replace("'", "\\\""), file.length));
        shell.fails(ExitCode.INVALID, "follow followed --delta " + source + " --index nowhere", "nowhere");
        shell.fails(ExitCode.NOT_FOUND, "table show followed", "followed");

        shell.ok("follow followed --delta " + source + " --index id");
        assertThat(shell.rows("lookup followed id 1 --columns id")).containsExactly("1");

        Path next = Files.writeString(folder.resolve("next.json"), """
                {"protocol":{"minReaderVersion":3,"minWriterVersion":7,"readerFeatures":["unheard"],"writerFeatures":["unheard"]}}
                """);
        Files.move(next, source.resolve("_delta_log/00000000000000000001.json"));
        assertThat(shell.run("lookup followed id 1", "").err())
                .contains("unheard")
                .doesNotContain("a build");
        shell.ok("table drop followed --yes");
    }

    @Test
    void aRepeatedImportOfAWholeTableGetsItsFirstInstant() throws IOException {
        Path source = Files.createDirectories(folder.resolve("lake/whole"));
        Files.write(source.resolve("a.parquet"), PlainFile.of(1, 1));
        Map<String, String> request =
                Map.of("table", "whole", "source", source.toUri().toString(), "format", "parquet", "request_id", "r");
        try (TidemarkClient client = client()) {
            JsonNode first = client.post("/iceberg/imports", request);
            JsonNode again = client.post("/iceberg/imports", request);
            assertThat(again.get("instant")).isEqualTo(first.get("instant"));
            assertThat(again.get("repeated").asBoolean()).isTrue();
        }
    }

    @Test
    void aKeptWriterDoesNotWriteIntoALaterTableOfTheName() {
        shell.ok("table create remade n:int");
        try (TidemarkClient client = client()) {
            TableWriter writer = client.table("remade").writer();
            shell.ok("table drop remade --yes");
            shell.ok("table create remade n:int");
            assertThatThrownBy(() -> writer.write("r", List.<Object[]>of(new Object[] {1})))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND);
        }
        assertThat(shell.rows("scan remade")).isEmpty();
    }

    private static TidemarkClient client() {
        return TidemarkClient.builder(List.of(URI.create(node.url())))
                .token("sesame")
                .build();
    }

    @Test
    void aFolderIsImportedAgainForItsNewFiles() throws IOException {
        load("batches");
        for (int batch = 1; batch <= 2; batch++) {
            Files.createDirectories(folder.resolve("lake/growing/_batch=" + batch));
            shell.ok("scan batches --columns id --limit 1 -o lake/growing/_batch=" + batch + "/a.parquet");
            assertThat(shell.ok("import growing lake/growing").out())
                    .contains(batch == 1 ? "Created growing" : "Imported 1 new file");
            shell.ok("compact growing");
        }
        assertThat(shell.ok("import growing lake/growing").out()).startsWith("No new files");
        assertThat(shell.rows("scan growing --columns _batch")).containsExactlyInAnyOrder("1", "2");

        Files.createDirectories(folder.resolve("lake/growing/_batch=3/depot=LHR"));
        shell.ok("scan batches --columns id -o lake/growing/_batch=3/depot=LHR/a.parquet");
        shell.fails(ExitCode.INVALID, "import growing lake/growing", "unknown column 'depot'");
        shell.fails(ExitCode.INVALID, "import growing s3a://bucket/lake", "s3a://bucket/lake:", "--allow");
    }

    @Test
    void anInferredKeyKeepsItsSpellings() throws IOException {
        shell.save("items.csv", "item\n1.1\n1.2\n");
        shell.ok("table create items --from items.csv --key item");
        shell.ok("write items items.csv - --format csv", "item\n1.10\n");
        assertThat(shell.rows("scan items")).containsExactlyInAnyOrder("1.1", "1.10", "1.2");
    }

    @Test
    void valuesOfSeveralColumnsAreArraysAndPagesStayOnOneInstant() {
        shell.ok("table create events parcel:string seq:int --key parcel,seq");
        shell.ok("write events - --format csv", "parcel,seq\na,1\na,2\na,3\n[b],1\n");
        shell.ok("index create events parcel,seq --layout sorted");
        shell.ok("index create events parcel");
        assertThat(shell.rows("lookup events parcel_seq '[\"a\", 2]'")).containsExactly("a,2");
        assertThat(shell.rows("lookup events parcel [b]")).containsExactly("[b],1");

        JsonNode page = shell.ok("lookup events parcel a --limit 2 --json").json();
        shell.ok("delete events --key '[\"a\", 3]'");
        assertThat(shell.rows(
                        "lookup events parcel a --after " + page.path("next").asText()))
                .containsExactly("a,3");
        assertThat(shell.rows("lookup events parcel a")).containsExactly("a,1", "a,2");
    }

    @Test
    void aDetachedBuildCanBeSlowedSpedUpAndAborted() {
        shell.ok("table create slow n:long");
        String rows =
                IntStream.range(0, 2000).mapToObj(Integer::toString).collect(Collectors.joining("\n", "n\n", "\n"));
        shell.ok("write slow - --format csv", rows);
        shell.ok("index create slow n --name aborted --detach --max-rows-per-second 1");
        shell.fails(ExitCode.CONFLICT, "lookup slow aborted 1", "index status");
        shell.ok("index abort slow aborted");
        shell.fails(ExitCode.CONFLICT, "index status slow aborted --wait", "failed");
        shell.ok("index drop slow aborted");

        shell.ok("index create slow n --detach --max-rows-per-second 1");
        assertThat(shell.ok("index limit slow n none").out()).contains("no limit");
        JsonNode ready = shell.ok("index status slow n --wait --json").json();
        assertThat(ready.path("state").asText()).isEqualTo("ready");
        assertThat(ready.path("lock_ms").path("final").isNumber()).isTrue();
        assertThat(shell.ok("index list slow").lines()).hasSize(2);
        assertThat(shell.ok("index status slow n").out()).contains("2,000 of 2,000 rows");
    }

    @Test
    void tablesForPeopleCannotSteerTheTerminal() {
        shell.ok("table create notes n:int");
        shell.ok("table add-column notes text:string");
        shell.ok(
                "write notes - --format jsonl",
                "{\"n\":1,\"text\":\"a\\u001b[2J\\nb\"}{\"n\":22}{\"n\":3,\"text\":\"null\"}");
        assertThat(shell.ok("scan notes").lines())
                .containsExactly("n   text", "1   a\\u001b[2J\\nb", "22  null", "3   \"null\"");
        assertThat(shell.ok("table show notes").out()).contains("3 stored rows", "text    string");
    }

    @Test
    void eachKindOfFailureHasItsStatusAndSaysWhatToDo() throws IOException {
        shell.save("kept.csv", "kept");
        shell.fails(ExitCode.NOT_FOUND, "scan absent -o kept.csv", "table list");
        assertThat(folder.resolve("kept.csv")).hasContent("kept");
        shell.fails(ExitCode.NOT_FOUND, "scan absent --json", "{\"error\":\"not_found\"");
        shell.fails(ExitCode.INVALID, "scan", "TABLE", "--help");
        shell.fails(ExitCode.INVALID, "lookup t i a --null", "one condition");
        shell.fails(ExitCode.INVALID, "scan t --at yesterday", "zone");
        new Shell(folder, Map.of("TIDEMARK_SERVER", node.url()))
                .fails(ExitCode.UNAUTHORIZED, "table list", "TIDEMARK_TOKEN");
        shell.fails(ExitCode.UNAVAILABLE, "table list --dir nowhere", "cluster up");
    }

    @Test
    void aLocalClusterWithNoWorkersStillBuilds() {
        Shell local = new Shell(folder, Map.of());
        String dir = " --dir '" + folder.resolve("alone") + "'";
        local.ok("cluster up --workers 0" + dir);
        try {
            local.ok("table create alone --from parcels.csv" + dir);
            local.ok("write alone parcels.csv" + dir);
            assertThat(local.ok("cluster status" + dir).out()).contains("server-1", "running");
            local.ok("index create alone postcode --detach" + dir);
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> local.ok("index list alone" + dir).out().contains("ready"));
        } finally {
            local.ok("cluster down" + dir);
        }
    }

    @Test
    void theJavaExampleRuns() throws IOException, InterruptedException {
        ProcessBuilder example = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--class-path",
                        System.getProperty("java.class.path"),
                        "../examples/java-client/src/main/java/example/Parcels.java",
                        node.url())
                .redirectErrorStream(true);
        example.environment().putAll(shell.environment());
        Process process = example.start();
        assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).lines())
                .contains("now: [1, SW1H 0BD]", "before: [1, SW1A 1AA]", "before: [2, SW1P 3PA]")
                .doesNotContain("now: [2, SW1P 3PA]");
        assertThat(process.waitFor()).isZero();
    }

    @Test
    void theLaunchersRehearsalRunsToItsEnd() throws IOException {
        assertThat(TrainingRun.run(folder.resolve("rehearsal"))).isZero();
    }

    @Test
    void aColumnsNameMayHoldAComma() {
        shell.ok("table create commas 'town, county:string' n:int --key '\"town, county\"'");
        shell.ok("write commas - --format csv", "\"town, county\",n\nHull,1\n");
        shell.ok("index create commas '\"town, county\",n' --name both");
        assertThat(shell.rows("scan commas --columns 'n,\"town, county\"'")).containsExactly("1,Hull");
    }

    @Test
    void aScanGoesOnFromItsLimit() {
        load("paged");
        String page =
                shell.ok("scan paged --limit 3 --json").json().path("next").asText();
        assertThat(shell.rows("scan paged --columns id --after " + page)).containsExactly("4");
    }

    @Test
    void aDeltaTablesFolderIsNotTakenForItsRows() throws IOException {
        load("delta");
        Files.createDirectories(folder.resolve("lake/delta/_delta_log"));
        shell.ok("scan delta -o lake/delta/replaced.parquet");
        shell.save("lake/delta/_delta_log/0.json", "{}");
        shell.fails(ExitCode.INVALID, "import from_delta lake/delta", "_delta_log");
    }

    @Test
    void workThatLacksAWorkerSaysSo() {
        try (Node server = startAlone("server")) {
            Shell alone = new Shell(folder, Map.of("TIDEMARK_SERVER", server.url()));
            alone.ok("table create t --from parcels.csv --key id");
            alone.ok("write t parcels.csv");
            alone.ok("index create t postcode --detach");
            assertThat(alone.ok("index status t postcode").out()).contains("waiting for a worker");

            ByteArrayOutputStream notes = new ByteArrayOutputStream();
            CompletableFuture<Shell.Result> compact =
                    CompletableFuture.supplyAsync(() -> alone.run("compact t", "", notes));
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> notes.toString(StandardCharsets.UTF_8).contains("Waiting for a worker"));
            try (Node _ = startAlone("worker")) {
                assertThat(compact.join().status()).isZero();
                alone.ok("index status t postcode --wait");
            }
        }
    }

    @Test
    void aFoldersColumnsHoldEveryFileOfIt() throws IOException {
        saveAsParquet("lake/grown/a.parquet", "n:int s:struct<a:int>", "{\"n\":1,\"s\":{\"a\":1}}");
        saveAsParquet(
                "lake/grown/b.parquet",
                "n:long s:struct<a:int,b:int> x:string",
                "{\"n\":5000000000,\"s\":{\"b\":2},\"x\":\"y\"}");
        shell.save("lake/grown/old_$folder$", "");
        shell.ok("import grown lake/grown");
        assertThat(shell.ok("scan grown --format jsonl").lines())
                .containsExactly(
                        "{\"n\":1,\"s\":{\"a\":1,\"b\":null},\"x\":null}",
                        "{\"n\":5000000000,\"s\":{\"a\":null,\"b\":2},\"x\":\"y\"}");
    }

    @Test
    void aLaterPartitionKeepsTheValuesInItsPath() throws IOException {
        saveAsParquet("lake/env=prod/day=1/depot=LHR/a.parquet", "id:long", "{\"id\":1}");
        shell.ok("import days lake/env=prod --key id");
        saveAsParquet(
                "lake/env=prod/day=2/depot=__HIVE_DEFAULT_PARTITION__/a.parquet", "id:long", "{\"id\":1}{\"id\":2}");
        JsonNode first = shell.ok("import days lake/env=prod/day=2 --request-id two --json")
                .json();
        assertThat(shell.ok("import days lake/env=prod/day=2 --request-id two --json")
                        .json())
                .isEqualTo(first);
        shell.ok("index create days day");
        assertThat(shell.rows("lookup days day 1 2")).containsExactly("1,2,", "2,2,");
        assertThat(shell.ok("export days days-out").out()).contains("2 rows");
    }

    private static void saveAsParquet(String file, String columns, String jsonLines) throws IOException {
        Files.createDirectories(folder.resolve(file).getParent());
        shell.ok("table create scratch " + columns);
        shell.ok("write scratch - --format jsonl", jsonLines);
        shell.ok("scan scratch -o " + file);
        shell.ok("table drop scratch --yes");
    }

    private static Node startAlone(String role) {
        String store = folder.resolve("second-store").toString();
        return Node.start(NodeOptions.parse(List.of("--store", store, "--role", role, "--listen", "127.0.0.1:0"))
                .withEnvironment(Map.of()));
    }

    private static long load(String table) {
        shell.ok("table create " + table + " --from parcels.csv --key id");
        return shell.ok("write " + table + " parcels.csv --json")
                .json()
                .path("instant")
                .asLong();
    }
}
