package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A bit flips in a large imported file that has no page checksums, and its size, time and inode stay. */
@Tag("slow")
class RottenImportTest {
    private static final long ROWS = 600_000;
    private static final long ROTTEN_ID = 300_001;

    @TempDir
    Path folder;

    private Site site;
    private Path file;

    @BeforeEach
    void importAndTakeTheDigest() throws IOException {
        site = new Site(
                folder,
                folder.resolve("store"),
                "--set",
                "upkeep_millis=3600000",
                "--set",
                "file_rows=100",
                "--level-delay-seconds",
                "1");
        file = site.put("t/owned.parquet", 1, ROWS);
        site.shell.ok("import t lake/t --key id");
        site.shell.ok("index create t id --name sorted --layout sorted");
        Site.eventually()
                .until(() ->
                        site.client.get("/v1/tables/t").path("feature_level").asInt() >= 3);
        site.shell.ok("repair t --digest");
    }

    @AfterEach
    void stop() {
        site.close();
    }

    @Test
    void everyReaderNamesTheFile() throws IOException {
        site.shell.ok("clean t");
        assertThat(sums()).hasSize(1);
        site.shell.ok("delete t --key 1");
        site.shell.ok("compact t");

        flipABit();

        site.shell.fails(1, "scan t", "owned.parquet");
        site.shell.fails(1, "export t copy", "owned.parquet");
        site.shell.fails(1, "export t same --in-place", "owned.parquet");
        site.shell.fails(1, "compact t --purge", "owned.parquet");
        flipABit();
        assertThat(site.ids("lookup t sorted " + ROTTEN_ID)).containsExactly(ROTTEN_ID);
    }

    @Test
    void theDigestStandsInForLostSums() throws IOException {
        Files.delete(sums().getFirst());
        flipABit();
        site.shell.fails(1, "scan t", "owned.parquet");

        flipABit();
        assertThat(site.ids("lookup t sorted " + ROTTEN_ID)).containsExactly(ROTTEN_ID);
    }

    @Test
    void aRegisteredFileThatFindsNoPartnerForCompactionGetsItsSums() throws IOException {
        Path other = folder.resolve("other");
        try (Site busy = new Site(
                other,
                other.resolve("store"),
                "--set=upkeep_millis=100",
                "--set=digest_millis=100",
                "--set=file_rows=100000000",
                "--level-delay-seconds=1")) {
            busy.put("t/first.parquet", 1, 1);
            busy.shell.ok("import t lake/t");
            String late = busy.put("late.parquet", 1, ROWS).toUri().toString();
            busy.client.post("/v1/tables/t/commits", Map.of("request_id", "late", "files", List.of(late)));

            Site.eventually().until(() -> !sumsBelow(other).isEmpty());
        }
    }

    @Test
    void anImportGetsItsSumsUnaskedAndThenNamesAFlippedBit() throws IOException {
        Path other = folder.resolve("other");
        try (Site quiet =
                new Site(other, other.resolve("store"), "--set=upkeep_millis=3600000", "--set=digest_millis=1")) {
            file = quiet.put("t/unasked.parquet", 1, ROWS);
            quiet.shell.ok("import t lake/t");
            Site.eventually().until(() -> !sumsBelow(other).isEmpty());
            flipABit();

            // The sums count from their record on, which follows them.
            Site.eventually().untilAsserted(() -> quiet.shell.fails(1, "scan t", "unasked.parquet"));
        }
    }

    private List<Path> sums() {
        return sumsBelow(folder);
    }

    private static List<Path> sumsBelow(Path site) {
        return Site.objects(site.resolve("store"), ".sums");
    }

    private void flipABit() throws IOException {
        FileTime time = Files.getLastModifiedTime(file);
        try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
            bytes.seek(ROTTEN_ID * Long.BYTES);
            int old = bytes.read();
            bytes.seek(ROTTEN_ID * Long.BYTES);
            bytes.write(old ^ 1);
        }
        Files.setLastModifiedTime(file, time);
    }
}
