package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.common.ExitCode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Input of a rare shape is read as it was meant, or refused. */
class RareInputTest {
    @TempDir
    static Path folder;

    private static Site site;
    private static Shell shell;
    private static int scratchTables;

    @BeforeAll
    static void start() throws IOException {
        site = Site.idle(folder);
        shell = site.shell;
    }

    @AfterAll
    static void stop() {
        site.close();
    }

    @Test
    void nanosecondsDoNotMixWithNumbersThatHaveNoStatistics() throws IOException {
        copy("at-int96.parquet");
        copy("at-no-statistics.parquet");
        shell.ok("table create unstated at:long");
        shell.ok("import unstated lake/at-int96.parquet");
        shell.fails(ExitCode.INVALID, "import unstated lake/at-no-statistics.parquet", "coarser unit");
    }

    @Test
    void nanosecondsDoNotMixWithCoarserNumbersInsideAColumn() throws IOException {
        String columns = "s:struct<at:long> l:list<long> m:map<string,long>";
        copy("at-nested.parquet");
        for (String command : List.of("import", "write")) {
            String table = "inner_" + command;
            shell.ok("table create " + table + " " + columns);
            shell.ok(command + " " + table + " lake/at-nested.parquet");
            for (String row : List.of("{\"s\": {\"at\": %d}}", "{\"l\": [%d]}", "{\"m\": {\"k\": %d}}")) {
                Path millis = save(columns, row.formatted(1798761600000L));
                Path nanos = save(columns, row.formatted(1798761600000000000L));
                shell.fails(ExitCode.INVALID, command + " " + table + " " + millis, "coarser unit");
                shell.ok(command + " " + table + " " + nanos);
            }
        }
    }

    @Test
    void anIntegerOf128BitsBecomesBytesOnlyIfDeclared() throws IOException {
        copy("int128-polars.parquet");
        shell.fails(ExitCode.INVALID, "import huge lake/int128-polars.parquet", "'v'", "128 bits");
        shell.ok("table create huge v:binary");
        shell.ok("import huge lake/int128-polars.parquet");
    }

    @Test
    void aScanAsOneJsonDocumentCanBeWrittenAgain() throws IOException {
        shell.ok("table create document instant:long rows:string");
        shell.ok("write document - --format csv", "instant,rows\n1,a\n2,\n");
        shell.ok("scan document -o document.json");
        shell.ok("table create document_copy --from document.json");
        shell.ok("write document_copy document.json");
        assertThat(shell.rows("scan document_copy")).containsExactly("1,a", "2,");
        String whole = Files.readString(folder.resolve("document.json"));
        shell.save("cut.json", whole.substring(0, whole.lastIndexOf(']')));
        shell.fails(ExitCode.INVALID, "write document_copy cut.json", "Invalid JSON");
    }

    @Test
    void severalDocumentsInOneFileGiveTheRowsOfAll() throws IOException {
        shell.ok("table create pages id:long");
        String none = shell.ok("scan pages --format json").out();
        shell.ok("write pages - --format csv", "id\n1\n2\n");
        String two = shell.ok("scan pages --format json").out();
        shell.save("pages.json", none + two + none + none + two.strip() + two + none);

        shell.ok("table create pages_copy --from pages.json");
        shell.ok("write pages_copy pages.json");

        assertThat(shell.rows("scan pages_copy")).containsExactly("1", "1", "1", "2", "2", "2");
        shell.save("mixed.json", two + "{\"id\": 3}\n");
        shell.fails(ExitCode.INVALID, "write pages_copy mixed.json", "ine 2", "another such document");
    }

    @Test
    void aNameHasALimitAtAnyDepth() {
        String longest = "n".repeat(10_000);
        shell.ok("table create named " + longest + ":long");
        shell.ok("index create named " + longest + " --name i");
        shell.ok("write named - --format csv", longest + "\n7\n");
        assertThat(shell.rows("lookup named i 7")).containsExactly("7");
        shell.fails(ExitCode.INVALID, "table create overlong n" + longest + ":long", "10,000 characters");
        shell.fails(ExitCode.INVALID, "table create overlong s:struct<n" + longest + ":long>", "10,000 characters");
    }

    @Test
    void wholeDoublesFitIntegersOnEveryRoute() {
        Path integers = save("id:long n:long", "{\"id\": 1, \"n\": 5}");
        Path doubles = save("id:long n:double", "{\"id\": 2, \"n\": 6}\n{\"id\": 3}");
        Path fraction = save("id:long n:double", "{\"id\": 4, \"n\": 6.5}");
        for (String command : List.of("import", "write")) {
            String table = "whole_" + command;
            shell.ok("table create " + table + " id:long n:long");
            shell.ok(command + " " + table + " " + integers + " " + doubles);
            shell.fails(ExitCode.INVALID, command + " " + table + " " + fraction, "6.5");
            shell.ok("index create " + table + " n --name n");
            shell.ok("index verify " + table + " n");
            assertThat(shell.rows("scan " + table)).containsExactlyInAnyOrder("1,5", "2,6", "3,");
        }
        shell.ok("import mixed " + integers + " " + doubles + " " + fraction);
        assertThat(shell.rows("scan mixed")).containsExactlyInAnyOrder("1,5.0", "2,6.0", "3,", "4,6.5");
    }

    private static Path save(String columns, String rows) {
        String table = "scratch" + scratchTables++;
        Path file = site.lake.resolve(table + ".parquet");
        shell.ok("table create " + table + " " + columns);
        shell.ok("write " + table + " - --format jsonl", rows);
        shell.ok("scan " + table + " -o " + file);
        return file;
    }

    private static void copy(String resource) throws IOException {
        try (InputStream bytes = Objects.requireNonNull(RareInputTest.class.getResourceAsStream(resource))) {
            Files.copy(bytes, site.lake.resolve(resource));
        }
    }
}
