package io.tidemark.store;

import static io.tidemark.store.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterStoreTest extends StoreContract {
    private Path folder;
    private StoreConfig config;

    @Override
    ObjectStore open(Path temporary) {
        folder = temporary;
        config = new StoreConfig(at("main"), at("log"), List.of(at("data1"), at("data2")));
        return Marked.open(config);
    }

    private URI at(String name) {
        return folder.resolve(name).toUri();
    }

    @Test
    void aFirstPageClaimsAFolderOnlyIfEveryStoreHasListedBeyondIt() {
        List<String> folders = List.of("tables/t/ages/", "tables/t/plans/", "tables/t/work/");
        try (ClusterStore stores = Stores.open(config)) {
            for (int i = 0; i < 36; i++) {
                stores.put(folders.get(i % 3) + i, new byte[1]);
            }
            for (int limit = 1; limit <= 120; limit++) {
                ListPage page = stores.page("tables/t/", ListPage.START, limit);
                for (String folder : folders.stream().filter(page::hasAllOf).toList()) {
                    assertThat(page.locations())
                            .filteredOn(name -> name.startsWith(folder))
                            .hasSize(12);
                }
            }
            ListPage part = stores.page("tables/t/", ListPage.START, 30);
            assertThat(folders)
                    .filteredOn(part::hasAllOf)
                    .contains("tables/t/ages/")
                    .doesNotContain("tables/t/work/");
        }
    }

    @Test
    void onlyOtherMachinesThanThoseOfTheLogAndTheUploadsAreApartFromIngest() {
        URI data = URI.create("s3://data/t?endpoint=http://a.invalid:9000");
        URI besideData = URI.create("s3://other/t?endpoint=http://a.invalid:9001");
        URI log = URI.create("s3://log/t?endpoint=http://b.invalid:9000");
        URI uploads = URI.create("s3://uploads/t?endpoint=http://c.invalid:9000");
        URI local = URI.create("s3://local/t?endpoint=http://127.0.0.1:9000");

        assertThat(apart(data, log, List.of(uploads))).containsExactly("tables/t/work/x", "s3://data/file");
        assertThat(apart(data, log, List.of())).isEmpty();
        assertThat(apart(data, null, List.of(uploads))).isEmpty();
        assertThat(apart(data, log, List.of(besideData))).isEmpty();
        assertThat(apart(local, log, List.of(uploads))).isEmpty();
    }

    @Test
    void anImportedFileThatIsDeniedIsDamageButOurOwnStoreIsNot() {
        ObjectStore denying = new ForwardingStore(new MemoryStore()) {
            @Override
            protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
                throw new StoreFault(StoreFault.Kind.DENIED, null, "403", new IllegalStateException());
            }
        };
        try (ClusterStore store =
                new ClusterStore(StoreConfig.of(URI.create("s3://main/t")), address -> denying, address -> {})) {
            assertThatThrownBy(() -> store.read(new Slice("s3://lake/file", 0, 1)))
                    .isInstanceOf(DamagedObjectException.class)
                    .hasMessageContaining("denied");
            assertThatThrownBy(() -> store.stat("s3://lake/file")).isInstanceOf(DamagedObjectException.class);
            assertThatThrownBy(() -> store.stat("tables/t/work/x"))
                    .matches(fault -> StoreFault.is(StoreFault.Kind.DENIED, fault));
        }
    }

    /** Sends no request. */
    private static List<String> apart(URI main, URI log, List<URI> uploads) {
        try (ClusterStore store =
                new ClusterStore(new StoreConfig(main, log, List.of(), uploads), Stores::openPlain, address -> {})) {
            return List.of("tables/t/work/x", "tables/t/uploads/x", "log/t/1", "s3://data/file", "file:///file")
                    .stream()
                    .filter(location -> store.sharedEndpointOf(location).isEmpty())
                    .toList();
        }
    }

    @Test
    void uploadStoresHoldTheUploadsAndNothingElse() {
        StoreConfig wanted = new StoreConfig(at("m"), null, List.of(at("d")), List.of(at("u1"), at("u2")));
        Marked.open(wanted).close();
        List<String> keys = IntStream.range(10, 50)
                .mapToObj(i -> "tables/t/" + (i < 30 ? "uploads/" : "work/uploads/") + i)
                .toList();
        try (ClusterStore joined = Marked.open(StoreConfig.of(at("m")))) {
            assertThat(joined.config()).isEqualTo(wanted);
            keys.forEach(key -> joined.put(key, new byte[1]));
            assertThat(joined.list("tables/t/", 100)).map(ObjectInfo::location).isEqualTo(keys);
            assertThat(ListPage.allOf(joined, "tables/t/", 4).flatMap(List::stream))
                    .containsExactlyInAnyOrderElementsOf(keys);
            for (String name : List.of("m", "d", "u1", "u2")) {
                assertThat(Stores.openPlain(at(name)).list("tables/", 100))
                        .isNotEmpty()
                        .allMatch(info -> info.location().startsWith("tables/t/uploads/") == name.startsWith("u"));
            }
            joined.delete(keys);
            assertThat(joined.list("tables/", 100)).isEmpty();
        }
        assertRefused("was set up with", new StoreConfig(at("m"), null, List.of(at("d"))));
    }

    @Test
    void routesKeysByFolderAndHash() {
        for (String key : List.of("log/t/1", "catalog/t", "nodes/n")) {
            store.put(key, bytes(1));
            assertThat(folder.resolve("log/" + key)).exists();
        }
        IntStream.range(0, 90).forEach(i -> store.put("tables/t/" + i, bytes(1)));
        for (String name : List.of("main", "data1", "data2")) {
            assertThat(Stores.openPlain(at(name)).list("tables/", 99)).hasSizeBetween(15, 45);
        }
    }

    @Test
    void keepsItsHashBecauseStoredObjectsDependOnIt() {
        // The top 16 bits of 0xE3069283, which is CRC32C's check value, times 0x9E3779B1.
        assertThat(ClusterStore.dataStoreIndex("123456789", 1 << 16)).isEqualTo(26352);
    }

    @Test
    void joinsByTheMainAddressAlone() throws IOException {
        store.put("log/t/1", bytes(3));
        ClusterStore joined = Marked.open(StoreConfig.of(StoreConfig.address(folder + "/./main")));
        assertThat(joined.get("log/t/1")).isEqualTo(bytes(3));
        ObjectMapper json = new ObjectMapper();
        assertThat(json.readValue(json.writeValueAsBytes(joined.config()), StoreConfig.class))
                .isEqualTo(config);
    }

    @Test
    void refusesLayoutsThatWouldLoseOrMixObjects() {
        assertRefused("was set up with", new StoreConfig(at("main"), at("log"), List.of(at("data2"), at("data1"))));
        assertRefused("another cluster", new StoreConfig(at("other"), at("log"), List.of()));
        assertRefused("main store", StoreConfig.of(at("data1")));
        assertRefused("twice", new StoreConfig(at("fresh"), at("fresh"), List.of()));
        assertFails(ErrorCode.INVALID, "Invalid address", () -> StoreConfig.address("gs://bucket"));
    }

    @Test
    void refusesAStoreThatWasEmptied() throws IOException {
        Files.move(folder.resolve("log"), folder.resolve("unmounted"));
        assertFails(ErrorCode.UNAVAILABLE, "emptied", () -> Marked.open(config));
    }

    @Test
    void namesADamagedDescriptor() throws IOException {
        Files.write(folder.resolve("main/layout/descriptor"), new byte[] {'x'}, StandardOpenOption.APPEND);
        assertFails(ErrorCode.DAMAGED, "layout/descriptor", () -> Marked.open(config));
    }

    @Test
    void nodesThatStartTogetherAgree() {
        StoreConfig fresh = new StoreConfig(at("a"), at("b"), List.of(at("c")));
        assertThat(scheduler.map(
                        Collections.nCopies(8, fresh),
                        8,
                        wanted -> Marked.open(wanted).config()))
                .containsOnly(fresh);
    }

    private static void assertRefused(String message, StoreConfig wanted) {
        assertFails(ErrorCode.INVALID, message, () -> Marked.open(wanted));
    }

    @Test
    void anUploadStoreThatIsAwayIsCheckedOnlyWhenItIsBack(@TempDir Path dir) {
        URI away = dir.resolve("away").toUri();
        StoreConfig layout = new StoreConfig(dir.resolve("main").toUri(), null, List.of(), List.of(away));
        AtomicReference<TidemarkException> claim = new AtomicReference<>(ErrorCode.UNAVAILABLE.error("It is away"));
        try (ClusterStore store = new ClusterStore(layout, Stores::openPlain, address -> {
            throw claim.get();
        })) {
            store.checkFurtherStores();
            store.put("tables/t/work/a", new byte[1]);
            assertThat(store.list("tables/t/work/", 9)).hasSize(1);

            claim.set(new DamagedObjectException("layout/claim", "it was emptied"));
            assertFails(ErrorCode.UNAVAILABLE, "emptied", () -> store.get("tables/t/uploads/a"));
            store.checkFurtherStores();
            assertFails(ErrorCode.UNAVAILABLE, "emptied", () -> store.put("tables/t/uploads/a", new byte[1]));
            claim.set(ErrorCode.INVALID.error("It is another cluster's"));
            assertFails(ErrorCode.INVALID, "another", store::checkFurtherStores);
        }
    }
}
