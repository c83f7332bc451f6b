package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.cli.common.ExitCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Exports that come back as imports. */
class ExportedTablesTest {
    @TempDir
    static Path folder;

    private static Site site;
    private static Shell shell;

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
    @CsvSource(
            value = {"ordered | k,id", "floating | weight"},
            delimiter = '|')
    void anExportCarriesAKeyThatIdentifierFieldsCannot(String table, String key) throws IOException {
        create(table, key);
        shell.ok("export " + table + " lake/" + table);
        shell.ok("import " + table + "_back lake/" + table);

        String shown = shell.ok("table show " + table + "_back --json").out();
        assertThat(new ObjectMapper().readTree(shown).get("key"))
                .map(name -> name.asText())
                .containsExactly(key.split(","));
    }

    @Test
    void aKeyThatWasRemovedFromAnExportStaysRemoved() throws IOException {
        exportAndEdit("unkeyed", "id", "\"identifier-field-ids\":\\[1]", "\"identifier-field-ids\":[]");
        shell.ok("import unkeyed_back lake/unkeyed");

        String shown = shell.ok("table show unkeyed_back --json").out();
        assertThat(new ObjectMapper().readTree(shown).path("key")).isEmpty();
    }

    @Test
    void aFloatingKeyThatWasRenamedInAnExportIsAskedFor() throws IOException {
        exportAndEdit("renamed", "weight", "\"name\":\"weight\"", "\"name\":\"mass\"");

        shell.fails(ExitCode.INVALID, "import renamed_back lake/renamed", "tidemark.key", "--key");
        shell.ok("import renamed_back lake/renamed --key mass");
    }

    private static void exportAndEdit(String table, String key, String pattern, String replacement) throws IOException {
        create(table, key);
        shell.ok("export " + table + " lake/" + table);
        Path metadata = folder.resolve("lake/" + table + "/metadata/v1.metadata.json");
        String json = new ObjectMapper().readTree(metadata.toFile()).toString();
        assertThat(json).containsPattern(pattern);
        Files.writeString(metadata, json.replaceAll(pattern, replacement));
    }

    @Test
    void anExportsFolderIsRefusedOnceACatalogHasCommittedThere() throws IOException {
        create("registered", "id");
        shell.ok("export registered lake/registered");
        Path metadata = folder.resolve("lake/registered/metadata");
        Files.copy(metadata.resolve("v1.metadata.json"), metadata.resolve("00001-0a1b.metadata.json"));

        shell.fails(ExitCode.INVALID, "import stale lake/registered", "00001-0a1b.metadata.json", "its catalog names");
        shell.ok("import stale lake/registered/metadata/00001-0a1b.metadata.json");
    }

    @Test
    void anExportInPlaceSaysThatItMayNotBeMaintained() {
        create("sharing", "id");
        assertThat(shell.ok("export sharing lake/sharing --in-place").out()).contains("never set its gc.enabled");
    }

    @Test
    void anExportThatWasCutShortIsNotImportedByAnyRoute() throws IOException {
        shell.ok("table create cut id:long");
        for (int id = 0; id < 3; id++) {
            shell.ok("write cut - --format csv", "id\n" + id + "\n");
        }
        // An empty folder is no object, and no file can take its place.
        Files.createDirectories(folder.resolve("lake/cut/data/2.parquet/x"));
        shell.run("export cut lake/cut", "");
        assertThat(folder.resolve("lake/cut/metadata/v1.metadata.json")).doesNotExist();

        shell.fails(ExitCode.INVALID, "import cut_back lake/cut", "cut short");
        shell.fails(ExitCode.INVALID, "import cut_back lake/cut/data", "cut short");
        try (var files = Files.list(folder.resolve("lake/cut/data"))) {
            String pattern = files.filter(
                            file -> Files.isRegularFile(file) && file.toString().endsWith(".parquet"))
                    .map(Path::toString)
                    .collect(Collectors.joining(" "));
            shell.fails(ExitCode.INVALID, "import cut_back " + pattern, "unfinished-export");
        }

        shell.ok("export cut lake/whole");
        shell.ok("import cut_back lake/whole/data");
        assertThat(shell.rows("scan cut_back")).containsExactlyInAnyOrder("0", "1", "2");
    }

    private static void create(String table, String key) {
        shell.ok("table create " + table + " id:long k:string weight:double --key " + key);
        shell.ok("write " + table + " - --format csv", "id,k,weight\n1,a,0.5\n");
    }
}
