package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The loss of what commits are judged by: the markers of deletes, and the ids of requests. */
@Tag("slow")
class LostMarkersTest {
    /** More than ride in a record. */
    private static final int DELETED = 20;

    @TempDir
    Path folder;

    private Site site;

    @AfterEach
    void stop() {
        site.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {".markers", ".markers.twin", ".requests", ".requests.twin"})
    void aRepairWritesALostCopyAgain(String ending) throws IOException {
        start();
        storeRequests();
        Path lost = Site.objects(store(), ending).getFirst();
        byte[] bytes = Files.readAllBytes(lost);
        Files.delete(lost);

        site.shell.ok("repair t");

        assertThat(lost).hasBinaryContent(bytes);
    }

    @Test
    void givingUpRequestsKeepsTheMarkers() throws IOException {
        start();
        storeRequests();
        String lost = loseBoth(".requests");

        site.shell.fails(1, "repair t", lost);
        site.shell.ok("repair t --give-up " + lost);
        site.shell.ok("clean t");

        write(1, 15);
        assertThat(site.ids("scan t --columns id")).doesNotContain(1L);
    }

    @Test
    void lostMarkersAreNamedAndCanBeGivenUp() throws IOException {
        start();
        site.shell.ok("delete t - --format csv", "id,at\n50,20\n");
        String lost = loseBoth(".markers");

        site.shell.fails(1, "repair t", lost, "COME BACK");
        site.shell.ok("repair t --give-up " + lost);

        write(1, 15);
        write(50, 15);
        assertThat(site.ids("scan t --columns id")).containsExactly(1L);
    }

    @Test
    void markersLeaveAnUploadStore() throws IOException {
        Path uploads = folder.resolve("uploads");
        start("--upload-store=" + uploads);

        Site.eventually().until(() -> !Site.objects(store(), ".markers.twin").isEmpty());
        Site.eventually().until(() -> {
            site.shell.ok("clean t");
            return Site.objects(uploads, ".markers").isEmpty();
        });

        write(1, 15);
        assertThat(site.ids("scan t --columns id")).isEmpty();
    }

    @Test
    void copiesThatShareAStoreAreMovedApart() throws IOException {
        Path data = folder.resolve("data");
        site = new Site(folder, store(), "--set=receipts_per_run=64", "--data-store=" + data);
        site.shell.ok("table create t id:long at:long --key id --latest-by at");
        Path away = Files.move(data, folder.resolve("away"));
        IntStream.range(0, 3).forEach(id -> site.shell.ok("delete t - --format csv", "id,at\n" + id + ",20\n"));
        Site.eventually()
                .until(() -> Site.objects(store(), ".markers.twin").stream()
                        .anyMatch(twin -> Files.exists(Path.of(twin.toString().replace(".twin", "")))));

        Files.move(away, data);

        Site.eventually().until(() -> {
            write(1, 15);
            return !Site.objects(data, ".markers").isEmpty()
                    || !Site.objects(data, ".markers.twin").isEmpty();
        });
        assertThat(site.ids("scan t --columns id")).isEmpty();
    }

    private void start(String... options) throws IOException {
        site = new Site(
                folder,
                store(),
                Stream.concat(Stream.of("--set=receipts_per_run=64"), Stream.of(options))
                        .toArray(String[]::new));
        site.shell.ok("table create t id:long at:long --key id --latest-by at");
        site.shell.ok(
                "delete t - --format csv",
                IntStream.range(0, DELETED)
                        .mapToObj(id -> id + ",20\n")
                        .collect(Collectors.joining("", "id,at\n", "")));
    }

    private void storeRequests() {
        IntStream.range(100, 150).forEach(id -> write(id, 30));
        site.shell.ok("clean t");
    }

    private void write(long id, long at) {
        site.shell.ok("write t - --format csv", "id,at\n" + id + "," + at + "\n");
    }

    private String loseBoth(String ending) throws IOException {
        Path first = Site.objects(store(), ending).getFirst();
        for (Path copy : List.of(first, Path.of(first + ".twin"))) {
            Files.delete(copy);
        }
        return store().relativize(first).toString();
    }

    private Path store() {
        return folder.resolve("store");
    }
}
