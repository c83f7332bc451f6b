package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.cli.common.ExitCode;
import io.tidemark.client.TidemarkClient;
import io.tidemark.node.Node;
import io.tidemark.node.NodeOptions;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An import gives the values that the files' writer meant, or is refused. */
@Tag("slow")
class ImportedValuesTest {
    @TempDir
    static Path folder;

    private static Node node;
    private static Shell shell;

    @BeforeAll
    static void start() throws IOException {
        Path lake = Files.createDirectory(folder.resolve("lake"));
        String store = folder.resolve("store").toString();
        node = Node.start(
                NodeOptions.parse(List.of("--store", store, "--allow", lake.toString(), "--listen", "127.0.0.1:0"))
                        .withEnvironment(Map.of()));
        shell = new Shell(folder, Map.of("TIDEMARK_SERVER", node.url()));
    }

    @AfterAll
    static void stop() {
        node.close();
    }

    @Test
    void aValueThatFastparquetSplitAtASlashIsNotCut() throws IOException {
        copy("fastparquet-by-v.parquet", "slashed/v=x/part.0");
        shell.ok("import slashed lake/slashed");
        copy("fastparquet-by-v.parquet", "slashed/v=N/A/part.0");
        copy("fastparquet-by-v.parquet", "linklike/v=a/b=c/part.0");
        for (String rest : List.of("slashed lake/slashed", "uncut lake/slashed", "linklike lake/linklike")) {
            shell.fails(ExitCode.INVALID, "import " + rest, "fastparquet", "'/'");
        }
        copy("fastparquet-by-v.parquet", "nested/day=1/orders/v=x/part.0");
        shell.ok("import nested lake/nested");
        assertThat(shell.rows("scan nested")).containsExactly("1,1,x");
    }

    @Test
    void aWriteIsHeldToTheLevelsOfFoldersThatTheTableKnows() throws IOException {
        save("env=prod/sales/store=7/a", "id:long", "{\"id\":1}");
        shell.ok("import sales lake/env=prod/sales --key store,id");
        Path regional = save("next/region=uk/store=8/a", "id:long", "{\"id\":1}");
        shell.fails(ExitCode.INVALID, "write sales " + regional, "unknown column 'region'");

        shell.ok("write sales " + save("env=prod/sales/store=9/a", "id:long", "{\"id\":1}"));
        assertThat(shell.rows("scan sales")).containsExactlyInAnyOrder("1,7", "1,9");
    }

    @Test
    void aKeyedTableTakesNoFolderWithoutAColumnUntilItsOwnerIgnoresIt() throws Exception {
        shell.ok("table create regional id:long --key id");
        Path uk = save("siblings/region=uk/a", "id:long", "{\"id\":1}");
        Path fr = save("siblings/Region=fr/plain/a", "id:long", "{\"id\":1}");
        note("siblings/region=de/a.csv", "id\n2\n");
        List<String> commands = List.of(
                "write regional " + uk,
                "write regional " + fr,
                "delete regional lake/siblings/region=de/a.csv",
                "write regional lake/siblings/region=de/a.csv",
                "import regional " + fr,
                "import regional lake/siblings/region=uk");

        for (String command : commands) {
            shell.fails(ExitCode.INVALID, command, "table input regional --ignore-folders");
        }
        try (TidemarkClient client = connect()) {
            assertThatThrownBy(() -> client.table("regional")
                            .register(
                                    "both",
                                    List.of(uk.toUri().toString(), fr.toUri().toString()))
                            .instantOrThrow())
                    .hasMessageContaining("--ignore-folders region");
        }
        assertThat(shell.rows("scan regional")).isEmpty();

        shell.ok("table input regional --ignore-folders REGION");
        commands.forEach(shell::ok);
        assertThat(shell.rows("scan regional")).containsExactlyInAnyOrder("1", "2");
        Path deeper = save("siblings/region=uk/run=2/a", "id:long", "{\"id\":1}");
        shell.fails(ExitCode.INVALID, "write regional " + deeper, "--ignore-folders region,run");
        shell.fails(ExitCode.INVALID, "table input regional --ignore-folders run=2", "before the '='");
    }

    @Test
    void aFolderThatOnlyALinksPathHasCountsToo() throws IOException {
        Path regions = Files.createDirectories(folder.resolve("lake/linked-regions"));
        for (String region : List.of("uk", "fr")) {
            Path file = save("behind-regions/" + region + "/a", "id:long", "{\"id\":1}");
            Files.createSymbolicLink(regions.resolve("region=" + region), file.getParent());
        }
        String command = "import linked_regions " + regions + "/region=uk ";

        shell.fails(ExitCode.INVALID, command + regions + "/region=fr --key id --upsert", "another 'region'");
        shell.ok(command + "--key id");
        for (String place : List.of("/region=fr", "/region=fr/a.parquet")) {
            shell.fails(ExitCode.INVALID, "import linked_regions " + regions + place, "--ignore-folders region");
        }

        save("behind-regions/uk/b", "id:long", "{\"id\":2}");
        shell.ok(command.strip());
        assertThat(shell.rows("scan linked_regions")).containsExactlyInAnyOrder("1", "2");
    }

    @Test
    void aFirstImportKnowsALevelInAnyCase() throws IOException {
        Path uk = save("cased-regions/Region=uk/a", "id:long", "{\"id\":1}");
        Path fr = save("cased-regions/region=fr/a", "id:long", "{\"id\":1}");

        shell.fails(
                ExitCode.INVALID, "import cased_regions " + uk + " " + fr + " --key id --upsert", "another 'region'");
    }

    @Test
    void anOverwrittenPartitionIsNotImportedBesideItsOldRows() throws IOException {
        Path old = save("overwritten/day=1/part-aaa", "id:long", "{\"id\":1}");
        save("overwritten/day=2/part-aaa", "id:long", "{\"id\":2}");
        shell.ok("import overwritten lake/overwritten");
        Files.move(old, old.resolveSibling("part-bbb.parquet"));

        for (String folder :
                List.of("lake/overwritten", "lake/overwritten/day=1", "lake/overwritten/day=1/part-bbb.parquet")) {
            shell.fails(ExitCode.INVALID, "import overwritten " + folder, "day=1/part-aaa.parquet", "--give-up");
        }

        shell.ok("repair overwritten --give-up " + old.toUri());
        shell.ok("clean overwritten --retain 0s --purge");
        shell.ok("import overwritten lake/overwritten");
        assertThat(shell.rows("scan overwritten")).containsExactlyInAnyOrder("1,1", "2,2");
    }

    @ParameterizedTest
    @CsvSource({
        "retained, '', day=1/part-aaa.parquet",
        "forgotten, clean forgotten --retain 0s, now missing",
        "erased, clean erased --retain 0s --purge, whose path is erased"
    })
    void aCompactedFileThatIsMissingStopsImportsUntilItsOwnerAcceptsThat(String table, String cleanup, String named)
            throws IOException {
        Path old = save(table + "/day=1/part-aaa", "id:long", "{\"id\":1}");
        Path other = save(table + "/day=2/part-aaa", "id:long", "{\"id\":2}");
        String command = "import " + table + " lake/" + table;
        shell.ok(command);
        shell.ok("compact " + table);
        save(table + "/day=3/part-aaa", "id:long", "{\"id\":3}");
        shell.ok(command);
        Path renamed = Files.move(old, old.resolveSibling("part-bbb.parquet"));
        if (!cleanup.isEmpty()) {
            shell.ok(cleanup);
        }

        for (String place : List.of("", "/day=1", "/day=1/part-bbb.parquet")) {
            shell.fails(ExitCode.INVALID, command + place, named, "--accept-missing");
        }
        Files.createDirectories(old.getParent().resolveSibling("day=9"));
        Path moved = Files.move(renamed, old.getParent().resolveSibling("day=9/part-aaa.parquet"));
        for (String place : List.of("/day=9", "/day=9/part-aaa.parquet")) {
            shell.fails(ExitCode.INVALID, command + place, named, "--accept-missing");
        }
        Files.move(moved, old);
        save(table + "/day=1/part-ccc", "id:long", "{\"id\":4}");
        shell.ok(command + "/day=1");

        Files.delete(old);
        shell.ok(command);
        save(table + "/day=4/part-aaa", "id:long", "{\"id\":5}");
        shell.fails(ExitCode.INVALID, command, "--accept-missing");
        shell.ok(command + " --accept-missing");

        shell.ok("clean " + table + " --retain 0s --purge");
        save(table + "/day=1/part-ddd", "id:long", "{\"id\":6}");
        shell.ok(command);
        Files.move(other, other.resolveSibling("part-bbb.parquet"));
        shell.fails(ExitCode.INVALID, command, "--accept-missing");
        assertThat(shell.rows("scan " + table)).containsExactlyInAnyOrder("1,1", "2,2", "3,3", "4,1", "5,4", "6,1");
    }

    @Test
    void noPartitionAcceptsAMissingFileWhosePathIsErased() throws IOException {
        save("veiled/day=1/part-aaa", "id:long", "{\"id\":1}");
        Path old = save("veiled/day=2/part-aaa", "id:long", "{\"id\":2}");
        shell.ok("import veiled lake/veiled");
        shell.ok("compact veiled");
        Files.move(old, old.resolveSibling("part-bbb.parquet"));
        shell.ok("clean veiled --retain 0s --purge");
        save("veiled/day=3/part-aaa", "id:long", "{\"id\":3}");

        String command = "import veiled lake/veiled/day=";
        shell.fails(ExitCode.INVALID, command + "3 --accept-missing", "path is erased", "--accept-missing-in");
        shell.fails(ExitCode.INVALID, command + "2", "path is erased");
        shell.ok(command + "3 --accept-missing-in lake/veiled");
        assertThat(shell.rows("scan veiled")).containsExactlyInAnyOrder("1,1", "2,2", "3,3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"monday", "orders/store=7"})
    void aPlainFolderHidesNoLevelFromAKeyedTable(String between) throws IOException {
        String table = "hidden" + between.length();
        Path uk = save(table + "/region=uk/" + between + "/a", "id:long", "{\"id\":1}");
        Path fr = save(table + "/region=fr/" + between + "/a", "id:long", "{\"id\":1}");
        String command = "import " + table + " lake/" + table;
        shell.ok(command + "/region=uk --key id");

        shell.fails(ExitCode.INVALID, command + "/region=fr", "unknown column 'region'");
        shell.fails(ExitCode.INVALID, "write " + table + " " + uk + " " + fr, "unknown column 'region'");

        Files.copy(fr, uk.resolveSibling("b.parquet"));
        shell.ok(command + "/region=uk");
        shell.ok("write " + table + " " + uk);
    }

    @Test
    void aWriteTakesDistinctKeysFromPartitionsBelowTheFoldersOfTwoRuns() throws IOException {
        Path first = save("runs/run=7/out/store=1/hour=3/a", "id:long", "{\"id\":1}");
        Path second = save("runs/run=8/out/store=1/hour=3/a", "id:long", "{\"id\":2}");
        shell.ok("table create runs id:long store:int --key id");
        shell.ok("table input runs --ignore-folders run,hour");

        shell.ok("write runs " + first + " " + second);

        assertThat(shell.rows("scan runs --columns id")).containsExactlyInAnyOrder("1", "2");
    }

    @Test
    void twoDotsAfterALinkLeadToTheFolderAboveItsTarget() throws IOException {
        save("dots/a", "id:long", "{\"id\":1}");
        Path meant = save("dots/day/a", "id:long", "{\"id\":2}");
        Files.createSymbolicLink(folder.resolve("lake/dots/bin"), Files.createDirectory(meant.resolveSibling("bin")));

        shell.ok("import dots lake/dots/bin/../a.parquet");
        shell.ok("write dots lake/dots/./bin/../bin/../a.parquet");
        shell.ok("export dots lake/dots/bin/../exported");

        assertThat(shell.rows("scan dots")).containsExactly("2", "2");
        assertThat(meant.resolveSibling("exported")).isDirectory();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aWriteReadsAnOpenFileThatHasLostItsName() throws IOException {
        shell.ok("table create nameless id:long");
        Path file = Files.writeString(folder.resolve("nameless.csv"), "id\n1\n");
        Process holder =
                new ProcessBuilder("sleep", "600").redirectInput(file.toFile()).start();
        try {
            Files.delete(file);
            shell.ok("write nameless /proc/" + holder.pid() + "/fd/0 --format csv");
        } finally {
            holder.destroy();
        }
        assertThat(shell.rows("scan nameless")).containsExactly("1");
    }

    @Test
    void aWriteThroughALinkTakesTheValuesOfBothPaths() throws IOException {
        Path file = save("behind/day=5/a", "id:long", "{\"id\":1}");
        shell.ok("table create behind id:long day:long site:long");
        Path links = folder.resolve("links");
        for (String level : List.of("latest", "site=3", "day=6")) {
            Files.createSymbolicLink(
                    Files.createDirectories(links.resolve(level)).resolve("a.parquet"), file);
        }

        shell.ok("write behind links/latest/a.parquet links/site=3/a.parquet");
        shell.fails(ExitCode.INVALID, "write behind links/day=6/a.parquet", "link", "'day'");

        assertThat(shell.rows("scan behind")).containsExactlyInAnyOrder("1,5,", "1,5,3");
    }

    @Test
    void aNewLevelOfFoldersIsNotPassedOverWhenItsFilesAreNamed() throws IOException {
        save("run=7/levels/day=1/a", "id:long", "{\"id\":1}");
        shell.ok("import levels lake/run=7/levels");
        save("run=7/levels/day=2/depot=LHR/a", "id:long", "{\"id\":2}");
        for (String place : List.of("", "/day=2", "/day=2/depot=LHR", "/day=2/depot=LHR/a.parquet")) {
            shell.fails(ExitCode.INVALID, "import levels lake/run=7/levels" + place, "unknown column 'depot'");
        }
        save("run=7/levels/day=3/a", "id:long", "{\"id\":3}");
        shell.ok("import levels lake/run=7/levels/day=3/a.parquet");
        assertThat(shell.rows("scan levels")).containsExactly("1,1", "3,3");
    }

    @Test
    void aNamedFileOfADeltaTableMustBeLiveAndWhole() throws IOException {
        Path first = save("delta/day=1/old", "id:long", "{\"id\":1}");
        for (String name : List.of("kept", "new+é", "removed", "thinned", "thinned-early", "stray")) {
            Files.copy(first, first.resolveSibling(name + ".parquet"));
        }
        save(
                "delta/_delta_log/00000000000000000010.checkpoint",
                "add:struct<path:string,size:long,deletionVector:struct<storageType:string>> remove:struct<path:string>",
                """
                {"remove": {"path": "day=1/old.parquet"}}
                {"add": {"path": "day=1/kept.parquet"}}
                {"add": {"path": "day=1/removed.parquet"}}
                {"add": {"path": "day=1/thinned.parquet"}}
                {"add": {"path": "day=1/thinned-early.parquet", "deletionVector": {"storageType": "u"}}}
                """);
        note("delta/_delta_log/00000000000000000009.json", "{'add': {'path': 'day=1/old.parquet'}}");
        note("delta/_delta_log/00000000000000000011.json", """
                {'commitInfo': {}}
                {'add': {'path': 'day=1/new+%C3%A9.parquet'}}
                {'remove': {'path': 'day=1/removed.parquet'}}
                {'add': {'path': 'day=1/thinned.parquet', 'deletionVector': {'storageType': 'u'}}}
                {'remove': {'path': 'day=1/thinned.parquet'}}
                """);
        String place = " lake/delta/day=1/";
        shell.ok("table create delta id:long day:long");
        for (String name : List.of("old", "removed", "thinned", "thinned-early", "stray")) {
            String file = name + ".parquet";
            shell.fails(ExitCode.INVALID, "import delta" + place + "kept.parquet" + place + file, file, "_delta_log");
            shell.fails(ExitCode.INVALID, "import undone" + place + file, file, "_delta_log");
        }
        Path links = Files.createDirectory(folder.resolve("lake/delta-links"));
        Path flat = save("flat-delta/removed", "id:long", "{\"id\":1}");
        note("flat-delta/_delta_log/00000000000000000001.json", "{'remove': {'path': 'removed.parquet'}}");
        Files.createSymbolicLink(links.resolve("a.parquet"), flat);
        Files.copy(flat, links.resolve("b.parquet"));
        shell.fails(ExitCode.INVALID, "import undone lake/delta-links", "removed", "_delta_log");
        shell.ok("import delta" + place + "kept.parquet" + place + "new+é.parquet");
        assertThat(shell.rows("scan delta")).containsExactly("1,1", "1,1");
    }

    @Test
    void aNamedFileOfAStreamMustHaveBeenCommitted() throws IOException {
        Path first = save("stream/a", "id:long", "{\"id\":1}");
        Files.copy(first, first.resolveSibling("b.parquet"));
        Files.copy(first, first.resolveSibling("failed.parquet"));
        note("stream/_spark_metadata/9.compact", "v1\n{'path': 'file:///moved/a.parquet', 'action': 'add'}");
        note("stream/_spark_metadata/10", "v1\n{'path': 'file:///moved/b.parquet', 'action': 'add'}");

        shell.ok("import stream lake/stream/a.parquet lake/stream/b.parquet");
        shell.fails(ExitCode.INVALID, "import stream lake/stream/failed.parquet", "failed", "_spark_metadata");
        assertThat(shell.rows("scan stream")).hasSize(2);
    }

    @Test
    void aNamedFileOfHudiOrIcebergCanBeWrittenButNotImported() throws IOException {
        save("hudi/2027/01/a", "id:long", "{\"id\":1}");
        note("hudi/2027/01/.hoodie_partition_metadata", "");
        save("iceberg/data/a", "id:long", "{\"id\":2}");
        note("iceberg/metadata/snap-1-1-a.avro", "");
        note("iceberg/metadata/snap-2-1-a.avro", "");

        shell.fails(ExitCode.INVALID, "import logged lake/hudi/2027/01/a.parquet", ".hoodie", "tidemark write");
        shell.fails(ExitCode.INVALID, "import logged lake/iceberg/data/a.parquet", "Iceberg", "tidemark write");
        shell.ok("table create logged --from lake/hudi/2027/01/a.parquet");
        shell.ok("write logged lake/hudi/2027/01/a.parquet lake/iceberg/data/a.parquet");
        assertThat(shell.rows("scan logged")).containsExactly("1", "2");
    }

    @Test
    void aFileThatIcebergWroteAwayFromItsMetadataIsNotImported() throws IOException {
        String ofSpark = "00000-2-b2bfc1bc-ec2b-4333-8fad-0b5cb9b68898-0-00001";
        String ofPython = "00000-0-3c3b0eb5-deb4-4e63-b73d-a643cb672c46";
        save("away/0111/10010101/db/t/day=1/" + ofSpark, "id:long", "{\"id\":1}");
        save("apart/data/" + ofPython, "id:long", "{\"id\":2}");
        save("hashed/1110/1000/1011/11101110-" + ofSpark, "id:long", "{\"id\":3}");
        shell.ok("table create strays id:long day:long");
        for (String place : List.of("away", "apart/data", "apart/data/" + ofPython + ".parquet", "hashed")) {
            for (String table : List.of("strays", "stray")) {
                shell.fails(ExitCode.INVALID, "import " + table + " lake/" + place, "write.data.path", "metadata file");
            }
        }

        note("apart/metadata/snap-1-1-a.avro", "");
        shell.ok("import strays lake/apart/data");
        assertThat(shell.rows("scan strays")).containsExactly("2,");
        copy("fastparquet-by-v.parquet", "alike/v=x/" + ofPython);
        shell.ok("import alike lake/alike");
        assertThat(shell.rows("scan alike")).containsExactly("1,x");
    }

    @Test
    void aTableThatIcebergCannotDescribeCanBeRepaired() {
        shell.ok("table create dotted a:struct<b:long> a.b:long");

        assertThat(shell.ok("repair dotted").out()).doesNotContain("Iceberg");
    }

    @Test
    void aFileCalledTsvGetsNoCommasUnasked() {
        shell.ok("table create tabbed a:long b:long");
        shell.fails(ExitCode.INVALID, "scan tabbed -o tabbed.tsv", "tabs", "--format csv");
        assertThat(folder.resolve("tabbed.tsv")).doesNotExist();
        shell.ok("scan tabbed -o tabbed.tsv --format csv");
    }

    @ParameterizedTest
    @ValueSource(ints = {70_000, 17 << 20})
    void anImportedKeyThatIsTooLongToWriteCanBeDeleted(int length) throws IOException {
        String row = "{\"id\":\"" + "k".repeat(length) + "\"}";
        String table = "lengthy" + length;
        String others = IntStream.range(0, 300)
                .mapToObj(id -> "{\"id\":\"b" + id + "\"}\n")
                .collect(Collectors.joining());
        String doomed = others + row + "\n{\"id\":\"c\"}\n";
        save(table + "/a", "id:string", doomed + "{\"id\":\"a\"}");
        shell.ok("import " + table + " lake/" + table + " --key id");
        shell.ok("delete " + table + " - --format jsonl", doomed);
        assertThat(shell.rows("scan " + table)).containsExactly("a");
        shell.ok("compact " + table + " --purge");
        assertThat(shell.rows("scan " + table)).containsExactly("a");
    }

    @Test
    void anEncodedUriKeepsItsValues() throws IOException {
        String uri =
                save("encoded/depot=LHR/a", "id:long", "{\"id\":1}").toUri().toString();
        shell.ok("table create encoded id:long depot:string");
        try (TidemarkClient client = connect()) {
            client.table("encoded").importFiles("one", List.of(uri.replace("=", "%3D")));
        }
        assertThat(shell.rows("scan encoded")).containsExactly("1,LHR");
    }

    @Test
    void aLinkIsRefusedOnlyWhereItWouldLoseAValue() throws IOException {
        Path blob = save("blobs/a", "id:long", "{\"id\":1}");
        Path links = Files.createDirectories(folder.resolve("lake/linked/depot=LHR"));
        Files.createSymbolicLink(links.resolve("a"), blob);
        Files.createSymbolicLink(links.resolveSibling("depot=AMS"), blob.getParent());
        shell.ok("table create linked id:long depot:string");
        for (String place : List.of("depot=LHR", "depot=LHR/a", "depot=AMS")) {
            shell.fails(ExitCode.INVALID, "import linked lake/linked/" + place, "link", "'depot'");
        }
        shell.ok("import unpartitioned lake/linked/depot=AMS");
        assertThat(shell.ok("import unpartitioned lake/linked/depot=AMS").out()).startsWith("No new files");
        assertThat(shell.rows("scan unpartitioned")).containsExactly("1");
    }

    @Test
    void aGuessedNumberTakesNoZeros() throws IOException {
        save("guessed/zip=10001/a", "id:long", "{\"id\":1}");
        shell.ok("import guessed lake/guessed");
        save("guessed/zip=00501/a", "id:long", "{\"id\":2}");
        shell.fails(ExitCode.INVALID, "import guessed lake/guessed", "zip=00501 would read as 501");
    }

    @Test
    void partsOfATimeTakeZerosWhoeverChoseTheirType() throws IOException {
        save("clock/month=12/event_hour=23/a", "id:long", "{\"id\":1}");
        shell.ok("import clock lake/clock --key id,month");
        save("clock/month=01/event_hour=00/a", "id:long", "{\"id\":2}");
        shell.ok("import clock lake/clock");
        save("clock/month=1/event_hour=00/a", "id:long", "{\"id\":2}");
        shell.fails(ExitCode.INVALID, "import clock lake/clock", "month=1 and month=01");
        assertThat(shell.rows("scan clock")).containsExactlyInAnyOrder("1,12,23", "2,1,0");
    }

    @Test
    void unmarkedTextBesideTextIsText() throws IOException {
        save("towns/a", "town:string raw:string", "{\"town\":\"Leeds\",\"raw\":\"a\"}");
        save("towns/b", "town:binary raw:binary", "{\"town\":\"WW9yaw==\",\"raw\":\"/A==\"}");
        shell.ok("import towns lake/towns");
        assertThat(shell.rows("scan towns")).containsExactly("Leeds,a", "York,\uFFFD");
    }

    @Test
    void geoParquetIsBytesThatStayGeometriesThroughACompaction() throws IOException {
        copy("places.parquet", "places/a");
        shell.ok("import places lake/places --key id");
        shell.ok("delete places --key 2");
        shell.ok("compact places --purge");
        shell.ok("export places places-export");
        try (Stream<Path> files = Files.list(folder.resolve("places-export/data"))) {
            assertThat(Files.readString(files.findFirst().orElseThrow(), StandardCharsets.ISO_8859_1))
                    .contains("\"encoding\":\"WKB\"")
                    .doesNotContain("bbox");
        }
    }

    @Test
    void anExportCopiesFilesThatIcebergReadersWouldMisread() throws IOException {
        save("swapped/a", "id:long n:long", "{\"id\":1,\"n\":10}");
        // Its field ids are those of the other columns.
        save("swapped/b", "n:long id:long", "{\"id\":2,\"n\":20}\n{\"id\":3,\"n\":30}");
        shell.ok("import swapped lake/swapped --key id");
        shell.ok("delete swapped --key 3");

        shell.fails(ExitCode.INVALID, "export swapped lake/swapped-named --in-place", "b.parquet", "another field id");
        shell.ok("export swapped lake/swapped-copy");

        shell.ok("import unswapped lake/swapped-copy/metadata/v1.metadata.json");
        assertThat(shell.rows("scan unswapped")).containsExactly("1,10", "2,20");
    }

    @Test
    void durationsThatAreAllNullHaveNoUnit() throws IOException {
        copy("durations-null-us.parquet", "untimed/a");
        copy("durations-ms.parquet", "untimed/b");
        shell.ok("import untimed lake/untimed");
        copy("durations-null-us.parquet", "untimed/c");
        shell.ok("import untimed lake/untimed");
        assertThat(shell.ok("scan untimed").out()).containsOnlyOnce("90000");
    }

    @Test
    void aColumnThatIsAddedToManyFilesIsHeldToItsFirstUnit() throws IOException {
        Path first = save("grown/0", "id:long", "{\"id\":1}");
        for (int i = 1; i < 70; i++) {
            Files.copy(first, first.resolveSibling(i + ".parquet"));
        }
        shell.ok("import grown lake/grown");
        shell.ok("table add-column grown took:long");
        copy("durations-ms.parquet", "added/ms");
        copy("durations-ns.parquet", "added/ns");
        shell.ok("write grown lake/added/ms.parquet");
        shell.fails(ExitCode.INVALID, "write grown lake/added/ns.parquet", "nanoseconds", "milliseconds");
    }

    @Test
    void aUnitIsRecordedOnlyForAFieldOfNumbers() {
        shell.ok("table create announced Lap:long note:string leg:struct<took:long> legs:list<long>");
        try (TidemarkClient client = connect()) {
            Consumer<String> announce =
                    field -> client.post("/v1/tables/announced/durations", Map.of("units", Map.of(field, "seconds")));
            List.of("lap", "leg.took", "legs.element").forEach(announce);
            for (String field : List.of("took", "Lap", "note", "leg", "leg.other", "lap.x", "")) {
                assertThatThrownBy(() -> announce.accept(field)).hasMessageContaining("Invalid field '" + field + "'");
            }
        }
    }

    @Test
    void aDeclaredNumberTakesZerosButAKeyHasOneSpelling() throws IOException {
        shell.ok("table create declared id:long hour:long --key id,hour");
        for (String hour : List.of("10", "07")) {
            save("declared/hour=" + hour + "/a", "id:long", "{\"id\":1}");
            shell.ok("import declared lake/declared");
        }
        save("declared/hour=7/a", "id:long", "{\"id\":1}");
        shell.fails(ExitCode.INVALID, "import declared lake/declared", "hour=7 and hour=07");
        assertThat(shell.rows("scan declared")).containsExactlyInAnyOrder("1,10", "1,7");
    }

    @Test
    void aFolderAboveTheTableIsNotPassedOverAtFirstAndTakenLater() throws IOException {
        save("depot=old/above/a", "id:long depot:string", "{\"id\":1,\"depot\":\"LHR\"}");
        save("depot=old/above/b", "id:long", "{\"id\":2}");
        shell.fails(ExitCode.INVALID, "import above lake/depot=old/above", "'depot'", "folder above");
    }

    @Test
    void aKeysNameKeepsItsComma() throws IOException {
        save("commas/day=1/a", "a:long b:long a,b:long", "{\"a\":1,\"b\":1,\"a,b\":1}");
        shell.ok("import commas lake/commas --key \"a,b\"");
        try (TidemarkClient client = connect()) {
            assertThat(client.table("commas").info().key()).containsExactly("a,b");
        }
    }

    @Test
    void aFolderGetsItsWidestTypesWhicheverFileIsFirst() throws IOException {
        save("widest/a", "n:long s:string", "{\"n\":9000000000000000000,\"s\":\"a\"}");
        save("widest/b", "n:decimal(5,2) s:binary", "{\"n\":1.5,\"s\":\"/A==\"}");
        shell.ok("import widest lake/widest");
        assertThat(shell.rows("scan widest")).containsExactly("1.50,\uFFFD", "9000000000000000000.00,a");
    }

    @Test
    void aColumnOfDurationsKeepsToOneUnit() throws Exception {
        copy("durations-ms.parquet", "trips/a");
        shell.ok("import trips lake/trips");
        shell.ok("compact trips");
        copy("durations-ms.parquet", "trips/b");
        shell.ok("import trips lake/trips");
        shell.ok("import both lake/trips");
        copy("durations-ns.parquet", "trips/c");
        for (String table : List.of("trips", "both", "fresh")) {
            shell.fails(ExitCode.INVALID, "import " + table + " lake/trips", "'took'", "nanoseconds", "milliseconds");
        }
        assertThat(upload("trips", "trips/c").body()).contains("'took'", "nanoseconds", "milliseconds");
        assertThat(upload("trips", "trips/a").statusCode()).isEqualTo(200);
        assertThat(shell.rows("scan trips")).containsExactly("90000", "90000");
    }

    @Test
    void writtenDurationsKeepToOneUnit() throws Exception {
        copy("durations-ms.parquet", "laps/ms");
        copy("durations-ns.parquet", "laps/ns");
        for (String table : List.of("written", "uploaded", "together")) {
            shell.ok("table create " + table + " --from lake/laps/ms.parquet");
        }
        shell.ok("write written lake/laps/ms.parquet");
        shell.ok("import imported lake/laps/ms.parquet");
        String part = new ObjectMapper()
                .readTree(upload("uploaded", "laps/ms").body())
                .path("part")
                .asText();
        try (TidemarkClient client = connect()) {
            client.table("uploaded").commit("first", List.of(part)).instantOrThrow();
        }

        for (String command : List.of(
                "write written",
                "import written",
                "write imported",
                "write uploaded",
                "write together lake/laps/ms.parquet")) {
            shell.fails(ExitCode.INVALID, command + " lake/laps/ns.parquet", "'took'", "nanoseconds", "milliseconds");
        }
        shell.ok("write written lake/laps/ms.parquet");
        assertThat(shell.rows("scan written")).containsExactly("90000", "90000");
    }

    @Test
    void aNewTableTakesAFileWithDurationsAtTheFirstTry() throws Exception {
        copy("durations-ms.parquet", "atonce/ms");
        Path file = folder.resolve("lake/atonce/ms.parquet");
        try (HttpClient http = HttpClient.newHttpClient()) {
            // Only a warm server gets the commit before the table has its sequencer.
            for (int i = 0; i < 8; i++) {
                post(http, "", "{'name': 'atonce" + i + "', 'columns': [{'name': 'took', 'type': 'long'}]}");
                post(http, "/atonce" + i + "/commits", "{'request_id': 'r', 'files': ['" + file + "']}");
            }
        }
        assertThat(shell.rows("scan atonce7")).containsExactly("90000");
    }

    private static void post(HttpClient http, String path, String json) throws Exception {
        HttpResponse<String> reply = http.send(
                HttpRequest.newBuilder(URI.create(node.url() + "/v1/tables" + path))
                        .header("Content-Type", "application/json")
                        .POST(HttpRequest.BodyPublishers.ofString(json.replace('\'', '"')))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        assertThat(reply.statusCode()).as(reply.body()).isLessThan(300);
    }

    @Test
    void aFirstFileWithNoDurationHidesNoOtherFilesUnit() throws IOException {
        copy("durations-null-us.parquet", "late/1");
        copy("durations-ms.parquet", "late/2");
        copy("durations-ns.parquet", "late/3");
        shell.ok("table create lateunit took:long");

        shell.fails(ExitCode.INVALID, "import lateunit lake/late", "'took'", "nanoseconds", "milliseconds");
    }

    @Test
    void durationsOfFastparquetCountMicroseconds() throws IOException {
        copy("durations-ns.parquet", "engines/arrow");
        copy("durations-fastparquet.parquet", "engines/fast");
        shell.ok("import arrowfirst lake/engines/arrow.parquet");
        shell.ok("table create fastfirst took:long");
        shell.ok("write fastfirst lake/engines/fast.parquet");

        for (String command : List.of(
                "import bothengines lake/engines",
                "import arrowfirst lake/engines/fast.parquet",
                "write arrowfirst lake/engines/fast.parquet",
                "import fastfirst lake/engines/arrow.parquet",
                "write fastfirst lake/engines/arrow.parquet")) {
            shell.fails(ExitCode.INVALID, command, "'took'", "nanoseconds", "microseconds");
        }
        shell.ok("import fastfirst lake/engines/fast.parquet");
        assertThat(shell.rows("scan fastfirst")).containsExactly("90000000", "90000000");
    }

    /** These were written by pyarrow, unless their name says otherwise. Durations are in the column {@code took}, and last 90 seconds. */
    private static void copy(String resource, String name) throws IOException {
        Path file = folder.resolve("lake/" + name + ".parquet");
        Files.createDirectories(file.getParent());
        try (InputStream bytes = ImportedValuesTest.class.getResourceAsStream(resource)) {
            Files.copy(bytes, file);
        }
    }

    private static void note(String name, String json) throws IOException {
        Path file = folder.resolve("lake/" + name);
        Files.createDirectories(file.getParent());
        Files.writeString(file, json.replace('\'', '"'));
    }

    private static HttpResponse<String> upload(String table, String name) throws Exception {
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(
                    HttpRequest.newBuilder(URI.create(node.url() + "/v1/tables/" + table + "/parts"))
                            .header("Content-Type", "application/vnd.apache.parquet")
                            .POST(HttpRequest.BodyPublishers.ofFile(folder.resolve("lake/" + name + ".parquet")))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }

    private static TidemarkClient connect() {
        return TidemarkClient.builder(List.of(URI.create(node.url()))).build();
    }

    private static Path save(String name, String columns, String jsonLines) throws IOException {
        Path file = folder.resolve("lake/" + name + ".parquet");
        Files.createDirectories(file.getParent());
        shell.ok("table create scratch " + columns);
        shell.ok("write scratch - --format jsonl", jsonLines);
        shell.ok("scan scratch -o lake/" + name + ".parquet");
        shell.ok("table drop scratch --yes");
        return file;
    }
}
