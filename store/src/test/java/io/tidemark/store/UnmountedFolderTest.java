package io.tidemark.store;

import static io.tidemark.store.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ErrorCode;
import java.io.IOException;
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
    @ValueSource(strings = {"a disk", "a disk/below/store", "link/store"})
    void noClusterStartsWhereTheSystemExpectsADisk(String store) throws IOException {
        Path listed = Files.createDirectory(temporary.toRealPath().resolve("a disk"));
        Files.createSymbolicLink(temporary.resolve("link"), listed);
        String root = "/dev/a / ext4 rw 0 0\n";
        String line = "/dev/b " + listed.toString().replace(" ", "\\040") + " ext4 nofail 0 0\n";
        Mounts mounts = new Mounts(
                Files.writeString(temporary.resolve("fstab"), root + line + "#/dev/c " + point + " ext4\n"),
                Files.writeString(temporary.resolve("mounts"), root),
                temporary.resolve("boot"));
        StoreConfig config = StoreConfig.of(temporary.resolve(store).toUri());

        assertFails(ErrorCode.UNAVAILABLE, "is not mounted", () -> KnownFolder.open(config, null, mounts));
        assertThat(listed).isEmptyDirectory();
        KnownFolder.open(StoreConfig.of(point.toUri()), null, mounts).close();

        Files.writeString(mounts.present(), root + line);
        KnownFolder.open(config, null, mounts).close();

        Files.writeString(mounts.present(), root);
        KnownFolder.open(config, null, mounts).close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "below/store"})
    void isUnavailableUntilItIsBack(String below) throws IOException {
        try (ClusterStore store =
                Stores.open(StoreConfig.of(point.resolve(below).toUri()))) {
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
        try (ClusterStore store = Stores.open(layout)) {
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
        Stores.open(config).close();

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
        KnownFolder.open(config, dir).close();

        unmount();
        assertFails(ErrorCode.UNAVAILABLE, "known-store", () -> KnownFolder.open(config, dir));
        assertThat(point).isEmptyDirectory();
        Stores.open(config).close();
        assertFails(ErrorCode.UNAVAILABLE, "known-store", () -> KnownFolder.open(config, dir));

        mount();
        KnownFolder.open(config, dir).close();
        KnownFolder.open(StoreConfig.of(temporary.resolve("another").toUri()), dir)
                .close();
    }

    @Test
    void anUploadStoreMayBeAwayAtTheStart() throws IOException {
        StoreConfig layout =
                new StoreConfig(temporary.resolve("main").toUri(), null, List.of(), List.of(point.toUri()));
        Stores.open(layout).close();

        unmount();
        try (ClusterStore store = Stores.open(layout)) {
            assertAway(store, "tables/t/uploads/");

            mount();
            assertThat(store.putIfAbsent("tables/t/uploads/a", BODY)).isTrue();
        }
    }

    @Test
    void aClusterStartedOnTheMountPointIsNotTakenForIt() throws IOException {
        StoreConfig config = StoreConfig.of(point.toUri());
        try (ClusterStore store = Stores.open(config)) {
            unmount();
            Stores.open(config).close();

            assertAway(store, "log/t/");
        }
    }
}
