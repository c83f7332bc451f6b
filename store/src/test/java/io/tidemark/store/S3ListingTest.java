package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.core.SystemScheduler;
import io.tidemark.minio.MinioServer;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What the code needs of a listing, on real stores and with the names that they are known to get wrong. */
@Tag("slow")
class S3ListingTest {
    enum Service {
        MINIO,
        MINIO_WITH_FOUR_DRIVES,
        SEAWEED
    }

    private static final List<String> AWKWARD_FOLDERS =
            List.of("a", "a-2", "a%2", "a.b", "a0", "a b", "a/b", "a/b-1", "a/b/c", "a-2/x", "b", "b+", "é", "😀", "Ａ");

    private static final List<AutoCloseable> SERVERS = new ArrayList<>();
    private static final Map<Service, URI> ENDPOINTS = new HashMap<>();

    @BeforeAll
    static void start(@TempDir Path one, @TempDir Path four, @TempDir Path weed) throws Exception {
        assumeTrue(
                MinioServer.isRequiredOrInstalled() && SeaweedServer.isRequiredOrInstalled(),
                "A store is missing: run bin/install-tools minio weed");
        ENDPOINTS.put(Service.MINIO, started(MinioServer.start(one)).endpoint());
        ENDPOINTS.put(
                Service.MINIO_WITH_FOUR_DRIVES,
                started(MinioServer.startWithDrives(four, 4)).endpoint());
        ENDPOINTS.put(Service.SEAWEED, started(SeaweedServer.start(weed)).endpoint());
    }

    private static <T extends AutoCloseable> T started(T server) {
        SERVERS.add(server);
        return server;
    }

    @AfterAll
    static void stop() throws Exception {
        for (AutoCloseable server : SERVERS) {
            server.close();
        }
    }

    @ParameterizedTest
    @EnumSource
    void foldersWhoseNamesBeginAlikeAreListedWhole(Service service) {
        List<String> keys = Stream.concat(
                        AWKWARD_FOLDERS.stream().flatMap(folder -> numbered("lake/" + folder + "/p%d", 25)),
                        Stream.of("lake/a.x", "lake/a-", "lake/z"))
                .toList();
        try (TestBucket bucket = bucketOn(service)) {
            bucket.put(keys);
            assertListedWhole(bucket, keys, 3, 7, 100);
        }
    }

    /** It has enough files for guesses, one of which is the very name of the second depot's folder. */
    @ParameterizedTest
    @EnumSource(names = {"MINIO", "SEAWEED"})
    void aLargeLakeIsListedWhole(Service service) {
        List<String> keys = Stream.of(
                        numbered("lake/depot=1-2/part-%05d", 400),
                        numbered("lake/depot=1/part-%05d", 3700),
                        numbered("lake/depot=2/part-%05d", 100),
                        numbered("lake/depot=3/part-%05d", 10))
                .flatMap(names -> names)
                .toList();
        try (TestBucket bucket = bucketOn(service)) {
            bucket.put(keys);
            assertListedWhole(bucket, keys, 1000);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "SEAWEED, false, lake/day=%04d/part, 150",
        "SEAWEED, true, lake/part-%04d, 1100",
        "MINIO, true, lake/part-%04d, 150",
        "MINIO_WITH_FOUR_DRIVES, false, lake/day=%04d/part, 150"
    })
    void whatWasDeletedHidesNothing(Service service, boolean versioned, String pattern, int files) {
        List<String> keys = numbered(pattern, files).toList();
        try (TestBucket bucket = bucketOn(service)) {
            if (versioned) {
                bucket.keepVersions();
            }
            bucket.put(keys);
            bucket.delete(keys.subList(0, 5));
            assertListedWhole(bucket, keys.subList(5, files), 40);
            bucket.delete(keys.subList(5, files - 50));
            assertListedWhole(bucket, keys.subList(files - 50, files), 7);
            try (ObjectStore store = bucket.open()) {
                assertThat(store.list("", 1)).map(ObjectInfo::location).containsExactly(keys.get(files - 50));
            }
        }
    }

    /** SeaweedFS lists no folder of such a name, and ends a page early for each. */
    @ParameterizedTest
    @CsvSource({"3, 33", "3, 120", "50, 120", "5, 1100"})
    void aHiddenFolderHidesNoOtherFile(int folders, int files) {
        List<String> keys = numbered("lake/part-%04d", files).toList();
        try (TestBucket bucket = bucketOn(Service.SEAWEED)) {
            bucket.put(numbered("lake/a%d.versions/part", folders).toList());
            bucket.put(keys);
            assertListedWhole(bucket, keys, 7, 32, 100);
        }
    }

    /** SeaweedFS shows a character that XML cannot hold as the one that badly decoded text has. */
    @Test
    void aReplacementCharacterIsListedUnlessItStandsForAnother() {
        List<String> keys = List.of("lake/M\uFFFDnchen/a", "lake/Rome/\uFFFD", "lake/Rome/a");
        try (TestBucket bucket = bucketOn(Service.SEAWEED);
                ObjectStore store = bucket.open()) {
            bucket.put(keys);
            assertListedWhole(bucket, keys, 1);

            bucket.put(List.of("alone/M\u0001nchen/a", "lake/M\u0001nchen/b"));
            for (String folder : List.of("alone/", "lake/")) {
                assertThatThrownBy(() -> store.list(folder, 100)).hasMessageEndingWith("Rename it.");
            }
        }
    }

    /** This is all that the logs need of a listing that begins at a name. */
    @ParameterizedTest
    @EnumSource
    void namesOfOnePatternAreListedFromAnyOfThem(Service service) {
        List<String> keys = numbered("log/%05d.json", 120).toList();
        try (TestBucket bucket = bucketOn(service);
                ObjectStore store = bucket.open()) {
            bucket.put(keys);
            for (int from = 0; from < keys.size(); from += 13) {
                assertThat(store.listAfter("log/", "log/%05d".formatted(from), 12))
                        .map(ObjectInfo::location)
                        .isEqualTo(keys.subList(from, Math.min(keys.size(), from + 12)));
            }
        }
    }

    private static void assertListedWhole(TestBucket bucket, List<String> keys, int... pageLengths) {
        List<String> sorted = keys.stream().sorted().toList();
        try (ObjectStore store = bucket.open();
                SystemScheduler scheduler = new SystemScheduler()) {
            assertSame(store.list("lake/", Integer.MAX_VALUE).stream().map(ObjectInfo::location), sorted);
            for (int length : pageLengths) {
                assertSame(ListPage.allOf(store, "lake/", length).flatMap(List::stream), sorted);
            }
            String lake = bucket.uriOf("lake/");
            ListPage first = store.page(lake, ListPage.START, ParallelListing.PAGE);
            assertSame(
                    new ParallelListing(store, scheduler, lake, first)
                            .upTo(1_000_000).stream().map(ObjectInfo::location),
                    sorted.stream().map(bucket::uriOf).toList());
        }
    }

    private static void assertSame(Stream<String> listed, List<String> sorted) {
        assertThat(listed.sorted().toList()).hasSameSizeAs(sorted).isEqualTo(sorted);
    }

    private static Stream<String> numbered(String pattern, int count) {
        return IntStream.range(0, count)
                .mapToObj(number -> pattern.replace("%2", "%%2").formatted(number));
    }

    private static TestBucket bucketOn(Service service) {
        return new TestBucket(ENDPOINTS.get(service), "b" + UUID.randomUUID());
    }
}
