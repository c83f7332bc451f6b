package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.store.Twins;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store loses an object that tells which rows are dead. */
@Tag("slow")
class LostDeletesTest {
    private static final int ROWS = 1000;

    @TempDir
    Path folder;

    private Site site;

    @BeforeEach
    void importRows() throws IOException {
        start();
        site.put("t/owned.parquet", 1, ROWS);
        site.shell.ok("import t lake/t --key id");
    }

    @AfterEach
    void stop() {
        site.close();
    }

    @Test
    void theKeysOfACommitsRowsAreReadAgainFromItsFile() throws IOException {
        site.shell.ok("index create t id --name sorted --layout sorted");
        site.write("t", 7);
        lose(".part");

        site.shell.ok("compact t");

        assertThat(site.ids("scan t")).isEqualTo(allBut());
        assertThat(site.ids("lookup t sorted 7")).containsExactly(7L);
    }

    @Test
    void aReaderTakesTheLostKeysOfAnUpsertedFileFromIt() throws IOException {
        site.shell.ok("import t " + site.put("more/upsert.parquet", 1, 5) + " --upsert");
        lose(".keys");

        assertThat(site.ids("scan t")).isEqualTo(allBut());
    }

    @Test
    void theKeysOfDeletesAreGivenUpOnlyByName() throws IOException {
        site.write("t", 7);
        site.shell.ok("delete t --key 1");
        String lost = lose(".part");
        site.shell.ok("delete t --key 2");

        site.shell.fails(1, "repair t", lost, "COME BACK");
        assertThat(site.shell.ok("repair t --give-up " + lost).out()).contains("may have come back");

        assertThat(site.ids("scan t")).isEqualTo(allBut(2));
        site.shell.ok("compact t");
        assertThat(site.ids("scan t")).isEqualTo(allBut(2));
    }

    @Test
    void underLatestByARowThatComesBackKeepsAnOlderOneOut() throws IOException {
        site.shell.ok("table create late id:long at:long --key id --latest-by at");
        site.shell.ok(
                "write late - --format csv",
                LongStream.range(0, 40).mapToObj(id -> id + ",12\n").collect(Collectors.joining("", "id,at\n", "")));
        site.shell.ok("delete late --key 1");
        site.shell.ok("compact late");
        // With no restart, the sequencer still remembers that the key has no row.
        Path lost = newest(".vectors");
        deleteWithItsTwin(lost);
        site.shell.ok("repair late --give-up " + folder.resolve("store").relativize(lost));

        site.shell.ok("write late - --format csv", "id,at\n1,9\n");

        assertThat(site.shell.rows("scan late")).hasSize(40).contains("1,12");
    }

    @Test
    void aVectorOfRowsThatWereAllWrittenAgainIsMadeAgain() throws IOException {
        site.write("t", 7);
        site.write("t", 8);
        foldAndClean();
        lose(".vectors");

        site.shell.ok("repair t");

        assertThat(site.ids("scan t")).isEqualTo(allBut());
    }

    @Test
    void aVectorThatWasMadeAgainHoldsForTheOldestInstantToo() throws IOException {
        site.write("t", 7);
        foldAndClean();
        // A restart would be a later event than the folding.
        deleteWithItsTwin(newest(".vectors"));

        long oldest =
                site.shell.ok("repair t --json").json().get("oldest_instant").asLong();

        assertThat(site.ids("scan t --at " + oldest)).isEqualTo(allBut());
    }

    @Test
    void aLostVectorCostsNoFileAndOnlyItsPlainDeletes() throws IOException {
        site.write("t", 7);
        site.shell.ok("delete t --key 1");
        foldAndClean();
        String lost = lose(".vectors");
        site.shell.ok("delete t --key 2");

        site.shell.fails(4, "repair t --give-up " + site.lake.resolve("t/owned.parquet"), "sound", lost);
        site.shell.fails(1, "repair t", lost, "COME BACK");
        site.shell.ok("repair t --give-up " + lost);

        assertThat(site.ids("scan t")).isEqualTo(allBut(2));
    }

    @Test
    void aRowThatComesBackHasItsErasedEntryAgain() throws IOException {
        site.shell.ok("index create t id --name sorted --layout sorted");
        site.shell.ok("delete t --key 1");
        foldAndClean();

        String lost = lose(".vectors");

        site.shell.ok("repair t --give-up " + lost);

        assertThat(site.ids("lookup t sorted 1")).containsExactly(1L);
    }

    @Test
    void manifestsTellOtherDeadRowsFromAsManyThatWereGivenUp() throws IOException {
        site.shell.ok("delete t --key 1");
        foldAndClean();
        site.shell.ok("export t before");
        Path vector = newest(".vectors");
        deleteWithItsTwin(vector);
        site.shell.ok("repair t --give-up " + vector);
        site.shell.ok("delete t --key 2");

        site.shell.ok("export t lake/exported");
        site.shell.ok("import copy "
                + Site.objects(site.lake.resolve("exported"), ".metadata.json").getFirst());

        assertThat(site.ids("scan copy")).isEqualTo(allBut(2));
    }

    @Test
    void aKeyLookupFindsBothVersionsThatAGiveUpHasLeft() throws IOException {
        site.shell.ok("index create t id --name hashed --layout hash");
        write(LongStream.range(2000, 30_000));
        site.write("t", 2001);
        site.write("t", 2002);
        foldAndClean();
        String lost = lose(".vectors");

        site.shell.ok("repair t --give-up " + lost);

        assertThat(site.ids("scan t")).filteredOn(id -> id == 2001).hasSize(2);
        assertThat(site.ids("lookup t hashed 2001")).hasSize(2);
        site.write("t", 2001);
        site.shell.ok("compact t");
        assertThat(site.ids("lookup t hashed 2001")).hasSize(1);
    }

    @Test
    void aRepairWritesADeleteFileOfTheManifestsAgain() throws IOException {
        site.shell.ok("delete t --key 1");
        site.shell.ok("export t before");
        Path deletes = newest(".parquet");
        assertThat(deletes.getFileName().toString()).contains("deletes-");
        byte[] sound = Files.readAllBytes(deletes);
        byte[] rotten = sound.clone();
        rotten[60] ^= 1;

        Files.write(deletes, rotten);
        site.shell.ok("repair t");
        assertThat(deletes).hasBinaryContent(sound);

        Files.delete(deletes);
        site.shell.ok("repair t");
        assertThat(deletes).hasBinaryContent(sound);

        // From here on only an earlier snapshot has it.
        site.shell.ok("delete t --key 2");
        Files.write(deletes, rotten);
        site.shell.ok("repair t");
        assertThat(deletes).hasBinaryContent(sound);
    }

    @Test
    void aLostShardOfTheLogRevivesNoRowThatWasWrittenAgain() throws IOException {
        site.close();
        site = new Site(folder, folder.resolve("store"), "--set=upkeep_millis=3600000", "--set=task_rows=1280");
        String twice = Stream.of(1, 2)
                .flatMap(_ -> LongStream.rangeClosed(1, 50).mapToObj(id -> id + "\n"))
                .collect(Collectors.joining());
        site.shell.ok("write t - --format csv", "id\n" + twice);
        Site.eventually().until(() -> site.info("t").unsettledKeys() == 0);
        String lost = lose(".deaths");

        site.shell.fails(1, "repair t", lost);
        site.shell.ok("repair t --give-up " + lost);

        assertThat(site.ids("scan t")).isEqualTo(allBut());
        site.shell.ok("compact t");
        assertThat(site.ids("scan t")).isEqualTo(allBut());
    }

    @Test
    void noVectorIsMadeAgainBesideALostShardOfTheLog() throws IOException {
        site.shell.ok("delete t --key 1");
        foldAndClean();
        site.close();
        site = new Site(
                folder,
                folder.resolve("store"),
                "--set=upkeep_millis=3600000",
                "--set=file_rows=50",
                "--set=task_rows=1280");
        write(LongStream.concat(LongStream.of(2), LongStream.range(-100, 0)));
        Site.eventually().until(() -> site.info("t").unsettledKeys() == 0);
        Path vector = newest(".vectors");
        Path shard = newest(".deaths");
        site.close();
        Files.move(vector, folder.resolve("vector"));
        Files.move(shard, folder.resolve("shard"));
        deleteWithItsTwin(vector);
        deleteWithItsTwin(shard);
        start();

        site.shell.fails(
                1,
                "repair t",
                vector.getFileName().toString(),
                shard.getFileName().toString());

        Files.move(folder.resolve("vector"), vector);
        Files.move(folder.resolve("shard"), shard);
        site.shell.ok("repair t");
        assertThat(site.ids("scan t")).doesNotContain(1L).containsOnlyOnce(2L);
    }

    @Test
    void aSecondGiveUpKillsNoRowThatTheFirstLeftBesideAnOlderOne() throws IOException {
        for (long first : List.of(2000L, 3000L)) {
            for (long from = first; from < first + 45; from += 5) {
                write(LongStream.range(from, from + 5));
            }
            write(LongStream.concat(LongStream.of(5000), LongStream.range(first + 45, first + 49)));
            foldAndClean();
        }
        site.shell.ok("delete t --key 3001");
        foldAndClean();
        String newer = lose(".vectors");
        String older = lose(".vectors");
        site.shell.ok("repair t --give-up " + older + " --give-up " + newer);
        assertThat(site.ids("scan t")).filteredOn(id -> id == 5000).hasSize(2);
        site.shell.ok("delete t --key 3002");
        foldAndClean();
        String lost = lose(".vectors");

        site.shell.ok("repair t --give-up " + lost);

        assertThat(site.ids("scan t")).filteredOn(id -> id == 5000).hasSize(2);
    }

    @Test
    void theKeysOfRowsAreNotGivenUpWithoutTheirFile() throws IOException {
        Path file = site.put("more/upsert.parquet", 2001, 2005);
        site.shell.ok("import t " + file + " --upsert");
        site.shell.ok("delete t --key 2001");
        String lost = lose(".keys");
        Files.move(file, folder.resolve("away"));

        site.shell.fails(4, "repair t --give-up " + lost, file.toString());

        Files.move(folder.resolve("away"), file);
        site.shell.ok("repair t");
        assertThat(site.ids("scan t")).contains(2002L).doesNotContain(2001L);
    }

    @Test
    void theKeysOfRowsAreGivenUpWithTheirFile() throws IOException {
        Path file = site.put("more/upsert.parquet", 1, 5);
        site.shell.ok("import t " + file + " --upsert");
        site.shell.ok("delete t --key 1");
        String lost = lose(".keys");
        Files.delete(file);

        site.shell.ok("repair t --give-up " + lost + " --give-up " + file);

        assertThat(site.ids("scan t")).isEqualTo(allBut(1));
    }

    @Test
    void aLogThatIsCutBackLeadsToNoStateWhoseVectorCleanupHasDeleted() throws IOException {
        Path store = folder.resolve("store");
        site.close();
        site = new Site(folder, store, "--set=upkeep_millis=3600000", "--set=file_rows=50", "--set=clean_millis=1000");
        site.shell.ok("delete t --key 1");
        site.shell.ok("compact t");
        Path vector = Site.eventually().ignoreExceptions().until(() -> newest(".vectors"), Files::exists);
        Path slots = store.resolve(
                "log/" + site.client.get("/v1/tables/t").path("id").asText() + "/terms");
        List<Path> earlier = entriesOf(slots);
        site.shell.ok("delete t --key 2");
        site.shell.ok("compact t");
        Site.eventually().until(() -> !Files.exists(vector));
        site.close();
        assertThat(earlier).isNotEmpty();
        for (Path object : entriesOf(slots)) {
            if (!earlier.contains(object)) {
                Files.delete(object);
            }
        }
        Site.setWitnessesBack(store);
        start();

        assertThat(site.ids("scan t")).isEqualTo(allBut(1, 2));
    }

    @Test
    void aSoundVectorCannotBeGivenUp() throws IOException {
        site.shell.ok("delete t --key 1");
        foldAndClean();

        site.shell.fails(4, "repair t --give-up " + newest(".vectors"), "it can be read");
    }

    @Test
    void noRepairExpiresTheOnlySoundCopyOfCompactedRows() throws IOException {
        site.write("t", -1);
        site.write("t", -2);
        site.shell.ok("compact t");
        Path output = newest(".parquet");
        byte[] bytes = Files.readAllBytes(output);
        bytes[10] ^= 1;
        Files.write(output, bytes);
        Path imported = site.lake.resolve("t/owned.parquet");
        Files.delete(imported);
        long oldest = site.info("t").oldestInstant();

        site.shell.fails(
                1, "repair t --give-up " + imported, output.getFileName().toString());

        assertThat(site.info("t").oldestInstant()).isEqualTo(oldest);
        site.shell.ok("repair t --give-up " + imported + " --give-up " + output);
    }

    private void start() throws IOException {
        site = new Site(folder, folder.resolve("store"), "--set=upkeep_millis=3600000", "--set=file_rows=50");
    }

    private void write(LongStream ids) {
        site.shell.ok(
                "write t - --format csv", ids.mapToObj(id -> id + "\n").collect(Collectors.joining("", "id\n", "")));
    }

    private void foldAndClean() {
        site.shell.ok("compact t");
        site.shell.ok("clean t --retain 0s");
    }

    /** Returns the name that errors give it. */
    private String lose(String ending) throws IOException {
        site.close();
        Path object = newest(ending);
        deleteWithItsTwin(object);
        start();
        return folder.resolve("store").relativize(object).toString();
    }

    private static void deleteWithItsTwin(Path object) throws IOException {
        Files.deleteIfExists(object);
        Files.deleteIfExists(Path.of(Twins.of(object.toString())));
        Files.deleteIfExists(Path.of(object.toString().replaceFirst("\\w+$", "spare")));
    }

    private Path newest(String ending) {
        return Site.objects(folder.resolve("store"), ending).stream()
                .max(Comparator.comparing(path -> path.toFile().lastModified()))
                .orElseThrow();
    }

    private static List<Path> entriesOf(Path... folders) {
        return Stream.of(folders)
                .flatMap(
                        folder -> Stream.ofNullable(folder.toFile().listFiles()).flatMap(Stream::of))
                .flatMap(entry -> entry.isDirectory() ? entriesOf(entry.toPath()).stream() : Stream.of(entry.toPath()))
                .toList();
    }

    private static List<Long> allBut(long... dead) {
        return LongStream.rangeClosed(1, ROWS)
                .filter(id -> LongStream.of(dead).noneMatch(other -> other == id))
                .boxed()
                .toList();
    }
}
