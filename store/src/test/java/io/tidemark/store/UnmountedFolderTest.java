package io.tidemark.store;

import static io.tidemark.store.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An empty folder takes the disk's place, as a mount point does. */
class UnmountedFolderTest {
    private static final byte[] BODY = {1, 2, 3};

    @TempDir
    Path temporary;

    private Path point;
    private Path disk;

    @BeforeEach
    void makeMountPoint() throws IOException {
        point = Files.createDirectory(temporary.resolve("mnt"));
        disk = temporary.resolve("disk");
    }

    private void unmount() throws IOException {
        Files.move(point, disk);
        Files.createDirectory(point);
    }

    /** By a copy, so that no inode is what it was. */
    private void mount() throws IOException {
        Files.move(point, temporary.resolve("under-the-mount"));
        try (Stream<Path> paths = Files.walk(disk)) {
            for (Path path : paths.toList()) {
                Files.copy(path, point.resolve(disk.relativize(path)));
            }
        }
    }

    private static void assertAway(ObjectStore store, String folder) {
        String key = folder + "a";
        List<Runnable> calls = List.of(
                () -> store.get(key),
                () -> store.read(new Slice(key, 0, 1)),
                () -> store.stat(key),
                () -> store.list(folder, 9),
                () -> store.put(folder + "b", BODY),
                () -> store.putIfAbsent(key, BODY),
                () -> store.upload(folder + "b"),
                () -> store.delete(List.of(key)));
        calls.forEach(call -> assertFails(ErrorCode.UNAVAILABLE, "Mount its disk", call::run));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "below/store"})
    void noClusterStartsOnAMountPoint(String below) throws IOException {
        StoreConfig config = StoreConfig.of(point.resolve(below).toUri());
        Files.createDirectory(point.resolve("lost+found"));
        FolderMark.init(config.main());
        FolderMark.init(config.main());
        Stores.open(config).close();

        unmount();
        assertFails(ErrorCode.UNAVAILABLE, "tidemark init", () -> Stores.open(config));
        assertFails(ErrorCode.UNAVAILABLE, "tidemark init", () -> KnownFolder.open(config, temporary.resolve("new")));
        assertThat(point).isEmptyDirectory();

        mount();
        Stores.open(config).close();
    }

    @Test
    void aStoreFromBeforeThereWereMarksOpens() throws IOException {
        StoreConfig config = StoreConfig.of(point.toUri());
        Marked.open(config).close();
        Files.delete(point.resolve("layout/init"));

        Stores.open(config).close();
    }

    @Test
    void onlyAnEmptyFolderIsMarked() throws IOException {
        Path file = Files.writeString(point.resolve("notes.txt"), "");
        assertFails(ErrorCode.INVALID, "notes.txt", () -> FolderMark.init(point.toUri()));
        assertFails(ErrorCode.INVALID, "only a folder", () -> FolderMark.init(URI.create("s3://bucket/prefix")));
        assertThat(point.resolve("layout")).doesNotExist();

        Files.delete(file);
        Marked.open(StoreConfig.of(point.toUri())).close();
        assertFails(ErrorCode.EXISTS, "already uses", () -> FolderMark.init(point.toUri()));
    }

    @Test
    void aWriteThatIsUnderWayMakesNoFolderOnTheMountPoint() {
        Marked.open(StoreConfig.of(point.toUri())).close();
        ObjectStore store = new FolderStore(point, synced -> {
            if (!Files.exists(disk)) {
                unmount();
            }
        });
        store.get(LayoutDescriptor.CLAIM);

        assertFails(ErrorCode.UNAVAILABLE, "Mount its disk", () -> store.put("tables/t/work/a", BODY));

        assertThat(point).isEmptyDirectory();
    }

    @Test
    void aFirstStartClaimsNoFurtherFolderThatLacksItsMark() {
        URI main = disk.toUri();
        List<URI> further = List.of(point.toUri());
        FolderMark.init(main);
        for (StoreConfig layout : List.of(
                new StoreConfig(main, point.toUri(), List.of()),
                new StoreConfig(main, null, further),
                new StoreConfig(main, null, List.of(), further))) {
            assertFails(ErrorCode.UNAVAILABLE, "tidemark init " + point, () -> Stores.open(layout));
        }
        assertThat(point).isEmptyDirectory();

        FolderMark.init(point.toUri());

        try (ClusterStore store = Stores.open(new StoreConfig(disk.toUri(), point.toUri(), List.of()))) {
            store.put("log/t/a", BODY);
        }
        assertThat(point.resolve("log/t/a")).exists();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "below/store"})
    void isUnavailableUntilItIsBack(String below) throws IOException {
        try (ClusterStore store =
                Marked.open(StoreConfig.of(point.resolve(below).toUri()))) {
            store.put("log/t/a", BODY);

            unmount();
            assertAway(store, "log/t/");
            assertThat(point).isEmptyDirectory();

            mount();
            assertThat(store.get("log/t/a")).isEqualTo(BODY);
            assertThat(store.putIfAbsent("log/t/b", BODY)).isTrue();
        }
    }

    @Test
    void furtherStoresAreAwayOneByOne() throws IOException {
        StoreConfig layout = new StoreConfig(
                temporary.resolve("main").toUri(),
                point.resolve("log").toUri(),
                List.of(),
                List.of(point.resolve("uploads").toUri()));
        try (ClusterStore store = Marked.open(layout)) {
            store.put("tables/t/uploads/a", BODY);

            unmount();

            assertAway(store, "log/t/");
            assertAway(store, "tables/t/uploads/");
            assertThat(store.putIfAbsent("tables/t/work/a", BODY)).isTrue();
            assertThat(point).isEmptyDirectory();
        }
    }

    @Test
    void aWriterStartsNoClusterOnTheMountPoint() throws IOException {
        StoreConfig config = StoreConfig.of(point.toUri());
        Marked.open(config).close();

        unmount();
        assertFails(ErrorCode.UNAVAILABLE, "Mount its disk", () -> Stores.open(config.existing()));
        assertThat(point).isEmptyDirectory();

        mount();
        Stores.open(config.existing()).close();
    }

    @Test
    void aNodeThatRestartsRemembersItsStore() throws IOException {
        StoreConfig config = StoreConfig.of(point.toUri());
        Path dir = temporary.resolve("node");
        FolderMark.init(config.main());
        KnownFolder.open(config, dir).close();

        unmount();
        assertFails(ErrorCode.UNAVAILABLE, "known-store", () -> KnownFolder.open(config, dir));
        assertThat(point).isEmptyDirectory();
        Marked.open(config).close();
        assertFails(ErrorCode.UNAVAILABLE, "known-store", () -> KnownFolder.open(config, dir));

        mount();
        KnownFolder.open(config, dir).close();
        FolderMark.init(temporary.resolve("another").toUri());
        KnownFolder.open(StoreConfig.of(temporary.resolve("another").toUri()), dir)
                .close();
    }

    @Test
    void anUploadStoreMayBeAwayAtTheStart() throws IOException {
        StoreConfig layout =
                new StoreConfig(temporary.resolve("main").toUri(), null, List.of(), List.of(point.toUri()));
        Marked.open(layout).close();

        unmount();
        try (ClusterStore store = Marked.open(layout)) {
            assertAway(store, "tables/t/uploads/");

            mount();
            assertThat(store.putIfAbsent("tables/t/uploads/a", BODY)).isTrue();
        }
    }

    @Test
    void aClusterStartedOnTheMountPointIsNotTakenForIt() throws IOException {
        StoreConfig config = StoreConfig.of(point.toUri());
        try (ClusterStore store = Marked.open(config)) {
            unmount();
            Marked.open(config).close();

            assertAway(store, "log/t/");
        }
    }
}
