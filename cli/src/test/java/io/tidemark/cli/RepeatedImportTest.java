package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cli.common.ExitCode;
import io.tidemark.core.Envelope;
import io.tidemark.timeline.log.Smile;
import java.io.IOException;
import java.nio.ByteBuffer;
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
        try (Site site = start()) {
            Path file = importTwo(site);
            site.shell.ok("compact t");
            site.shell.ok("clean t --retain 0s");
            forgetVersions();
            FileTime written = Files.getLastModifiedTime(file);
            Files.setLastModifiedTime(site.put("t/day=1/a.parquet", 7, 8), written);

            assertThat(site.shell.ok(IMPORT).err()).contains("cannot tell", "a.parquet", "b.parquet");
        }
        try (Site site = start()) {
            site.shell.ok("write t - --format csv", "id,day\n5,5\n");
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
        try (Site site = start()) {
            Path file = importTwo(site);
            site.shell.ok("compact t");
            site.shell.ok("clean t --retain 0s");
            forgetVersions();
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
        try (Site site = start()) {
            Path file = importTwo(site);
            Path away = Files.move(file, folder.resolve("away"));
            site.shell.ok("repair t --give-up " + file.toUri());
            Files.move(away, file);
            forgetVersions();

            assertThat(site.shell.ok(IMPORT).err()).contains("a.parquet").doesNotContain("b.parquet");
        }
        // Cleanup finds the table as a server leaves it that dies before its mark.
        try (Site site = start()) {
            site.shell.ok("clean t --retain 0s");

            assertThat(site.shell.ok(IMPORT).err()).contains("a.parquet").doesNotContain("b.parquet");
        }
    }

    @Test
    void aFileWithNoRowsIsNamedOnlyOnceItHasSome() throws IOException {
        try (Site site = start()) {
            site.put("t/a.parquet", 1, 1);
            site.shell.ok("table create none id:long");
            site.shell.ok("scan none -o lake/t/empty.parquet");
            site.shell.ok(IMPORT);
            forgetVersions();
            assertThat(site.shell.ok(IMPORT).err()).isEmpty();

            site.put("t/empty.parquet", 2, 2);
            forgetVersions();

            assertThat(site.shell.ok(IMPORT).err()).contains("empty.parquet");
        }
    }

    private Site start() throws IOException {
        return new Site(folder, folder.resolve("store"), "--set=upkeep_millis=3600000");
    }

    /** Leaves the lists of released files as cleanup wrote them below level 5. */
    private void forgetVersions() throws IOException {
        Envelope envelope = new Envelope("TMRF", 1);
        for (Path list : Site.objects(folder.resolve("store"), "")) {
            byte[] sealed = Files.readAllBytes(list);
            if (envelope.begins(sealed)) {
                ByteBuffer body = envelope.open(sealed, list.toString());
                byte[] encoded = new byte[body.remaining()];
                body.get(encoded);
                Files.write(
                        list,
                        envelope.seal(Smile.write(
                                Smile.read(encoded, ObjectNode.class).without("versions"))));
            }
        }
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
