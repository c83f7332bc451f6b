package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.store.FolderStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Backups of clusters that have restarted or gone back. */
@Tag("slow")
class BackupHistoryTest {
    @TempDir
    Path folder;

    /** Release 0.6.0 left no trail. */
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aClusterThatHasGoneBackIsRefusedBeforeAnyChange(boolean withTrail, boolean eventsExpire) throws IOException {
        Path store = folder.resolve("store");
        try (Site site = Site.idle(folder)) {
            List.of("a", "t").forEach(name -> site.shell.ok("table create " + name + " id:long"));
        }
        link(store, folder.resolve("snapshot"));
        try (Site site = Site.idle(folder)) {
            site.write("t", 1);
            site.shell.ok("backup lake/backup");
        }
        ObjectStore place = new FolderStore(folder.resolve("lake/backup"));
        if (!withTrail) {
            place.delete(locations(place.list("witness/@backups/", Integer.MAX_VALUE)));
        }
        List<ObjectInfo> before = place.list("", Integer.MAX_VALUE);
        new FolderStore(store).delete(locations(new FolderStore(store).list("", Integer.MAX_VALUE)));
        link(folder.resolve("snapshot"), store);

        try (Site site = Site.idle(folder)) {
            for (String name : List.of("a", "t")) {
                LongStream.range(100, 110).forEach(id -> site.write(name, id));
                site.shell.ok("clean " + name + (eventsExpire ? " --retain 0s" : ""));
            }
            site.shell.fails(2, "backup lake/backup", "has gone back", "Give an empty place");
        }

        assertThat(place.list("", Integer.MAX_VALUE)).isEqualTo(before);
    }

    @Test
    void restartsAreNoLossAndTheirTimesOutlastTwoRestores() throws IOException {
        Instant beforeTheRestart;
        try (Site site = Site.idle(folder)) {
            site.shell.ok("table create t id:long");
            site.write("t", 1);
            site.shell.ok("backup lake/backup");
            beforeTheRestart = Instant.now();
        }
        try (Site site = Site.idle(folder)) {
            site.write("t", 2);
            site.shell.ok("backup lake/backup");
        }
        Instant afterTheBackup = Instant.now();

        for (String name : List.of("backup", "second")) {
            try (Site restored = new Site(folder, restore(name))) {
                restored.write("t", 3);
                assertThat(restored.ids("scan t --at " + beforeTheRestart)).containsExactly(1L);
                restored.shell.fails(5, "scan t --at " + afterTheBackup, "was restored");
                restored.shell.ok("backup lake/" + (name.equals("backup") ? "second" : "third"));
            }
        }
    }

    private Path restore(String backup) throws IOException {
        Path store = Files.createDirectory(folder.resolve("restored-" + backup));
        StoppedCluster.copyOf(new FolderStore(folder.resolve("lake").resolve(backup)), new FolderStore(store));
        return store;
    }

    private static List<String> locations(List<ObjectInfo> objects) {
        return objects.stream().map(ObjectInfo::location).toList();
    }

    /** As a snapshot does, this keeps each file's inode and birth time. */
    private static void link(Path from, Path to) throws IOException {
        for (Path object : Site.objects(from, "")) {
            Path link = to.resolve(from.relativize(object));
            Files.createDirectories(link.getParent());
            Files.createLink(link, object);
        }
    }
}
