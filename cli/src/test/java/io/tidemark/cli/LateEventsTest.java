package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.TableWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code latest_by} and updates, through the command and the Java client. */
class LateEventsTest {
    private static final String COLUMNS =
            " depot:string id:long at:timestamptz status:string --key id,depot --latest-by at";
    private static final String HEADER = "depot,id,at,status\n";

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

    private static String at(int hour) {
        return "2027-01-01T%02d:00:00Z".formatted(hour);
    }

    private static String row(int id, int hour, String status) {
        return "LHR," + id + "," + at(hour) + "," + status + "\n";
    }

    private static List<String> statuses(String table) {
        return shell.rows("scan " + table + " --columns status");
    }

    @ParameterizedTest
    @ValueSource(strings = {"direct", "no-direct"})
    void theCommandWritesUpdatesAndDeletesByTheColumn(String way) {
        String table = way.replace('-', '_');
        String options = " " + table + " - --" + way + " --format ";
        shell.ok("table create " + table + COLUMNS);
        shell.ok("write" + options + "csv", HEADER + row(1, 12, "delivered") + row(2, 5, "two") + row(3, 5, "three"));
        shell.ok("write" + options + "csv", HEADER + row(1, 9, "in_transit"));
        shell.ok("write" + options + "csv --update", "id,depot,at\n1,LHR," + at(13) + "\n");
        shell.ok("delete" + options + "jsonl", """
                {"id": 1, "depot": "LHR", "at": "%s"}
                {"id": 2, "depot": "LHR", "at": "%s"}
                {"id": 3, "depot": "LHR"}
                """.formatted(at(12), at(6)));
        shell.ok("write" + options + "csv", HEADER + row(2, 5, "kept_out") + row(3, 1, "let_in"));

        assertThat(statuses(table)).containsExactly("delivered", "let_in");
        assertThat(shell.ok("table show " + table).out()).contains("latest by");
        assertThat(shell.ok("timeline " + table).out()).contains("1 ignored as older");
    }

    @Test
    void aJavaWriterUpdatesSomeColumnsAndDeletesUpToAValue() {
        shell.ok("table create library" + COLUMNS);
        TableWriter writer = site.client.table("library").writer();
        Instant noon = Instant.parse(at(12));
        writer.write("rows", List.of(new Object[] {"LHR", 1L, noon, "one"}, new Object[] {"LHR", 2L, noon, "two"}))
                .instantOrThrow();
        writer.update("update", List.of("at", "id", "depot"), List.<Object[]>of(new Object[] {
                    noon.plusSeconds(1), 1L, "LHR"
                }))
                .instantOrThrow();
        writer.deleteUpTo("deletes", List.of(new Object[] {1L, "LHR", noon}, new Object[] {2L, "LHR", noon}))
                .instantOrThrow();

        assertThat(statuses("library")).containsExactly("one");
        assertThatThrownBy(() -> writer.prepareUpdates(List.of("id", "at"), List.of()))
                .hasMessageContaining("those of the key");
        assertThatThrownBy(() -> writer.prepareDeletesUpTo(List.<Object[]>of(new Object[] {1L, "LHR", null})))
                .hasMessageContaining("latest_by");
    }

    @Test
    void importsKeepTheNewestRowOfEachKeyInAnyOrder() throws IOException {
        Path days = Files.createDirectories(site.lake.resolve("days"));
        save("first", days.resolve("a.parquet"), row(1, 12, "delivered") + row(2, 3, "old"));
        save("second", days.resolve("b.parquet"), row(1, 9, "in_transit") + row(2, 4, "new"));
        shell.ok("import imported " + days + " --key id --latest-by at");
        assertThat(statuses("imported")).containsExactly("delivered", "new");

        save("older", days.resolve("c.parquet"), row(1, 1, "created") + row(3, 1, "three"));
        shell.ok("import imported " + days + " --latest-by at");
        assertThat(statuses("imported")).containsExactly("delivered", "new", "three");
        assertThat(site.info("imported").uncheckedKeys()).isFalse();

        save("timeless", days.resolve("d.parquet"), "LHR,4,,none\n");
        assertThat(shell.run("import imported " + days, "").err()).contains("d.parquet", "latest_by");
        assertThat(shell.run("import imported " + days + " --latest-by id", "").err())
                .contains("latest by at");
    }

    @Test
    void anExportCarriesTheColumnToItsImport() {
        shell.ok("table create leaving" + COLUMNS);
        shell.ok("write leaving - --format csv", HEADER + row(1, 12, "delivered"));
        shell.ok("export leaving lake/left");
        shell.ok("import arrived lake/left");
        shell.ok("write arrived - --format csv", HEADER + row(1, 9, "in_transit"));

        assertThat(statuses("arrived")).containsExactly("delivered");
    }

    private static void save(String table, Path file, String rows) {
        shell.ok("table create " + table + COLUMNS.substring(0, COLUMNS.indexOf(" --key")));
        shell.ok("write " + table + " - --format csv", HEADER + rows);
        shell.ok("scan " + table + " --output " + file);
    }
}
