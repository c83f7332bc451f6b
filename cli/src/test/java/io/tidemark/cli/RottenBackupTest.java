package io.tidemark.cli;

import static io.tidemark.cli.StoppedCluster.copyOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.SystemScheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.FolderStore;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.log.Namespaces;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.pcollections.TreePMap;

/** No damage passes from a cluster into its backup, or stays there once the cluster is sound. */
@Tag("slow")
class RottenBackupTest {
    @TempDir
    Path folder;

    @Test
    void noKindOfObjectIsCopiedWhileItIsDamaged() throws IOException {
        fill();
        ObjectStore sound = new MemoryStore();
        cluster().backUp(sound);
        List<String> objects = objectsOfTables(sound);
        assertThat(objects.stream().map(RottenBackupTest::kindOf))
                .contains("parquet", "run", "vectors", "markers", "requests", "twin", "released");

        for (String object : objects) {
            byte[] bytes = sound.get(object);
            for (byte[] damaged : List.of(flipped(bytes), Arrays.copyOf(bytes, bytes.length / 4), new byte[0])) {
                Files.write(folder.resolve("store").resolve(object), damaged);
                ObjectStore place = new MemoryStore();

                Throwable failure = catchThrowable(() -> cluster().backUp(place));

                assertThat(place.stat(object)).as(object).isEmpty();
                if (failure != null || List.of("parquet", "released").contains(kindOf(object))) {
                    assertThat(failure)
                            .as(object)
                            .isInstanceOfSatisfying(
                                    TidemarkException.class,
                                    e -> assertThat(e.code()).isEqualTo(ErrorCode.DAMAGED))
                            .hasMessageContaining(object);
                }
                Files.write(folder.resolve("store").resolve(object), bytes);
                cluster().backUp(place);
                assertThat(place.get(object)).isEqualTo(bytes);
            }
        }
    }

    @Test
    void copiesThatNoRunHasCheckedAreCheckedOnceAndReplaced() throws IOException {
        fill();
        ObjectStore sound = new MemoryStore();
        cluster().backUp(sound);
        ObjectStore old = copyOf(sound, new MemoryStore());
        old.delete(locationsIn(old, "witness/@backups/"));
        List<String> objects = objectsOfTables(old);
        objects.forEach(object -> old.put(object, flipped(old.get(object))));

        assertThat(cluster().backUp(old).copiedObjects()).isEqualTo(objects.size());

        assertThat(objects).allSatisfy(object -> assertThat(old.get(object)).isEqualTo(sound.get(object)));
        cluster().backUp(old);
        cluster().backUp(new ForwardingStore(old) {
            @Override
            protected ObjectStore holder(String location) {
                assertThat(objects).as("what a later run asks for").doesNotContain(location);
                return old;
            }
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aListThatTheClusterHasLostStaysInTheBackupUntilItIsGivenUp(boolean withItsWitness) throws IOException {
        fill();
        ObjectStore place = new MemoryStore();
        cluster().backUp(place);
        List<String> lists = objectsOfTables(place).stream()
                .filter(object -> kindOf(object).equals("released"))
                .toList();
        ObjectStore store = new FolderStore(folder.resolve("store"));
        List<String> witnesses = locationsIn(store, "witness/@released/");
        store.delete(lists);
        store.delete(withItsWitness ? witnesses : List.of());

        cluster().backUp(place);

        assertThat(objectsOfTables(place)).containsAll(lists);

        store.delete(witnesses);
        store.put(witnesses.getFirst().replaceFirst("[^/]+$", "waived-1"), new byte[0]);
        cluster().backUp(place);

        assertThat(objectsOfTables(place)).doesNotContainAnyElementsOf(lists);
    }

    @Test
    void notesThatTheClusterHasLostStayInTheBackup() throws IOException {
        Site.idle(folder).close();
        ObjectStore store = new FolderStore(folder.resolve("store"));
        List<String> notes = List.of("places/a/b", "witness/@dropped/t/7", "catalog/@bare/t/a");
        notes.forEach(note -> store.put(note, new byte[0]));
        ObjectStore place = new MemoryStore();
        cluster().backUp(place);
        store.delete(notes);

        cluster().backUp(place);

        assertThat(locationsIn(place, "")).containsAll(notes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostNamespacesStayInTheBackupUntilTheyAreGivenUp(boolean withALaterChange) throws IOException {
        Site.idle(folder).close();
        try (SystemScheduler scheduler = new SystemScheduler();
                ObjectStore store = new FolderStore(folder.resolve("store"))) {
            ObjectStore place = new MemoryStore();
            Namespaces live = new Namespaces(store, scheduler);
            Namespaces held = new Namespaces(place, scheduler);
            live.update(all -> all.plus("sales", TreePMap.empty()));
            cluster().backUp(place);
            store.delete(locationsIn(store, "catalog/@namespaces/"));

            assertThatThrownBy(() -> cluster().backUp(place))
                    .isInstanceOf(DamagedObjectException.class)
                    .hasMessageContaining("catalog/@namespaces/");
            assertThat(held.all()).containsOnlyKeys("sales");

            store.delete(locationsIn(store, "witness/@namespaces/"));
            if (withALaterChange) {
                live.update(all -> all.plus("stock", TreePMap.empty()));
            }
            cluster().backUp(place);

            assertThat(held.all()).isEqualTo(live.all());
        }
    }

    @Test
    void aFileOfSeveralStepsIsCheckedToItsEnd() throws IOException {
        Random random = new Random(1);
        try (Site site = Site.idle(folder)) {
            site.shell.ok("table create t text:string");
            site.shell.ok(
                    "write t - --format csv",
                    IntStream.range(0, 2000)
                            .mapToObj(_ -> {
                                byte[] noise = new byte[10_000];
                                random.nextBytes(noise);
                                return HexFormat.of().formatHex(noise);
                            })
                            .collect(Collectors.joining("\n", "text\n", "\n")));
            site.shell.ok("compact t");
        }
        Path file = Site.objects(folder.resolve("store"), ".parquet").stream()
                .max(Comparator.comparingLong(path -> path.toFile().length()))
                .orElseThrow();
        byte[] sound = Files.readAllBytes(file);
        assertThat(sound).hasSizeGreaterThan(17 << 20);
        byte[] rotten = sound.clone();
        rotten[17 << 20] ^= 1;
        Files.write(file, rotten);
        ObjectStore place = new MemoryStore();

        assertThatThrownBy(() -> cluster().backUp(place)).hasMessageContaining("checksum");
        Files.write(file, sound);
        cluster().backUp(place);

        assertThat(Arrays.mismatch(
                        place.get(folder.resolve("store").relativize(file).toString()), sound))
                .isNegative();
    }

    private void fill() throws IOException {
        try (Site site =
                new Site(folder, folder.resolve("store"), "--set=upkeep_millis=3600000", "--set=receipts_per_run=4")) {
            site.shell.ok("table create t id:long at:long --key id --latest-by at");
            for (int id = 0; id < 6; id++) {
                site.shell.ok("write t - --format csv", "id,at\n" + id + ",1\n1" + id + ",1\n2" + id + ",1\n");
            }
            site.shell.ok("delete t - --format csv", "id,at\n1,2\n2,2\n3,2\n");
            site.shell.ok("compact t");
            site.shell.ok("index create t at --name sorted --layout sorted");
            site.shell.ok("clean t");
            site.put("files/a.parquet", 1, 3);
            site.shell.ok("import far lake/files --key id");
            site.shell.ok("delete far --key 3");
            site.shell.ok("compact far --purge");
            site.shell.ok("clean far --purge --retain 0s");
        }
    }

    private StoppedCluster cluster() {
        return new StoppedCluster(folder.resolve("store"));
    }

    private static byte[] flipped(byte[] sound) {
        byte[] bytes = sound.clone();
        bytes[bytes.length / 2] ^= 1;
        return bytes;
    }

    /** A sidecar has parts that no state needs. */
    private static List<String> objectsOfTables(ObjectStore place) {
        return locationsIn(place, "tables/").stream()
                .filter(object -> !object.endsWith(".txt") && !object.contains(".sidecar"))
                .toList();
    }

    private static List<String> locationsIn(ObjectStore store, String folder) {
        return store.list(folder, Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .toList();
    }

    private static String kindOf(String object) {
        return object.contains("/released/") ? "released" : object.substring(object.lastIndexOf('.') + 1);
    }
}
