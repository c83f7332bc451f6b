package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The second of a file's three rows has nanoseconds, a number beyond an int and a legacy day. They stop nothing else. */
class UnfitValuesTest {
    private static final String FILE = "unfit-second-row.parquet";
    private static final String IN_THE_SAME_MICROSECOND = "2001-09-09T01:46:41.000000001Z";
    private static final int TOO_MANY_BYTES_TO_CHECK = 5 << 20;

    @TempDir
    static Path folder;

    private static Site site;
    private static Shell shell;
    private static int tables;

    @BeforeAll
    static void start() throws IOException {
        site = Site.idle(folder);
        shell = site.shell;
        try (InputStream resource = Objects.requireNonNull(UnfitValuesTest.class.getResourceAsStream(FILE));
                OutputStream padded = Files.newOutputStream(site.lake.resolve(FILE))) {
            byte[] bytes = resource.readAllBytes();
            int trailer =
                    8 + ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(bytes.length - 8);
            padded.write(bytes, 0, bytes.length - trailer);
            padded.write(new byte[TOO_MANY_BYTES_TO_CHECK]);
            padded.write(bytes, bytes.length - trailer, trailer);
        }
    }

    @AfterAll
    static void stop() {
        site.close();
    }

    @ParameterizedTest
    @CsvSource({"n,3,--from 4", "day,1800-01-03,1500-01-01"})
    void onlyTheLookupsThatMayMatchTheLiveRowFail(String column, String ofThird, String near) {
        String table = importedUnder(column);
        String lookup = "lookup " + table + " i --columns id ";
        assertThat(shell.rows(lookup + ofThird)).containsExactly("3");
        assertNamesTheFile(lookup + near);
        shell.ok("delete " + table + " --key 2");
        assertThat(shell.rows(lookup + near)).isEmpty();
    }

    @Test
    void aLegacyDayInALaterTermConcernsOnlyItsOwnFirstTerm() {
        String table = importedUnder("g,day");
        assertThat(shell.rows("lookup " + table + " i --columns id 3")).containsExactly("3");
        assertNamesTheFile("lookup " + table + " i --columns id 2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id,at", "id,n"})
    void aReplacedRowFailsNoLookupWhetherCoveredOrNot(String columns) {
        String table = importedUnder("g --include at");
        String lookup = "lookup " + table + " i 2 --columns " + columns;
        assertNamesTheFile(lookup);
        shell.ok("write " + table + " - --format csv", "id,g,at,n,day\n2,2,,,\n");
        assertThat(shell.rows(lookup)).containsExactly("2,");
    }

    @ParameterizedTest
    @CsvSource({
        "at,2001-09-09T01:46:42Z,2001-09-09T01:46:41Z,--from 2001-09-09T01:46:40.5Z",
        "n,3,2147483647,--from 4",
        "day,1800-01-03,1500-01-10,--to 1600-01-01"
    })
    void aDeletionFailsOnlyIfItIsUnclearWhetherTheRowMatches(
            String column, String ofThird, String near, String around) {
        String table = importedUnder("g --include " + column);
        String delete = "delete " + table + " --column " + column + " ";
        shell.ok(delete + ofThird);
        assertNamesTheFile(delete + near);
        assertThat(shell.rows("scan " + table + " --columns id")).containsExactly("1", "2");
        shell.ok(delete + around);
        shell.ok(delete + near);
        assertThat(shell.rows("scan " + table + " --columns id")).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"at", "at --layout hash", "at,g", "at --include g", "g"})
    void aValueWithNanosecondsIsUnclearForATimeInItsMicrosecond(String index) {
        String table = importedUnder(index);
        String delete = "delete " + table + " --column at ";
        assertNamesTheFile(delete + IN_THE_SAME_MICROSECOND);
        if (index.startsWith("at")) {
            assertNamesTheFile("lookup " + table + " i --columns id " + IN_THE_SAME_MICROSECOND);
        }
        shell.ok(delete + "2001-09-09T01:46:41.000001001Z");
        assertThat(shell.rows("scan " + table + " --columns id")).containsExactly("1", "2", "3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--to " + IN_THE_SAME_MICROSECOND,
                "--from " + IN_THE_SAME_MICROSECOND,
                "--from " + IN_THE_SAME_MICROSECOND + " --to 2001-09-09T01:46:41.000000999Z"
            })
    void soIsABoundWithNanoseconds(String range) {
        String table = importedUnder("at");
        assertNamesTheFile("delete " + table + " --column at " + range);
        assertNamesTheFile("lookup " + table + " i --columns id " + range);
        assertThat(shell.rows("scan " + table + " --columns id")).containsExactly("1", "2", "3");
        shell.ok("delete " + table
                + " --column at --from 2001-09-09T01:46:40.999999999Z --to 2001-09-09T01:46:41.000001Z");
        assertThat(shell.rows("scan " + table + " --columns id")).containsExactly("1", "3");
    }

    @Test
    void soIsOneUnderAnIndexThatEndsInText() {
        String table = "t" + tables++;
        shell.ok("table create " + table + " id:long g:long at:timestamptz n:int day:date s:string --key id");
        shell.ok("index create " + table + " at,s --name i");
        shell.ok("import " + table + " lake/" + FILE);
        String lookup = "lookup " + table + " i --columns id ";
        for (String condition : new String[] {"", "--from ", "--to "}) {
            assertNamesTheFile(lookup + condition + IN_THE_SAME_MICROSECOND);
        }
        assertThat(shell.rows(lookup + "--from 2001-09-09T01:46:41.000001Z")).containsExactly("3");
    }

    @Test
    void aLaterTermDoesNotPutATimeWithNanosecondsBeforeARange() {
        assertNamesTheFile("lookup " + importedUnder("at,g") + " i --columns id --from [\"2001-09-09T01:46:41Z\",9]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--from 3 --to 1000", "--from 1000", "1000"})
    void aDecimalBeyondItsTypeIsUnclearForANumberBeyondItToo(String condition) {
        String table = "t" + tables++;
        shell.ok("table create " + table + " id:long g:long at:timestamptz n:decimal(3,0) day:date --key id");
        shell.ok("index create " + table + " n --name i");
        shell.ok("import " + table + " lake/" + FILE);
        assertNamesTheFile("delete " + table + " --column n " + condition);
        assertNamesTheFile("lookup " + table + " i --columns id " + condition);
        assertThat(shell.rows("scan " + table + " --columns id")).containsExactly("1", "2", "3");
    }

    private static String importedUnder(String index) {
        String table = "t" + tables++;
        shell.ok("table create " + table + " id:long g:long at:timestamptz n:int day:date --key id");
        shell.ok("index create " + table + " " + index + " --name i");
        shell.ok("import " + table + " lake/" + FILE);
        return table;
    }

    private static void assertNamesTheFile(String command) {
        Shell.Result result = shell.run(command, "");
        assertThat(result.status()).isNotZero();
        assertThat(result.err()).contains(FILE);
    }
}
