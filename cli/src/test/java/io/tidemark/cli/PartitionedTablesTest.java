package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code partition_by} through the command, and so through both ways in which the Java client uploads. */
class PartitionedTablesTest {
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
    @ValueSource(strings = {"direct", "no-direct"})
    void aWriteMakesAFileForEachPartitionAndAKeysLastRowWins(String way) {
        String table = way.replace('-', '_');
        shell.ok("table create " + table + " id:long day:date --key id --partition-by month(day),truncate(10,id)");

        shell.ok(
                "write " + table + " - --format csv --" + way,
                "id,day\n1,2027-01-01\n2,2027-02-01\n3,2027-01-31\n2,2027-01-02\n");

        assertThat(site.info(table).partitionBy()).containsExactly("month(day)", "truncate(10, id)");
        assertThat(site.info(table).files())
                .as("the key that came again needs a later file")
                .isEqualTo(3);
        assertThat(shell.rows("scan " + table)).containsExactly("1,2027-01-01", "2,2027-01-02", "3,2027-01-31");
        shell.ok("compact " + table);
        assertThat(site.info(table).files()).isOne();
    }

    @Test
    void anImportedFileIsSortedOnlyOnRequest() throws IOException {
        Path file = site.put("tens/a.parquet", 1, 25);
        shell.ok("import tens " + file + " --partition-by truncate(10,id)");
        assertThat(site.info("tens").files()).isOne();

        shell.ok("compact tens");

        assertThat(site.info("tens").files()).isEqualTo(3);
        assertThat(site.ids("scan tens")).hasSize(25);
    }
}
