package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.SystemScheduler;
import io.tidemark.node.Node;
import io.tidemark.node.NodeOptions;
import io.tidemark.store.FolderStore;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A store goes back to a state that it had before, by a restore or by a loss. */
@Tag("slow")
class SetbackTest {
    @TempDir
    Path folder;

    private Path store;
    private long kept;
    private long lost;

    @BeforeEach
    void commitOnBothSidesOfABackup() throws IOException {
        store = folder.resolve("store");
        try (Site site = start()) {
            site.shell.ok("table create t id:long --key id");
            site.write("t", 1);
            kept = latest(site);
        }
        sync(store, folder.resolve("backup"), "");
        try (Site site = start()) {
            site.write("t", 2);
            lost = latest(site);
        }
    }

    @Test
    void aRestartLosesNoInstantAndNoTimeButThatOfTheOutage() throws IOException {
        String idle;
        try (Site site = start()) {
            idle = "scan t --at " + Instant.now();
            site.shell.ok("table list");
        }
        String stopped = "scan t --at " + Instant.now().plusMillis(1);
        try (Site site = start()) {
            site.write("t", 3);

            assertThat(site.ids("scan t --at " + kept)).containsExactly(1L);
            assertThat(site.ids("scan t --at " + lost)).containsExactlyInAnyOrder(1L, 2L);
            assertThat(site.ids(idle)).containsExactlyInAnyOrder(1L, 2L);
            site.shell.fails(5, stopped, "had stopped");
            assertThat(site.shell.ok("timeline t").out()).doesNotContain("restore");
            assertThat(site.client.get("/v1/tables/t").has("restored_instant")).isFalse();
        }
    }

    @Test
    void afterARestoreNoInstantNamesAnotherState() throws IOException {
        sync(folder.resolve("backup"), store, "");
        long second;
        try (Site site = start()) {
            site.write("t", 3);
            site.shell.ok("index create t id");
            site.shell.ok("delete t --key 1");
            site.shell.ok("compact t");
            second = latest(site);

            site.shell.fails(5, "scan t --at " + lost, "was restored");
            assertThat(site.ids("scan t --at " + kept)).containsExactly(1L);
            assertThat(site.ids("lookup t id 1 --at " + kept)).containsExactly(1L);
            assertThat(site.shell.ok("timeline t").out()).contains("restore");
        }
        try (Site site = start()) {
            site.write("t", 4);

            assertThat(site.ids("scan t --at " + second)).containsExactly(3L);
            site.shell.fails(5, "scan t --at " + lost, "was restored");
            site.shell.ok("clean t --retain 0s");
            assertThat(site.ids("scan t")).containsExactlyInAnyOrder(3L, 4L);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoredBackupOfTheLastReleaseSkipsAtOnce(boolean diskIsLost) throws IOException {
        long held = upgradeAndGoBack();
        if (diskIsLost) {
            deleteObjects(folder.resolve("node"));
        }
        try (Site site = start()) {
            site.write("t", 3);

            site.shell.fails(5, "scan t --at " + held, "was restored from a backup to instant " + kept + ",");
            site.shell.fails(5, "scan t --at " + (kept + 1), "was restored");
            assertThat(site.ids("scan t")).containsExactlyInAnyOrder(1L, 3L);
        }
    }

    @Test
    void aTimeThatWasLostExpires() throws IOException {
        String passed;
        try (Site site = start()) {
            passed = "scan t --at " + Instant.now();
            site.shell.ok(passed);
        }
        sync(store, folder.resolve("later-backup"), "");
        String gone;
        try (Site site = start()) {
            site.write("t", 3);
            gone = "scan t --at " + Instant.now();
            site.shell.ok(gone);
        }
        sync(folder.resolve("later-backup"), store, "");

        try (Site site = start()) {
            site.shell.fails(5, gone, "was restored");
            site.shell.fails(5, gone, "was restored");
            assertThat(site.ids(passed)).containsExactlyInAnyOrder(1L, 2L);
            assertThat(site.ids("scan t --at " + Instant.now())).containsExactlyInAnyOrder(1L, 2L);
            assertIcebergHasAGapInTime(site);
            site.shell.ok("clean t --retain 0s");
            assertIcebergHasAGapInTime(site);
            site.shell.ok("index create t id");
            site.shell.ok("clean t --retain 0s");
            assertIcebergHasAGapInTime(site);
        }
    }

    private static void assertIcebergHasAGapInTime(Site site) {
        JsonNode metadata =
                site.client.get("/iceberg/v1/namespaces/default/tables/t").get("metadata");
        List<JsonNode> log = metadata.get("snapshot-log").findValues("snapshot-id");
        assertThat(log).hasSizeGreaterThan(2).endsWith(metadata.get("current-snapshot-id"));
        assertThat(metadata.get("snapshots").findValues("snapshot-id")).doesNotContain(log.get(log.size() - 2));
        List<JsonNode> times = metadata.get("snapshot-log").findValues("timestamp-ms");
        long restored = times.getLast().asLong();
        long firstLost = times.get(times.size() - 2).asLong();
        assertThat(listBySnapshotTimes(metadata, restored - 1)).contains("restored-from-a-backup");
        assertThat(listBySnapshotTimes(metadata, restored)).isEqualTo(listBySnapshotTimes(metadata, firstLost - 1));
    }

    private static String listBySnapshotTimes(JsonNode metadata, long millis) {
        return metadata.get("snapshots")
                .valueStream()
                .filter(snapshot -> snapshot.get("timestamp-ms").asLong() <= millis)
                .max(Comparator.comparingLong(
                        snapshot -> snapshot.get("timestamp-ms").asLong()))
                .orElseThrow()
                .get("manifest-list")
                .asText();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, true", "true, false"})
    void aSnapshotOfTheDiskUsesNoInstantAgain(boolean forgotten, boolean elsewhere) throws IOException {
        Path snapshot = snapshot();
        try (Site site = start()) {
            site.write("t", 3);
            lost = latest(site);
        }
        if (forgotten) {
            deleteObjects(folder.resolve("node"));
        }
        if (elsewhere) {
            store = snapshot;
        } else {
            Files.move(store, folder.resolve("discarded"));
            Files.move(snapshot, store);
        }

        try (Site site = start()) {
            site.write("t", 4);
            site.shell.fails(5, "scan t --at " + lost, "was restored");
        }
    }

    @Test
    void soIsOneThatWasTakenWhileTheServerRan() throws IOException {
        Path snapshot;
        try (Site site = start()) {
            snapshot = snapshot();
            site.write("t", 3);
            lost = latest(site);
        }
        Files.move(store, folder.resolve("discarded"));
        Files.move(snapshot, store);

        try (Site site = start()) {
            site.write("t", 4);
            site.shell.fails(5, "scan t --at " + lost, "was restored");
        }
    }

    /** Hard links stand for it, since both keep each file's inode and birth. */
    private Path snapshot() throws IOException {
        while (true) {
            Path snapshot = Files.createTempDirectory(folder, "snapshot");
            try {
                List<Path> objects = Site.objects(store, "");
                for (Path object : objects) {
                    Path link = snapshot.resolve(store.relativize(object));
                    Files.createDirectories(link.getParent());
                    Files.createLink(link, object);
                }
                if (objects.equals(Site.objects(store, ""))) {
                    return snapshot;
                }
            } catch (NoSuchFileException changed) {
                // A snapshot is of one moment.
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEarlierRestoreExcusesNoLostWitness(boolean declared) throws IOException {
        sync(folder.resolve("backup"), store, "");
        if (declared) {
            new Shell(folder, Map.of()).ok("restored " + store);
        }
        try (Site site = start()) {
            site.write("t", 3);
            lost = latest(site);
        }
        sync(folder.resolve("backup"), store, "log");
        deleteObjects(store.resolve("witness"));
        deleteObjects(folder.resolve("node"));

        try (Site site = start()) {
            site.shell.fails(1, "scan t", "tidemark restored");
        }
        new Shell(folder, Map.of()).ok("restored " + store);
        try (Site site = start()) {
            site.write("t", 4);
            assertThat(site.ids("scan t")).containsExactlyInAnyOrder(1L, 4L);
            site.shell.fails(5, "scan t --at " + lost, "was restored");
        }
    }

    /** Moves to a new store, with the old one's notes still on the server's disk. Returns an instant that is lost. */
    private long upgradeAndGoBack() throws IOException {
        store = folder.resolve("older");
        String id;
        try (Site site = new Site(folder, store, "--feature-level=5")) {
            site.shell.ok("table create t id:long --key id");
            site.write("t", 1);
            id = site.client.table("t").info().id();
        }
        try (FolderStore objects = new FolderStore(store);
                SystemScheduler scheduler = new SystemScheduler()) {

            kept = new Timeline(new TableLog(objects, id), scheduler)
                    .fresh()
                    .state()
                    .instant();
        }
        deleteObjects(store.resolve("layout/eras"));
        deleteObjects(store.resolve("layout/canaries"));
        sync(store, folder.resolve("older-backup"), "");
        long held;
        try (Site site = start()) {
            site.write("t", 2);
            held = latest(site);
        }
        sync(folder.resolve("older-backup"), store, "");
        return held;
    }

    private static void deleteObjects(Path place) throws IOException {
        for (Path object : Site.objects(place, "")) {
            Files.delete(object);
        }
    }

    @Test
    void aServerRemembersSlotsThatWereLostWithTheirWitnesses() throws IOException {
        cutBackLog();
        try (Site site = start()) {
            site.shell.fails(1, "scan t", "tidemark restored");
        }

        new Shell(folder, Map.of()).ok("restored " + store);
        try (Site site = start()) {
            site.write("t", 3);

            assertThat(site.ids("scan t")).containsExactlyInAnyOrder(1L, 3L);
            site.shell.fails(5, "scan t --at " + lost, "was restored");
        }
    }

    @Test
    void aClientRemembersWhatEveryServerHasForgotten() throws IOException {
        Node first = bareNode("127.0.0.1:0");
        URI url = URI.create(first.url());
        try (TidemarkClient client = TidemarkClient.builder(List.of(url)).build()) {
            Table table = client.table("t");
            try (first) {
                table.info();
                table.scan().close();
            }
            cutBackLog();
            try (Node _ = bareNode(url.getAuthority())) {
                try (TidemarkClient other = TidemarkClient.builder(List.of(url)).build()) {
                    // It wakes the table, which skips past the instant that the first client holds.
                    other.get("/v1/tables/t/rows?at_time=" + Instant.now());
                }
                assertThatThrownBy(table::scan).hasMessageContaining("lost commits");
                assertThatThrownBy(() -> client.table("t").commit("next", List.of()))
                        .hasMessageContaining("lost commits");
            }

            new Shell(folder, Map.of()).ok("restored " + store);
            try (Node _ = bareNode(url.getAuthority())) {
                table.scan().close();
            }
        }
    }

    private Node bareNode(String address) {
        return Node.start(NodeOptions.parse(List.of("--store=" + store, "--role=server", "--listen=" + address))
                .withEnvironment(Map.of()));
    }

    private Site start() throws IOException {
        return new Site(folder, store, "--dir=" + folder.resolve("node"), "--set=upkeep_millis=3600000");
    }

    private static long latest(Site site) {
        return site.client.table("t").info().instant();
    }

    private void cutBackLog() throws IOException {
        sync(folder.resolve("backup"), store, "log");
        sync(folder.resolve("backup"), store, "witness");
    }

    /** Copies only what differs, and keeps the times. */
    private static void sync(Path from, Path to, String part) throws IOException {
        Path source = from.resolve(part);
        Path target = to.resolve(part);
        for (Path object : Site.objects(target, "")) {
            if (!Files.exists(source.resolve(target.relativize(object)))) {
                Files.delete(object);
            }
        }
        for (Path object : Site.objects(source, "")) {
            Path copy = target.resolve(source.relativize(object));
            if (!Files.exists(copy)) {
                Files.createDirectories(copy.getParent());
                Files.copy(object, copy, StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
    }
}
