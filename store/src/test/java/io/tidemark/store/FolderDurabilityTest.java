package io.tidemark.store;

import static io.tidemark.store.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks which syncs happen, and when: a name survives a power cut only if its folder was synced after it appeared. */
class FolderDurabilityTest {
    private static final String KEY = "log/t/1";
    private static final byte[] BODY = {1, 2, 3};

    @TempDir
    Path temporary;

    private final Set<Path> durableNames = new HashSet<>();
    private int syncs;

    private Path root() {
        return temporary.resolve("new/store");
    }

    private FolderStore newProcess() {
        return new FolderStore(root(), this::recordSync);
    }

    private void recordSync(Path path) throws IOException {
        syncs++;
        if (Files.isDirectory(path) && path.startsWith(temporary)) {
            durableNames.addAll(children(path));
        }
    }

    private static List<Path> children(Path folder) throws IOException {
        try (Stream<Path> paths = Files.list(folder)) {
            return paths.toList();
        }
    }

    private void assertSurvivesPowerCut() {
        for (Path path = root().resolve(KEY); !path.equals(temporary); path = path.getParent()) {
            assertThat(durableNames).contains(path);
        }
    }

    private void dieBetweenLinkAndFolderSync() {
        FolderStore dying = new FolderStore(root(), path -> {
            if (Files.exists(root().resolve(KEY))) {
                throw new IOException("killed");
            }
            recordSync(path);
        });
        assertFails(ErrorCode.UNAVAILABLE, "killed", () -> dying.putIfAbsent(KEY, BODY));
        assertThat(root().resolve(KEY)).exists().isNotIn(durableNames);
    }

    @Test
    void syncsTheBytesBeforeTheNameAppears() {
        List<Boolean> visibleAtFileSync = new ArrayList<>();
        FolderStore store = new FolderStore(root(), path -> {
            if (Files.isRegularFile(path)) {
                assertThat(path).hasBinaryContent(BODY);
                visibleAtFileSync.add(Files.exists(root().resolve(KEY)));
            }
            recordSync(path);
        });
        store.put(KEY, BODY);
        assertThat(visibleAtFileSync).containsExactly(false);
        assertSurvivesPowerCut();
    }

    @Test
    void syncsFoldersThatAKilledProcessMade() throws IOException {
        Files.createDirectories(root().resolve("log/t"));
        newProcess().putIfAbsent(KEY, BODY);
        assertSurvivesPowerCut();
    }

    @Test
    void getFinishesAKilledWritersSync() {
        dieBetweenLinkAndFolderSync();
        assertThat(newProcess().get(KEY)).isEqualTo(BODY);
        assertSurvivesPowerCut();
    }

    @Test
    void statFinishesAKilledWritersSync() {
        dieBetweenLinkAndFolderSync();
        assertThat(newProcess().stat(KEY)).isPresent();
        assertSurvivesPowerCut();
    }

    @Test
    void listFinishesAKilledWritersSync() {
        dieBetweenLinkAndFolderSync();
        assertThat(newProcess().list("log/", 9))
                .extracting(ObjectInfo::location)
                .containsExactly(KEY);
        assertSurvivesPowerCut();
    }

    @Test
    void aLosingPutFinishesAKilledWritersSync() {
        dieBetweenLinkAndFolderSync();
        assertThat(newProcess().putIfAbsent(KEY, new byte[1])).isFalse();
        assertSurvivesPowerCut();
    }

    @Test
    void listRemovesOldTemporaryFilesAfterASync() throws IOException {
        dieBetweenLinkAndFolderSync();
        Files.setLastModifiedTime(root().resolve(KEY), FileTime.fromMillis(0));
        try (Upload running = newProcess().upload("log/t/2")) {
            durableNames.remove(root().resolve(KEY));
            newProcess().list("log/t/", 0);
            assertSurvivesPowerCut();
            running.finish();
        }
        assertThat(children(root().resolve("log/t"))).containsOnly(root().resolve(KEY), root().resolve("log/t/2"));
    }

    @Test
    void readsOfFinishedObjectsSyncNothing() {
        newProcess().put(KEY, BODY);
        syncs = 0;
        newProcess().get(KEY);
        newProcess().list("", 9);
        assertThat(syncs).isZero();
    }
}
