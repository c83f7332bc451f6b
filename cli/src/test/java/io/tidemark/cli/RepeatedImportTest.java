package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.common.ExitCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An import passes over a file in silence only if that is known to be the one whose rows the table has. */
class RepeatedImportTest {
    private static final String IMPORT = "import t lake/t";

    @TempDir
    Path folder;

    @Test
    void aFileThatWasForgottenWithNoVersionIsNamedByEveryImport() throws IOException {
        try (Site site = atLevel(4)) {
            Path file = importTwo(site);
            site.shell.ok("compact t");
            site.shell.ok("clean t --retain 0s");
            FileTime written = Files.getLastModifiedTime(file);
            Files.setLastModifiedTime(site.put("t/day=1/a.parquet", 7, 8), written);

            assertThat(site.shell.ok(IMPORT).err()).contains("cannot tell", "a.parquet", "b.parquet");
        }
        try (Site site = upgraded()) {
            site.put("t/day=3/c.parquet", 3, 3);
            assertThat(site.shell.ok(IMPORT).err()).contains("a.parquet").doesNotContain("c.parquet");
            site.shell.ok("compact t");
            site.shell.ok("clean t --retain 0s");
            assertThat(site.shell.ok(IMPORT + " --json").json().path("unverified_files"))
                    .hasSize(2);
            assertThat(site.ids("scan t --columns id")).containsExactly(1L, 2L, 3L, 5L);

            Files.delete(site.lake.resolve("t/day=1/a.parquet"));
            Files.delete(site.lake.resolve("t/day=2/b.parquet"));
            assertThat(site.shell.ok(IMPORT).err()).isEmpty();
        }
    }

    @Test
    void aListThatAPurgeWritesAnewDoesNotHideARewrite() throws IOException {
        try (Site site = atLevel(4)) {
            Path file = importTwo(site);
            site.shell.ok("compact t");
            site.shell.ok("clean t --retain 0s");
            for (Path object : Site.objects(folder.resolve("store"), "")) {
                if (object.toString().contains("released/")) {
                    Files.setLastModifiedTime(object, FileTime.from(Instant.EPOCH.plusSeconds(1)));
                }
            }
            Files.setLastModifiedTime(site.put("t/day=1/a.parquet", 7, 8), FileTime.from(Instant.EPOCH.plusSeconds(2)));
            Files.delete(file.resolveSibling("../day=2/b.parquet"));
            site.shell.run("clean t --retain 0s --purge", "");

            site.shell.fails(ExitCode.INVALID, IMPORT, "a.parquet", "rewritten");
        }
    }

    @Test
    void aFileThatWasGivenUpWithNoMarkIsNamed() throws IOException {
        try (Site site = atLevel(4)) {
            Path file = importTwo(site);
            Path away = Files.move(file, folder.resolve("away"));
            site.shell.ok("repair t --give-up " + file.toUri());
            Files.move(away, file);

            assertThat(site.shell.ok(IMPORT).err()).contains("a.parquet").doesNotContain("b.parquet");
        }
        // Cleanup now keeps versions, and finds the table as a server leaves it that dies before its mark.
        try (Site site = upgraded()) {
            site.shell.ok("clean t --retain 0s");

            assertThat(site.shell.ok(IMPORT).err()).contains("a.parquet").doesNotContain("b.parquet");
        }
    }

    @Test
    void aFileWithNoRowsIsNamedOnlyOnceItHasSome() throws IOException {
        try (Site site = atLevel(4)) {
            site.put("t/a.parquet", 1, 1);
            site.shell.ok("table create none id:long");
            site.shell.ok("scan none -o lake/t/empty.parquet");
            site.shell.ok(IMPORT);
            assertThat(site.shell.ok(IMPORT).err()).isEmpty();

            site.put("t/empty.parquet", 2, 2);

            assertThat(site.shell.ok(IMPORT).err()).contains("empty.parquet");
        }
    }

    private Site atLevel(int level) throws IOException {
        return new Site(
                folder,
                folder.resolve("store"),
                "--feature-level=" + level,
                "--level-delay-seconds=1",
                "--set=upkeep_millis=3600000");
    }

    private Site upgraded() throws IOException {
        Site site = atLevel(5);
        site.shell.ok("write t - --format csv", "id,day\n5,5\n");
        Site.eventually()
                .until(() -> site.client
                        .get("/v1/tables/t/timeline")
                        .findValuesAsText("kind")
                        .contains("upgrade"));
        return site;
    }

    /** Returns the first. */
    private static Path importTwo(Site site) throws IOException {
        Path first = site.put("t/day=1/a.parquet", 1, 1);
        site.put("t/day=2/b.parquet", 2, 2);
        site.shell.ok(IMPORT);
        assertThat(site.shell.ok(IMPORT).err()).isEmpty();
        return first;
    }
}
