package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.core.FeatureLevel;
import io.tidemark.minio.MinioServer;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.ObjectVersion;

/** Imported files stay in place unless their owner asks, and a purge erases or names what is left. */
@Tag("slow")
class PurgeTest {
    private static final String CLEAN = "clean t --retain 0s --purge";

    @TempDir
    Path folder;

    @Test
    void importsStayWhileRegisteredFilesAreJoined() throws IOException {
        try (Site site = Site.busy(folder)) {
            for (int i = 0; i < 6; i++) {
                site.put((i < 3 ? "first/" : "second/") + i + ".parquet", 2 * i, 2 * i + 1);
            }
            site.shell.ok("import t lake/first --key id");
            site.shell.ok("import t lake/second");
            site.shell.ok("delete t --key 0");
            for (int i = 20; i < 24; i++) {
                String file = site.put(i + ".parquet", i, i).toUri().toString();
                site.client.table("t").register("r" + i, List.of(file));
            }

            Site.eventually().until(() -> site.info("t").files() <= 7);

            assertThat(site.info("t").files()).isEqualTo(7);
            assertThat(site.left("unerased t --imported"))
                    .contains("dead_rows 0.parquet")
                    .doesNotContain("retained 1.parquet");
            site.shell.ok("compact t");
            assertThat(site.info("t").files()).isOne();
        }
    }

    @Test
    void anOwnerWhoSetsThePeriodHasImportsErasedToo() throws IOException {
        try (Site site = Site.busy(folder)) {
            site.put("t/a.parquet", 0, 99);
            site.put("t/b.parquet", 100, 199);
            site.shell.ok("import t lake/t --key id --erase 1s");
            site.shell.ok("delete t --key 0");

            Site.eventually().until(() -> site.info("t").storedRows() == 199);

            assertThat(site.left("unerased t --imported")).containsExactly("retained a.parquet");
        }
    }

    @Test
    void anImportedFileIsNamedUntilItsOwnerDeletesIt() throws IOException {
        try (Site site = Site.idle(folder)) {
            Path file = site.put("t/a.parquet", 0, 99);
            site.put("t/b.parquet", 100, 199);
            site.shell.ok("import t lake/t --key id");
            site.shell.ok("delete t --key 0");
            assertThat(site.left(CLEAN)).containsExactly("unsettled uploads/");

            assertThat(site.left("compact t --purge")).contains("retained a.parquet");
            assertThat(site.left(CLEAN)).containsExactly("released a.parquet");
            assertThat(site.shell.ok("unerased t --imported").out())
                    .contains(file.toUri().toString(), "1 row", "yours to delete");

            Files.delete(file);
            assertThat(site.left("unerased t")).isEmpty();
            assertThat(site.ids("scan t")).hasSize(199);
        }
    }

    @Test
    void aDotNamedObjectInAFolderIsNamedAndThenDeleted() throws IOException {
        try (Site site = Site.idle(folder)) {
            Path hidden = folder.resolve("store/incoming/" + withADeletedRow(site) + "/data/.x.parquet.crc");
            Files.createDirectories(hidden.getParent());
            Files.writeString(hidden, "rows");

            assertThat(site.left(CLEAN)).containsExactly("unreferenced .x.parquet.crc");
            Site.eventually().until(() -> site.left(CLEAN).isEmpty());
            assertThat(hidden).doesNotExist();
        }
    }

    @Test
    void aVersionedBucketWithADotNamedObjectIsErased() throws IOException {
        assumeTrue(MinioServer.isRequiredOrInstalled());
        try (MinioServer minio = MinioServer.start(folder.resolve("minio"));
                S3Client s3 = clientOf(minio)) {
            URI store = minio.createBucket("kept");
            s3.putBucketVersioning(
                    put -> put.bucket("kept").versioningConfiguration(it -> it.status(BucketVersioningStatus.ENABLED)));
            try (Site site = new Site(folder, store)) {
                String id = withADeletedRow(site);
                s3.putObject(
                        put -> put.bucket("kept").key("incoming/" + id + "/data/.hidden"),
                        RequestBody.fromString("rows"));
                Supplier<List<ObjectVersion>> versions =
                        () -> s3.listObjectVersions(list -> list.bucket("kept")).versions().stream()
                                .filter(version -> version.key().contains(id))
                                .toList();
                site.shell.ok("clean t --retain 0s");
                assertThat(site.left("unerased t")).anyMatch(holder -> holder.matches("old_version .*parquet"));

                Site.eventually().until(() -> site.left(CLEAN).isEmpty());

                assertThat(versions.get())
                        .allMatch(ObjectVersion::isLatest)
                        .noneMatch(version -> version.key().matches(".*(uploads|incoming)/.*"));
                assertThat(site.ids("scan t")).containsExactly(2L);
            }
        }
    }

    @Test
    void theOldVersionOfALostListStaysUntilItIsGivenUp() throws IOException {
        assumeTrue(MinioServer.isRequiredOrInstalled());
        try (MinioServer minio = MinioServer.start(folder.resolve("minio"));
                S3Client s3 = clientOf(minio)) {
            URI store = minio.createBucket("kept");
            s3.putBucketVersioning(
                    put -> put.bucket("kept").versioningConfiguration(it -> it.status(BucketVersioningStatus.ENABLED)));
            try (Site site = new Site(folder, store)) {
                site.put("t/a.parquet", 1, 2);
                site.shell.ok("import t lake/t --key id");
                site.shell.ok("delete t --key 1");
                site.shell.ok("compact t --purge");
                site.shell.ok(CLEAN);
                String lists = "tables/" + site.info("t").id() + "/released/";
                String witnesses = "witness/@released/" + site.info("t").id() + "/";
                Function<String, List<ObjectVersion>> versions = prefix -> s3.listObjectVersions(
                                list -> list.bucket("kept").prefix(prefix))
                        .versions();

                for (String lost : List.of(lists, witnesses)) {
                    s3.deleteObject(delete -> delete.bucket("kept")
                            .key(versions.apply(lost).getFirst().key()));
                    assertThat(site.left(CLEAN)).anyMatch(holder -> holder.startsWith("unlisted_imports"));
                    assertThat(versions.apply(lists)).hasSize(1);
                }

                s3.putObject(put -> put.bucket("kept").key(witnesses + "waived-1"), RequestBody.empty());
                site.shell.ok(CLEAN);
                assertThat(versions.apply(lists)).isEmpty();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.LEAST, FeatureLevel.NEWEST})
    void aDiskCacheForgetsAReleasedFileThatStillExists(int level) throws IOException {
        assumeTrue(MinioServer.isRequiredOrInstalled());
        try (MinioServer minio = MinioServer.start(folder.resolve("minio"));
                S3Client s3 = clientOf(minio)) {
            URI store = minio.createBucket("store");
            minio.createBucket("lake");
            s3.putObject(put -> put.bucket("lake").key("t/a.parquet"), RequestBody.fromBytes(PlainFile.of(1, 20_000)));
            Path cache = Files.createDirectories(folder.resolve("node/cache"));
            try (Site site = new Site(
                    folder,
                    store,
                    "--allow=s3://lake/",
                    "--dir=" + cache.getParent(),
                    "--feature-level=" + level,
                    "--set=upkeep_millis=3600000")) {
                site.shell.ok("import t s3://lake/t/ --key id");
                site.shell.ok("index create t id --name by_id");
                AtomicInteger next = new AtomicInteger();
                Site.eventually().until(() -> {
                    site.shell.ok("lookup t by_id " + (1 + next.addAndGet(997) % 20_000));
                    return hasTheStartOfAFile(cache);
                });
                site.shell.ok("delete t --key 1");
                site.shell.ok("compact t --purge");

                assertThat(site.left(CLEAN)).contains("released a.parquet");

                assertThat(hasTheStartOfAFile(cache)).isFalse();
            }
        }
    }

    private static boolean hasTheStartOfAFile(Path cache) throws IOException {
        for (Path block : Site.objects(cache, "")) {
            if (Files.readString(block, StandardCharsets.ISO_8859_1).contains("PAR1")) {
                return true;
            }
        }
        return false;
    }

    private static S3Client clientOf(MinioServer minio) {
        return S3Client.builder()
                .endpointOverride(minio.endpoint())
                .region(Region.US_EAST_1)
                .forcePathStyle(true)
                .build();
    }

    /** Returns the table's id. */
    private static String withADeletedRow(Site site) {
        Map<String, Object> table = Map.of(
                "name",
                "t",
                "columns",
                List.of(Map.of("name", "id", "type", "long")),
                "key",
                List.of("id"),
                "request_seconds",
                4);
        String id = site.client.post("/v1/tables", table).get("id").asText();
        site.shell.ok("write t - --format csv", "id\n1\n2\n");
        site.shell.ok("delete t --key 1");
        site.shell.ok("compact t --purge");
        return id;
    }
}
