package io.tidemark.store;

import static io.tidemark.store.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import io.tidemark.minio.MinioServer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

@Tag("slow")
class S3StoreTest extends StoreContract {
    private static MinioServer minio;

    @BeforeAll
    static void startMinio(@TempDir Path folder) {
        assumeTrue(MinioServer.isRequiredOrInstalled(), "MinIO is missing: run bin/install-tools minio");
        minio = MinioServer.start(folder);
        minio.createBucket("contract");
    }

    @AfterAll
    static void stopMinio() {
        if (minio != null) {
            minio.close();
        }
    }

    private static URI at(String place) {
        return URI.create("s3://" + place + "?endpoint=" + minio.endpoint());
    }

    @Override
    ObjectStore open(Path folder) {
        return Stores.openPlain(at("contract/" + UUID.randomUUID()));
    }

    @Test
    void listsAndDeletesMoreThanOnePage() {
        List<String> keys =
                IntStream.range(1000, 2003).mapToObj(i -> "log/" + i).toList();
        scheduler.map(keys, 8, key -> store.putIfAbsent(key, bytes(1)));
        assertThat(names("log/", Integer.MAX_VALUE)).isEqualTo(keys);
        assertThat(names("log/", 1001)).isEqualTo(keys.subList(0, 1001));
        store.delete(keys);
        assertThat(names("log/", 9)).isEmpty();
    }

    @Test
    void listsALakesNamesThatXmlCannotHold() {
        List<String> names = List.of("in +%/a\u0001", "in +%/b c+d%2Fé");
        names.forEach(name -> store.put(name, bytes(1)));
        List<String> uris = names.stream().map(store::uriOf).toList();
        String folder = store.uriOf("in +%/");

        assertThat(store.list(folder, 9)).map(ObjectInfo::location).isEqualTo(uris);
        assertThat(store.listAfter(folder, uris.get(0), 9))
                .map(ObjectInfo::location)
                .containsExactly(uris.get(1));
    }

    @Test
    void givesAnObjectsEndWithItsVersion() {
        store.put("three", new byte[] {1, 2, 3});
        store.put("none", new byte[0]);

        assertThat(store.readEnd("three", 2).orElseThrow().bytes()).containsExactly(2, 3);
        assertThat(store.readEnd("three", 9).orElseThrow().bytes()).containsExactly(1, 2, 3);
        assertThat(store.readEnd("three", 2).map(ObjectEnd::info)).isEqualTo(store.stat("three"));
        assertThat(store.readEnd("none", 2)).isEmpty();
        assertThat(store.readEnd("absent", 2)).isEmpty();
    }

    @Test
    void copiesOnlyTheVersionThatItIsGiven() {
        store.put("in/a b+é", new byte[] {1, 2});
        ObjectInfo first = store.stat("in/a b+é").orElseThrow();
        assertThat(store.copyWithin(first, "copy")).isTrue();
        store.put("in/a b+é", new byte[] {3, 4});
        assertThat(store.copyWithin(first, "late")).isFalse();
        store.delete(List.of("in/a b+é"));
        assertThat(store.copyWithin(first, "late")).isFalse();
        assertThat(store.get("copy")).containsExactly(1, 2);
        assertThat(store.stat("late")).isEmpty();
    }

    @Test
    void findsAndAbortsTheUploadsOfKilledWriters() {
        List<String> folders = List.of("tables/t/");
        byte[] twoParts = new byte[17 << 20];
        for (String key : List.of("tables/t/work/dead", "tables/t/work/running", "tables/other/work/dead")) {
            store.upload(key).send(twoParts, 0, twoParts.length).join();
        }

        assertThat(store.discardUnfinished(folders, write -> write.uri().endsWith("dead")))
                .map(Unfinished::target)
                .containsExactly("tables/t/work/running");
        assertThat(store.discardUnfinished(List.of("tables/"), write -> false))
                .map(Unfinished::target)
                .containsExactlyInAnyOrder("tables/t/work/running", "tables/other/work/dead");
    }

    @Test
    void alsoThoseThatMinioHasForgottenInARestart(@TempDir Path disk) throws IOException {
        List<String> folders = List.of("tables/t/");
        byte[] twoParts = new byte[17 << 20];
        try (MinioServer first = MinioServer.start(disk);
                ObjectStore bucket = Stores.openPlain(first.createBucket("restarted"))) {
            bucket.upload("tables/t/work/dead")
                    .send(twoParts, 0, twoParts.length)
                    .join();
        }

        try (MinioServer next = MinioServer.start(disk);
                ObjectStore bucket = Stores.openPlain(URI.create("s3://restarted?endpoint=" + next.endpoint()))) {
            assertThat(bucket.discardUnfinished(folders, write -> false))
                    .map(Unfinished::target)
                    .containsExactly("tables/t/work/dead");
            assertThat(partsOn(disk)).isOne();
            assertThat(bucket.discardUnfinished(folders, write -> true)).isEmpty();
            assertThat(partsOn(disk)).isZero();

            try (Upload whole = bucket.upload("tables/t/work/whole")) {
                whole.write(twoParts);
                whole.finish();
            }
            assertThat(bucket.discardUnfinished(folders, write -> false)).isEmpty();
        }
    }

    private static long partsOn(Path disk) throws IOException {
        try (Stream<Path> files = Files.walk(disk.resolve("data/.minio.sys/multipart"))) {
            return files.filter(file -> file.endsWith("part.1")).count();
        }
    }

    @Test
    void theHiddenFilesOfACopiedFolderAreNotListedButAccountedFor() {
        String root = UUID.randomUUID().toString();
        try (ObjectStore bucket = Stores.openPlain(at("contract/" + root));
                S3Client s3 = S3Client.builder()
                        .endpointOverride(minio.endpoint())
                        .region(Region.US_EAST_1)
                        .forcePathStyle(true)
                        .build()) {
            bucket.put("log/t/slots/1", bytes(1));
            for (String name : List.of(".pending-7-2-9fd2", ".pending-7-3-9fd2", ".DS_Store")) {
                s3.putObject(
                        put -> put.bucket("contract").key(root + "/log/t/slots/" + name), RequestBody.fromString("x"));
            }

            assertThat(bucket.list("log/t/slots/", 1)).map(ObjectInfo::location).containsExactly("log/t/slots/1");
            bucket.discardUnfinished(List.of("log/t/"), write -> !"log/t/slots/3".equals(write.target()));
            assertThat(bucket.discardUnfinished(List.of("log/t/"), write -> false))
                    .map(write -> write.uri().substring(write.uri().lastIndexOf('/')))
                    .containsExactly("/.DS_Store", "/.pending-7-3-9fd2");
        }
    }

    @Test
    void whatAStubHasReplacedIsErasedFromAVersionedBucket() {
        try (ObjectStore bucket = Stores.openPlain(minio.createBucket("versioned"));
                S3Client s3 = S3Client.builder()
                        .endpointOverride(minio.endpoint())
                        .region(Region.US_EAST_1)
                        .forcePathStyle(true)
                        .build()) {
            s3.putBucketVersioning(put -> put.bucket("versioned").versioningConfiguration(on -> on.status("Enabled")));
            byte[] stub = new Envelope("TMCL", 1).seal(new byte[0]);
            bucket.put("log/t/slots/1", bytes(100));
            bucket.put("log/t/slots/1", stub);

            assertThat(bucket.eraseOldVersions("log/", 0, any -> false)).hasSize(1);
            assertThat(bucket.eraseOldVersions("log/", Long.MAX_VALUE, any -> false))
                    .isEmpty();

            assertThat(s3.listObjectVersions(list -> list.bucket("versioned")).versions())
                    .hasSize(1);
            assertThat(bucket.get("log/t/slots/1")).isEqualTo(stub);
        }
    }

    @Test
    void tellsWhetherARequestIsTooOld() {
        try (ObjectStore store = Stores.openPlain(at("contract/" + UUID.randomUUID()))) {
            store.put("note", new byte[1]);
            Instant now = store.modifiedAt("note").orElseThrow();

            assertThat(store.refusesRequestsFrom(now.minusSeconds(3600), "note"))
                    .isTrue();
            assertThat(store.refusesRequestsFrom(now.minusSeconds(60), "note")).isFalse();
            assertThat(store.refusesRequestsFrom(now.plusSeconds(3600), "note")).isFalse();
            assertThat(store.get("note")).hasSize(1);
        }
    }

    @Test
    void namesAMissingBucket() {
        assertFails(ErrorCode.UNAVAILABLE, "bucket does not exist", () -> Stores.open(StoreConfig.of(at("absent"))));
    }

    @Test
    void spreadsOverEndpointsAndImportsFromEach(@TempDir Path folder) {
        try (MinioServer second = MinioServer.start(folder)) {
            URI far = second.createBucket("far");
            Stores.open(new StoreConfig(minio.createBucket("near"), minio.createBucket("logs"), List.of(far)))
                    .close();
            try (ClusterStore joined = Stores.open(StoreConfig.of(at("near")));
                    ObjectStore lake = Stores.openPlain(far)) {
                lake.put("lake/a%3Ab.parquet", bytes(5));
                lake.put("lake/_SUCCESS", bytes(0));
                ImportPolicy policy = joined.importPolicy(List.of(far));
                assertThat(policy.expand(joined, "s3://far/lake")).containsExactly("s3://far/lake/a%3Ab.parquet");
                assertThat(joined.get("s3://far/lake/a%3Ab.parquet")).isEqualTo(bytes(5));
                assertFails(ErrorCode.INVALID, "writes and cleans", () -> policy.check("s3://far/tables/t/a"));
                assertFails(ErrorCode.INVALID, "another endpoint", () -> joined.importPolicy(List.of(at("far"))));
                for (int i = 0; i < 10; i++) {
                    joined.put("tables/t/" + i, bytes(i));
                    assertThat(joined.get(joined.uriOf("tables/t/" + i))).isEqualTo(bytes(i));
                }
                assertThat(lake.list("tables/", 99)).hasSizeBetween(1, 9);
            }
            StoreConfig ambiguous = new StoreConfig(at("contract/x"), second.createBucket("contract"), List.of());
            assertFails(ErrorCode.INVALID, "two endpoints", () -> Stores.open(ambiguous));
        }
    }
}
