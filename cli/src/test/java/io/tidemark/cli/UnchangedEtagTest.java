package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damage that no data file's size or ETag shows. */
@Tag("slow")
class UnchangedEtagTest {
    @TempDir
    Path folder;

    private Site site;
    private Path imported;

    @BeforeEach
    void importALargeFile() throws IOException {
        start("3600000");
        imported = site.put("t/owned.parquet", 1, 600_000);
        site.shell.ok("import t lake/t");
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
    void aPlainRepairNamesRottenFiles() throws IOException {
        site.write("t", -1);
        Path own = stored(".parquet").getFirst();
        flip(imported, 1_000_000);
        flip(own, 10);

        site.shell.fails(1, "repair t", "owned.parquet", own.getFileName().toString(), "--give-up");

        flip(imported, 1_000_000);
        flip(own, 10);
        site.shell.ok("repair t");
    }

    @Test
    void lostSumsAreStoredAgainByARepairAndByUpkeep() throws IOException {
        Files.delete(stored(".sums").getFirst());
        site.shell.ok("repair t");
        assertThat(stored(".sums")).hasSize(1);

        site.close();
        Files.write(stored(".sums").getFirst(), new byte[100]);
        start("100");
        site.write("t", -1);

        Site.eventually()
                .atMost(Duration.ofMinutes(2))
                .ignoreExceptions()
                .until(() ->
                        stored(".sums").stream().anyMatch(sums -> sums.toFile().length() > 100));
    }

    private void start(String upkeepMillis) throws IOException {
        site = new Site(
                folder,
                folder.resolve("store"),
                "--set=upkeep_millis=" + upkeepMillis,
                "--set=file_rows=100",
                "--level-delay-seconds=1");
    }

    private List<Path> stored(String ending) {
        return Site.objects(folder.resolve("store"), ending);
    }

    private static void flip(Path file, int offset) throws IOException {
        FileTime time = Files.getLastModifiedTime(file);
        byte[] bytes = Files.readAllBytes(file);
        bytes[offset] ^= 1;
        Files.write(file, bytes);
        Files.setLastModifiedTime(file, time);
    }
}
