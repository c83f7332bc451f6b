package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imported files that their owner touches, rewrites or loses. */
@Tag("slow")
class RepairTest {
    /** Too large for an import to read whole, so it has no digest at first. */
    private static final long LARGE = 530_000;

    /** Its commit takes its digest, which release 0.3.0 did not. */
    private static final long MEDIUM = 40_000;

    @TempDir
    Path folder;

    private Site site;

    @AfterEach
    void stop() {
        site.close();
    }

    /** Imports the ids from 1 on, with both kinds of index. */
    private Path imported(long rows) throws IOException {
        Path file = site.put("t/owned.parquet", 1, rows);
        site.shell.ok("import t lake/t --key id");
        site.shell.ok("index create t id --name hashed --layout hash");
        site.shell.ok("index create t id --name sorted --layout sorted");
        return file;
    }

    private void deleteFirstRow() {
        site.shell.ok("delete t --key 1");
        site.shell.ok("compact t");
    }

    private static void touch(Path file) throws IOException {
        Files.setLastModifiedTime(
                file, FileTime.fromMillis(Files.getLastModifiedTime(file).toMillis() - 5000));
    }

    private void reverse(long rows) throws IOException {
        touch(site.put("t/owned.parquet", rows, 1));
    }

    private HttpResponse<String> plan() throws IOException, InterruptedException {
        try (HttpClient http = HttpClient.newHttpClient()) {
            URI uri = URI.create(site.url() + "/iceberg/v1/namespaces/default/tables/t/plan");
            return http.send(
                    HttpRequest.newBuilder(uri)
                            .header("X-Client-Version", "Apache Iceberg 1.12.0")
                            .POST(HttpRequest.BodyPublishers.ofString("{}"))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }

    private String manifestList() {
        JsonNode snapshots =
                site.client.get("/iceberg/v1/namespaces/default/tables/t").at("/metadata/snapshots");
        return snapshots.get(snapshots.size() - 1).get("manifest-list").asText();
    }

    private void startWithLargeFilesKept() throws IOException {
        site = new Site(folder, folder.resolve("store"), "--set", "upkeep_millis=3600000", "--set", "file_rows=100");
    }

    @Test
    void reorderedRowsAreAnErrorOnEveryPathAndNoRepairAcceptsThem() throws Exception {
        startWithLargeFilesKept();
        imported(100);
        deleteFirstRow();
        assertThat(plan().statusCode()).isEqualTo(200);
        assertThat(manifestList()).doesNotContain("unsound");

        reverse(100);

        site.shell.fails(1, "scan t", "owned.parquet", "tidemark repair");
        site.shell.fails(1, "export t copy", "owned.parquet");
        site.shell.fails(1, "export t same --in-place", "owned.parquet");
        assertThat(plan().body()).contains("error", "owned.parquet");
        assertThat(manifestList()).contains("unsound");
        site.shell.fails(1, "repair t --trust", "owned.parquet", "not those that were committed");

        site.put("t/owned.parquet", 1, 100);
        site.shell.ok("repair t");
        assertThat(site.ids("scan t")).hasSize(99).doesNotContain(1L);
        assertThat(manifestList()).doesNotContain("unsound");
    }

    @Test
    void aTouchedFileIsAcceptedWithItsHistory() throws IOException {
        startWithLargeFilesKept();
        Path file = imported(100);
        long before = site.info("t").instant();
        deleteFirstRow();
        touch(file);

        assertThat(site.shell.ok("repair t").out()).contains("accepted 1 file");

        assertThat(site.ids("scan t")).hasSize(99).doesNotContain(1L);
        assertThat(site.ids("lookup t sorted 1 2 --at " + before)).containsExactly(1L, 2L);
        site.shell.ok("export t copy");
    }

    @Test
    void withNoProofAndNoDeadRowsAFileIsIndexedAfresh() throws IOException {
        startWithLargeFilesKept();
        imported(LARGE);
        assertThat(site.ids("lookup t sorted 1 7")).containsExactly(1L, 7L);
        long before = site.info("t").instant();
        site.shell.ok("delete t --key 7");
        reverse(LARGE);

        assertThat(site.client.table("t").upkeep().repair().reindexed()).isOne();

        assertThat(site.ids("lookup t sorted 1 7")).containsExactly(1L);
        site.shell.fails(5, "scan t --at " + before, "expired");
        site.shell.ok("compact t");
        assertThat(site.ids("lookup t hashed 1 7")).containsExactly(1L);
        assertThat(site.ids("scan t")).hasSize((int) LARGE - 1).doesNotContain(7L);
        site.shell.ok("index verify t sorted");
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 3})
    void aFileThatSettlingHasLeftBehindIsIndexedAfreshUnlessItHadLostARow(long writtenBefore) throws IOException {
        startWithLargeFilesKept();
        site.put("t/owned.parquet", 1, LARGE);
        site.shell.ok("import t lake/t --key id");
        site.write("t", writtenBefore);
        site.shell.ok("compact t");
        reverse(LARGE);
        site.shell.ok("delete t --key 7");
        site.shell.fails(1, "compact t", "owned.parquet");

        if (writtenBefore > 0) {
            site.shell.fails(1, "repair t", "only by position");
            return;
        }
        site.shell.ok("repair t");

        assertThat(site.ids("scan t")).hasSize((int) LARGE).doesNotContain(7L);
        site.shell.ok("compact t");
        assertThat(site.ids("scan t")).hasSize((int) LARGE).doesNotContain(7L);
    }

    @Test
    void aPurgeSaysThatAListOfReplacedFilesIsDamagedOrLost() throws IOException {
        startWithLargeFilesKept();
        imported(100);
        site.shell.ok("delete t --key 1");
        site.shell.ok("compact t --purge");
        String purge = "clean t --purge --retain 0s";
        assertThat(site.shell.ok(purge).out()).contains("owned.parquet").doesNotContain("lost or damaged");
        List<Path> lists = Site.objects(folder.resolve("store"), "").stream()
                .filter(object -> object.getParent().endsWith("released"))
                .toList();

        for (Path list : lists) {
            Files.write(list, new byte[50]);
        }
        assertThat(site.shell.ok(purge).out()).contains("lost or damaged");

        for (Path list : lists) {
            Files.delete(list);
        }
        assertThat(site.shell.ok(purge).out()).contains("lost or damaged");

        List<Path> witnesses = Site.objects(folder.resolve("store/witness/@released"), "");
        for (Path witness : witnesses) {
            Files.delete(witness);
        }
        assertThat(site.shell.ok(purge).out()).contains("is lost", "waived-1");

        Files.createFile(witnesses.getFirst().resolveSibling("waived-1"));
        assertThat(site.shell.ok(purge).out()).doesNotContain("lost");
    }

    @Test
    void withNoProofDeadRowsNeedTheOwnersWord() throws IOException {
        startWithLargeFilesKept();
        Path file = imported(LARGE);
        deleteFirstRow();
        touch(file);

        site.shell.fails(1, "repair t", "owned.parquet", "--trust");
        site.shell.fails(1, "scan t", "owned.parquet");

        site.shell.ok("repair t --trust");
        assertThat(site.ids("scan t")).hasSize((int) LARGE - 1).doesNotContain(1L);
    }

    @Test
    void aDigestTakenOnRequestTellsATouchFromAReordering() throws IOException {
        startWithLargeFilesKept();
        imported(LARGE);
        deleteFirstRow();
        site.shell.ok("repair t --digest");

        reverse(LARGE);
        site.shell.fails(1, "repair t --trust", "not those that were committed");

        site.put("t/owned.parquet", 1, LARGE);
        assertThat(site.client.table("t").upkeep().repair().accepted()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noDigestIsTakenOfAFileThatFailsItsOwnChecksums(boolean copied) throws IOException {
        startWithLargeFilesKept();
        byte[] sound = PlainFile.of(1, LARGE, true);
        Path file = Files.write(site.put("t/owned.parquet", 1, 1), sound);
        site.shell.ok("import t lake/t");
        flipABit(file);
        if (copied) {
            touch(file);
        }

        site.shell.fails(1, "repair t --digest", "owned.parquet", "checksum");
        site.shell.fails(1, "repair t --trust", "owned.parquet", "checksum");

        Files.write(file, sound);
        site.shell.ok("repair t");
        assertThat(site.ids("scan t")).hasSize((int) LARGE);
    }

    @Test
    void aRottenCopyIsNotIndexedAfreshThoughItHasANewEtagAndNoDeadRows() throws IOException {
        startWithLargeFilesKept();
        Path file = imported(MEDIUM);
        flipABit(file);
        touch(file);

        site.shell.fails(1, "repair t", "owned.parquet", "not those that were committed");
        site.shell.fails(1, "scan t", "owned.parquet");

        site.put("t/owned.parquet", 1, MEDIUM);
        assertThat(site.client.table("t").upkeep().repair().accepted()).isOne();
    }

    private void startWithAQuickLevel() throws IOException {
        site = new Site(
                folder,
                folder.resolve("store"),
                "--set=upkeep_millis=3600000",
                "--set=file_rows=100",
                "--level-delay-seconds=1");
    }

    private void awaitLevelOfRewrittenFiles() {
        Site.eventually()
                .until(() ->
                        site.client.get("/v1/tables/t").path("feature_level").asInt() >= 3);
    }

    @Test
    void aReorderedFileThatItsOwnerNamesIsIndexedAfreshAndKeepsLaterChanges() throws IOException {
        startWithAQuickLevel();
        Path other = site.put("t/other.parquet", -1, -MEDIUM);
        Path file = imported(MEDIUM);
        awaitLevelOfRewrittenFiles();
        reverse(MEDIUM);
        site.shell.ok("delete t --key 10");
        site.write("t", 11);
        flipABit(other);
        touch(other);
        site.shell.fails(1, "repair t --trust", "owned.parquet", "--rewritten");
        site.shell.fails(3, "repair t --rewritten /no/such.parquet", "has no file");

        site.shell.fails(1, "repair t --rewritten " + file, "other.parquet", "not those that were committed");

        site.put("t/other.parquet", -1, -MEDIUM);
        site.shell.ok("repair t");
        site.shell.ok("compact t");
        assertThat(site.ids("scan t")).hasSize((int) (2 * MEDIUM - 1)).doesNotContain(10L);
        assertThat(site.ids("lookup t hashed 9 10 11")).containsExactlyInAnyOrder(9L, 11L);
        assertThat(site.ids("lookup t sorted 9 10 11")).containsExactlyInAnyOrder(9L, 11L);
    }

    @Test
    void namingAFileTakesNeitherRotInPlaceNorMovedDeadRows() throws IOException {
        startWithAQuickLevel();
        Path file = imported(MEDIUM);
        awaitLevelOfRewrittenFiles();
        flipABit(file);
        site.shell.fails(1, "repair t --rewritten " + file, "owned.parquet");
        flipABit(file);
        deleteFirstRow();
        reverse(MEDIUM);

        site.shell.fails(1, "repair t --trust --rewritten " + file, "known only by position");

        site.put("t/owned.parquet", 1, MEDIUM);
        site.shell.ok("repair t");
        assertThat(site.ids("scan t")).hasSize((int) MEDIUM - 1).doesNotContain(1L);
    }

    @Test
    void aPlanDeletesTheNewPositionsOfAFileThatWasIndexedAfresh() throws Exception {
        startWithLargeFilesKept();
        site.put("t/other.parquet", -1, -2);
        site.put("t/owned.parquet", 1, LARGE);
        site.shell.ok("import t lake/t --key id");
        site.shell.ok("delete t --key 10");
        site.shell.ok("delete t --key=-1");
        assertThat(plannedDeletes("before")).containsExactly(0L, 9L);
        reverse(LARGE);

        assertThat(site.client.table("t").upkeep().repair().reindexed()).isOne();

        assertThat(site.ids("scan t")).hasSize((int) LARGE).doesNotContain(10L, -1L);
        assertThat(plannedDeletes("after")).containsExactly(0L, LARGE - 10);
    }

    /** The positions in the one delete file of a plan, which is read as a table of this name. */
    private List<Long> plannedDeletes(String name) throws Exception {
        // A plan also lists an empty one, which stops an older handle.
        List<JsonNode> deletes = new ObjectMapper()
                .readTree(plan().body())
                .path("delete-files")
                .valueStream()
                .filter(file -> file.path("record-count").asLong() > 0)
                .toList();
        assertThat(deletes).hasSize(1);
        Path planned =
                Path.of(URI.create(deletes.get(0).path("file-path").asText()).getPath());
        Files.write(site.put(name + "/deletes.parquet", 1, 1), Files.readAllBytes(planned));
        site.shell.ok("import " + name + " lake/" + name);
        return site.ids("scan " + name + " --columns pos");
    }

    /** Its size and time stay. */
    private static void flipABit(Path file) throws IOException {
        FileTime time = Files.getLastModifiedTime(file);
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.setLastModifiedTime(Files.write(file, bytes), time);
    }

    @Test
    void upkeepTakesDigestsByItself() throws IOException {
        site = Site.busy(folder);
        Path file = imported(LARGE);
        for (long id = 1; id <= 2; id++) {
            site.shell.ok("delete t --key " + id);
            Site.eventually().until(() -> site.info("t").unsettledKeys() == 0);
        }
        touch(file);

        assertThat(site.client.table("t").upkeep().repair().accepted()).isOne();
    }

    @Test
    void upkeepGoesOnPastALostFileThatTheKeyIndexVouchesFor() throws IOException {
        site = Site.busy(folder);
        Files.delete(imported(1));
        for (int i = 0; i < 6; i++) {
            site.write("t", 2 + i % 2);
        }

        Site.eventually()
                .until(() ->
                        site.info("t").unsettledKeys() == 0 && site.info("t").files() == 2);

        assertThat(site.ids("lookup t hashed 2 3")).containsExactly(2L, 3L);
        site.shell.fails(1, "scan t", "owned.parquet");
    }

    @Test
    void aFileThatComesBackIsSettledLateAndLosesNoDelete() throws IOException {
        startWithLargeFilesKept();
        Path file = imported(100);
        Path away = Files.move(file, folder.resolve("away"));
        site.shell.ok("delete t --key 1");
        site.write("t", 200);
        site.write("t", 200);

        site.shell.fails(1, "compact t --purge", "owned.parquet", "--give-up");
        assertThat(site.info("t").storedRows()).as("the rest was purged").isEqualTo(101);

        Files.move(away, file);
        assertThat(site.ids("scan t")).hasSize(100).doesNotContain(1L);
        site.shell.ok("compact t");
        assertThat(site.info("t").unsettledKeys()).isZero();
        assertThat(site.ids("scan t")).hasSize(100).doesNotContain(1L);
    }

    @Test
    void onlyAnUnreadableFileCanBeGivenUp() throws IOException {
        startWithLargeFilesKept();
        Path file = imported(100);
        site.write("t", 1);
        site.shell.fails(4, "repair t --give-up " + file, "it can be read");
        site.shell.fails(3, "repair t --give-up /no/such.parquet", "has no file");
        Files.delete(file);
        site.shell.fails(1, "repair t", "owned.parquet", "missing");

        site.shell.ok("repair t --give-up " + file);

        assertThat(site.ids("scan t")).containsExactly(1L);
        site.shell.ok("index create t id --name later --layout sorted");
        site.shell.ok("compact t");
        assertThat(site.ids("lookup t later 1 2")).containsExactly(1L);
        assertThat(site.info("t").unsettledKeys()).isZero();
    }

    @Test
    void aCorruptFileOfOurOwnCanBeGivenUp() throws IOException {
        site = Site.idle(folder);
        site.shell.ok("table create t id:long");
        site.write("t", 1);
        Path file = Site.objects(folder.resolve("store"), ".parquet").getFirst();
        byte[] bytes = Files.readAllBytes(file);
        bytes[10] ^= 1;
        Files.write(file, bytes);
        site.write("t", 2);
        site.write("t", 3);

        site.shell.fails(1, "compact t", file.getFileName().toString());
        assertThat(site.info("t").files()).isEqualTo(2);
        site.shell.ok("repair t --give-up " + folder.resolve("store").relativize(file));

        assertThat(site.ids("scan t")).containsExactly(2L, 3L);
    }
}
