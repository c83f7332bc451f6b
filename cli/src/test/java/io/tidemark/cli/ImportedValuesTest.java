package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.common.ExitCode;
import io.tidemark.client.TidemarkClient;
import io.tidemark.node.Node;
import io.tidemark.node.NodeOptions;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An import gives the values that the files' writer meant, or is refused. */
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
        assertThat(shell.rows("scan widest")).containsExactly("1.50,/A==", "9000000000000000000.00,YQ==");
    }

    @Test
    void aColumnOfDurationsKeepsToOneUnit() throws IOException {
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
        assertThat(shell.rows("scan trips")).containsExactly("90000", "90000");
    }

    /** These were written by pyarrow, with 90 seconds in the column {@code took}. */
    private static void copy(String resource, String name) throws IOException {
        Path file = folder.resolve("lake/" + name + ".parquet");
        Files.createDirectories(file.getParent());
        try (InputStream bytes = ImportedValuesTest.class.getResourceAsStream(resource)) {
            Files.copy(bytes, file);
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
