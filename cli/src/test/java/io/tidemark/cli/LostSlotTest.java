package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the runbook's own commands for a lost slot. The table has the rows 0 and 1 from one term, and 2 to 4 from the next. */
@Tag("slow")
class LostSlotTest {
    @TempDir
    Path folder;

    private String id = "";

    /** @param lost the names, in which SLOT is the number of the slot of row 3 */
    @ParameterizedTest
    @CsvSource({
        "7, .*-slot-SLOT.., 2",
        "7, .*-opening-.*fence.., 1",
        "7, .*-opening-.*, 1",
        "7, .*-slot-SLOT.a, 4",
        "6, .*-slot-SLOT.., 2",
        "5, .*/0+SLOT, 2"
    })
    void theCutKeepsAllBeforeTheLoss(int level, String lost, long lastRow) throws IOException {
        long slot = fill(level);
        lose(lost.replace("SLOT", Long.toString(slot)));

        shell().ok(steps().getFirst());

        try (Site site = start(level)) {
            site.shell.ok(steps().getLast());
            site.write("t", 9);
        }
        try (Site site = start(level)) {
            assertThat(site.ids("scan t"))
                    .isEqualTo(LongStream.concat(LongStream.rangeClosed(0, lastRow), LongStream.of(9))
                            .boxed()
                            .toList());
        }
    }

    @Test
    void aLogThatHasLostItsCheckpointIsLeftAlone() throws IOException {
        fill(7);
        try (Site site = start(7)) {
            site.shell.ok("compact t");
            site.shell.ok("clean t --purge");
            site.write("t", 5);
        }
        lose(".*/checkpoints/.*");
        List<Path> before = Site.objects(store(), "");

        shell().fails(1, steps().getFirst(), "/checkpoints/");
        shell().fails(3, steps().getFirst().replace(id, "t"), "table's id");

        assertThat(Site.objects(store(), "")).isEqualTo(before);
    }

    private long fill(int level) throws IOException {
        try (Site site = start(level)) {
            site.shell.ok("table create t id:long");
            id = site.info("t").id();
            site.write("t", 0);
            site.write("t", 1);
        }
        try (Site site = start(level)) {
            site.write("t", 2);
            site.write("t", 3);
            long slot = Site.objects(store().resolve("log"), "").stream()
                    .map(Path::toString)
                    .filter(name -> name.contains("-slot-") || name.contains("/slots/"))
                    .mapToLong(name -> Long.parseLong(name.replaceAll(".*[-/]|\\.[abc]$", "")))
                    .max()
                    .orElseThrow();
            site.write("t", 4);
            return slot;
        }
    }

    private void lose(String pattern) throws IOException {
        List<Path> lost = Site.objects(store(), "").stream()
                .filter(object ->
                        object.toString().contains(id) && object.toString().matches(pattern))
                .toList();
        assertThat(lost).isNotEmpty();
        for (Path object : lost) {
            Files.delete(object);
        }
    }

    private List<String> steps() throws IOException {
        String section = Files.readString(Path.of("../docs/runbook.md"))
                .split("## A log slot")[1]
                .split("\n## ")[0];
        List<String> steps = Pattern.compile("```sh\ntidemark (.*)\n```")
                .matcher(section)
                .results()
                .map(step -> step.group(1)
                        .replace("TABLE_ID", id)
                        .replace("TABLE", "t")
                        .replace("STORE", store().toString()))
                .toList();
        assertThat(steps).hasSize(2);
        return steps;
    }

    private Site start(int level) throws IOException {
        return new Site(folder, store(), "--feature-level", Integer.toString(level), "--set", "upkeep_millis=3600000");
    }

    private Shell shell() {
        return new Shell(folder, Map.of());
    }

    private Path store() {
        return folder.resolve("store");
    }
}
