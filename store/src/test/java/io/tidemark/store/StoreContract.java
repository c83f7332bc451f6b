package io.tidemark.store;

import static io.tidemark.store.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.SystemScheduler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What every store must do. */
abstract class StoreContract {
    final SystemScheduler scheduler = new SystemScheduler();
    ObjectStore store;

    abstract ObjectStore open(Path folder);

    @BeforeEach
    void openStore(@TempDir Path folder) {
        store = open(folder);
    }

    @AfterEach
    void closeStore() {
        store.close();
        scheduler.close();
    }

    static byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        return bytes;
    }

    List<String> names(String folder, int limit) {
        return store.list(folder, limit).stream().map(ObjectInfo::location).toList();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4096, 3_000_001})
    void returnsWhatWasPut(int length) {
        store.put("tables/t/a b+c%41=d", bytes(length));
        assertThat(store.get("tables/t/a b+c%41=d")).isEqualTo(bytes(length));
        ObjectInfo info = store.stat("tables/t/a b+c%41=d").orElseThrow();
        assertThat(info.size()).isEqualTo(length);
        assertThat(store.list("tables/", 9)).containsExactly(info);
    }

    @Test
    void readsRangesIntoPartOfAnArray() {
        byte[] whole = bytes(700_000);
        store.put("tables/t/a", whole);
        String etag = store.stat("tables/t/a").orElseThrow().etag();
        for (int[] range : new int[][] {{0, 1}, {699_999, 1}, {5, 600_000}, {0, 700_000}, {700_000, 0}}) {
            byte[] target = new byte[range[1] + 6];
            byte[] expected = target.clone();
            System.arraycopy(whole, range[0], expected, 3, range[1]);
            store.read(new Slice("tables/t/a", range[0], range[1]), etag, target, 3);
            assertThat(target).isEqualTo(expected);
        }
    }

    @Test
    void listsFromTheNameAfterAnyOther() {
        List.of("log/t/1", "log/t/3", "log/t/4", "log/u/5").forEach(key -> store.put(key, bytes(1)));

        assertThat(store.listAfter("log/t/", "log/t/1", 9))
                .map(ObjectInfo::location)
                .containsExactly("log/t/3", "log/t/4");
        assertThat(store.listAfter("log/t/", "log/t/2", 1))
                .map(ObjectInfo::location)
                .containsExactly("log/t/3");
        assertThat(store.listAfter("log/t/", "log/t/4", 9)).isEmpty();
    }

    @Test
    void listsNestedFoldersInTheOrderOfWholeNames() {
        List<String> all = List.of("log/a-b", "log/a.c/d", "log/a/b/c", "log/a/b0", "log/a/c", "log/a0", "log/b/a/a");
        all.forEach(key -> store.put(key, bytes(1)));

        for (int from = 0; from < all.size(); from++) {
            assertThat(names("log/", from + 1)).isEqualTo(all.subList(0, from + 1));
            assertThat(store.listAfter("log/", all.get(from), 2))
                    .map(ObjectInfo::location)
                    .isEqualTo(all.subList(from + 1, Math.min(all.size(), from + 3)));
        }
    }

    /** A bucket's times have whole seconds. */
    @Test
    void tellsAnObjectFromACopyInItsPlace() {
        assertThat(store.arrivalOf("layout/a")).isEmpty();
        store.put("layout/a", bytes(1));
        String first = store.arrivalOf("layout/a").orElseThrow();
        assertThat(store.arrivalOf("layout/a")).contains(first);

        for (int copies = 0; copies < 50 && store.arrivalOf("layout/a").equals(Optional.of(first)); copies++) {
            scheduler.sleep(Duration.ofMillis(50L * copies));
            store.put("layout/a", bytes(1));
        }
        assertThat(store.arrivalOf("layout/a")).get().isNotEqualTo(first);
    }

    @Test
    void reportsShortAndChangedObjectsAsDamaged() {
        store.put("tables/t/a", bytes(100));
        String etag = store.stat("tables/t/a").orElseThrow().etag();
        for (int[] range : new int[][] {{90, 11}, {100, 1}, {500, 5}, {101, 0}, {-8, 8}}) {
            assertFails(ErrorCode.DAMAGED, "tables/t/a", () -> store.read(new Slice("tables/t/a", range[0], range[1])));
        }
        store.put("tables/t/a", new byte[100]);
        assertFails(
                ErrorCode.DAMAGED, "changed", () -> store.read(new Slice("tables/t/a", 0, 9), etag, new byte[9], 0));
        store.put("tables/t/a", new byte[0]);
        assertFails(ErrorCode.DAMAGED, "too short", () -> store.read(new Slice("tables/t/a", 0, 9)));
    }

    @Test
    void reportsAbsentObjects() {
        store.put("log/t/1", bytes(1));
        for (String key : List.of("log/t/2", "log/other/1", "log/t")) {
            assertThat(store.stat(key)).isEmpty();
            assertThatThrownBy(() -> store.get(key))
                    .isInstanceOf(MissingObjectException.class)
                    .hasMessageContaining(key);
        }
        assertThatThrownBy(() -> store.read(new Slice("log/t/2", 0, 1))).isInstanceOf(MissingObjectException.class);
        assertThat(store.list("log/other/", 5)).isEmpty();
    }

    @Test
    void letsExactlyOneRacerCreateAnObject() {
        List<Integer> racers = IntStream.range(1, 9).boxed().toList();
        for (int race = 0; race < 20; race++) {
            String key = "log/race" + race + "/1";
            List<Boolean> won = scheduler.map(racers, 8, racer -> store.putIfAbsent(key, bytes(racer)));
            assertThat(won).containsOnlyOnce(true);
            assertThat(store.get(key)).isEqualTo(bytes(racers.get(won.indexOf(true))));
        }
    }

    @Test
    void listsInNameOrderUpToTheLimit() {
        List<String> keys = List.of("tables/t/a-1", "tables/t/a.x", "tables/t/a/1", "tables/t/a/2", "tables/t/a0");
        keys.forEach(key -> store.put(key, bytes(1)));
        store.put("tables/t2/a", bytes(1));
        assertThat(names("tables/t/", 99)).isEqualTo(keys);
        assertThat(names("tables/t/", 3)).isEqualTo(keys.subList(0, 3));
        assertThat(names("tables/t/", 0)).isEmpty();
        assertThat(names("", 99)).isSorted().doesNotHaveDuplicates().containsAll(keys);
        assertFails(ErrorCode.INVALID, "slash", () -> store.list("tables/t", 9));
    }

    @Test
    void deletesAndIgnoresAbsentObjects() {
        List.of("log/1", "tables/t/1", "tables/t/2").forEach(key -> store.put(key, bytes(1)));
        store.delete(List.of());
        store.delete(List.of("log/1", "tables/t/1", "tables/t/absent", "tables/absent/1"));
        assertThat(names("tables/", 9)).containsExactly("tables/t/2");
        assertThat(store.putIfAbsent("log/1", bytes(2))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1000, 16 << 20, (17 << 20) + 1, (65 << 20) + 1})
    void showsAnUploadOnlyOnceItIsFinished(int length) {
        byte[] whole = bytes(length);
        for (boolean finish : List.of(false, true)) {
            try (Upload upload = store.upload("tables/t/big")) {
                for (int offset = 0; offset < length; offset += 1_000_003) {
                    upload.write(whole, offset, Math.min(1_000_003, length - offset));
                }
                assertThat(names("tables/", 9)).isEmpty();
                if (finish) {
                    upload.finish();
                }
            }
            assertThat(store.stat("tables/t/big").isPresent()).isEqualTo(finish);
        }
        assertThat(Arrays.mismatch(store.get("tables/t/big"), whole)).isEqualTo(-1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "/a", "../a", "tables/../../a", "a//b", "a/", "a/.pending-1", "a\\b", "a\0"})
    void refusesKeysThatCouldLeaveTheRoot(String key) {
        assertFails(ErrorCode.INVALID, "Invalid key", () -> store.put(key, bytes(1)));
    }

    @Test
    void passesTheProbeAndKeepsNothingOfIt() {
        StoreProbe.check(store, scheduler);
        assertThat(names("probe/", 9)).isEmpty();
    }
}
