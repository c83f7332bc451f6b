package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.Manifest;
import io.tidemark.minio.MinioServer;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Stores;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the runbook's own commands for a backup and a restore. */
@Tag("slow")
class BackupTest {
    /** Over the size from which the test has rclone upload in parts. */
    private static final long LARGE = 800_000;

    @TempDir
    Path folder;

    private final Map<String, String> environment = new HashMap<>();

    @Test
    void onAFolder() throws Exception {
        Path store = folder.resolve("store");
        backUpLoseAndRestore(store, store.toString());

        Path restored = folder.resolve("new-disk");
        environment.put("STORE", restored.toString());
        run("umask 022\n" + runbookSteps().get(1));
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(restored)))
                .isEqualTo("rwx------");

        Path rotten = Site.objects(restored, ".parquet").getFirst();
        FileTime time = Files.getLastModifiedTime(rotten);
        byte[] bytes = Files.readAllBytes(rotten);
        bytes[10] ^= 1;
        Files.setLastModifiedTime(Files.write(rotten, bytes), time);
        run(runbookSteps().get(1));
        assertThat(Files.mismatch(rotten, folder.resolve("backup").resolve(restored.relativize(rotten))))
                .as("where an object that rotted with its size and time unchanged still differs from its backup")
                .isNegative();
    }

    @Test
    void noStepHarmsWhatIsNotTidemarks() throws Exception {
        Path store = folder.resolve("store");
        try (Site site = new Site(folder, store)) {
            site.shell.ok("table create t id:long --key id");
            site.write("t", 1);
            site.shell.ok("backup lake/backup");
            site.shell.ok("table create later id:long");
            site.write("later", 2);
        }
        List<Path> own = Site.objects(store, "");
        List<Path> foreign = new ArrayList<>();
        for (String name : "lake tables incoming log catalog nodes places footers probe".split(" ", -1)) {
            foreign.add(Files.writeString(
                    Files.createDirectories(store.resolve(name).resolve("events"))
                            .resolve("a.parquet"),
                    name));
        }
        List<Path> all = Site.objects(store, "");
        environment.putAll(Map.of("STORE", "store", "TRIAL", "store", "BACKUP", "copy"));

        Files.createDirectory(folder.resolve("copy"));
        assertThatThrownBy(() -> run(runbookSteps().get(1))).hasMessageContaining("copy is no finished backup");
        run(runbookSteps().get(0));
        assertThat(Site.objects(folder.resolve("copy"), ""))
                .map(copy -> store.resolve(folder.resolve("copy").relativize(copy)))
                .isEqualTo(own.stream()
                        .filter(object -> !object.startsWith(store.resolve("probe")))
                        .toList());
        environment.put("BACKUP", "lake/backup");
        assertThatThrownBy(() -> run(runbookSteps().get(2))).hasMessageContaining("store is not empty");
        assertThat(Site.objects(store, "")).isEqualTo(all);

        run(runbookSteps().get(1));

        assertThat(foreign).allMatch(Files::exists);
        assertThat(Site.objects(store, ""))
                .filteredOn(object -> !foreign.contains(object) && !object.startsWith(store.resolve("probe")))
                .map(object -> folder.resolve("lake/backup").resolve(store.relativize(object)))
                .isEqualTo(Site.objects(folder.resolve("lake/backup"), ""));
    }

    @ParameterizedTest
    @ValueSource(strings = {"log-store", "upload-store"})
    void aBackupsDescriptorCutsOffNoStore(String further) throws Exception {
        try (Site site = site("live", List.of("store", further))) {
            site.shell.ok("table create t id:long");
            site.write("t", 1);
            site.shell.ok("backup lake/backup");
        }
        Files.delete(folder.resolve("live/store/layout/descriptor"));
        environment.putAll(Map.of("STORE", "live/store", "BACKUP", "lake/backup"));

        run(stepsOf("runbook.md").get(1));

        assertThatThrownBy(() -> site("live", List.of("store")).close())
                .hasMessageContainingAll("live/" + further, "Start one node with those");
        site("live", List.of("store", further)).close();
        try (Site site = site("live", List.of("store"))) {
            assertThat(site.ids("scan t")).containsExactly(1L);
        }
    }

    @Test
    void aBackupFillsInForARetiredStoreAndAPurgeFindsAllItsCopies() throws Exception {
        try (Site site = site("live", List.of("store", "data-store", "upload-store"))) {
            site.shell.ok("table create t id:long --key id");
            LongStream.range(0, 3).forEach(id -> site.write("t", id));
            site.shell.ok("backup lake/backup");
        }
        run("rclone purge live/data-store");
        new Shell(folder, Map.of())
                .ok("retire-store " + folder.resolve("live/data-store") + " --store " + folder.resolve("live/store"));
        environment.putAll(Map.of("FROM", "lake/backup", "TO", "live/store"));

        run(stepsOf("runbook.md").get(0));

        try (Site site = site("live", List.of("store"))) {
            LongStream.range(0, 3).forEach(id -> site.shell.ok("delete t --key " + id));
            site.shell.ok("compact t --purge");
            assertThat(site.left("clean t --purge --retain 0s")).isEmpty();
        }
        assertThat(Site.objects(folder.resolve("live"), ".parquet")).isEmpty();
    }

    @Test
    void onMinio() throws Exception {
        assumeTrue(MinioServer.isRequiredOrInstalled());
        try (MinioServer minio = MinioServer.start(folder.resolve("minio"))) {
            environment.putAll(minio.environment());
            environment.putAll(Map.of(
                    "RCLONE_CONFIG_S3_TYPE", "s3",
                    "RCLONE_CONFIG_S3_PROVIDER", "Minio",
                    "RCLONE_CONFIG_S3_ENV_AUTH", "true",
                    "RCLONE_CONFIG_S3_ENDPOINT", minio.endpoint().toString(),
                    "RCLONE_S3_UPLOAD_CUTOFF", "5M"));
            URI store = minio.createBucket("tidemark");
            try (ObjectStore lake = Stores.openPlain(minio.createBucket("lake"))) {
                lake.put("big.parquet", PlainFile.of(1, LARGE));
            }
            try (Site site = new Site(folder, store, "--allow", "s3://lake/", "--set", "upkeep_millis=3600000")) {
                site.shell.ok("import far s3://lake/big.parquet --key id");
                site.shell.ok("delete far --key 1");
                site.shell.ok("compact far");
            }
            run("rclone move s3:lake lake-copy && rclone move lake-copy s3:lake");

            backUpLoseAndRestore(store, "s3:tidemark");

            try (Site site = new Site(folder, store)) {
                site.shell.fails(1, "scan far", "tidemark repair");
                assertThat(site.shell.ok("repair far").out())
                        .as("its old ETag is the proof")
                        .contains("accepted 1 file");
                assertThat(site.ids("scan far --limit 2")).containsExactly(2L, 3L);
            }
        }
    }

    @Test
    void atAnotherAddressIcebergReadersStillSeeTheDeletes() throws Exception {
        try (Site site = new Site(folder, folder.resolve("store"), "--set", "file_rows=8")) {
            site.shell.ok("table create t id:long --key id");
            site.shell.ok("write t - --format csv", "id\n1\n2\n3\n4\n5\n6\n");
            site.shell.ok("delete t --key 1");
            site.shell.ok("export t before");
        }
        Files.move(folder.resolve("store"), folder.resolve("moved"));

        try (Site site = new Site(folder, folder.resolve("moved"))) {
            assertThat(site.shell.ok("export t after").out()).contains("5 rows");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"store", "store log-store data-store upload-store"})
    void aTrialLeavesTheLiveClusterAlone(String layout) throws Exception {
        List<String> stores = List.of(layout.split(" "));
        try (Site live = site("live", stores)) {
            live.shell.ok("table create t id:long --key id");
            LongStream.range(0, 8).forEach(id -> live.write("t", id));
            // Taken while the node runs but rests, so that the backup lists a live server, as one does after a crash.
            Site.eventually().untilAsserted(() -> {
                List<Path> before = Site.objects(folder.resolve("live"), "");
                runOnEach(stores, runbookSteps().get(0));
                assertThat(Site.objects(folder.resolve("live"), ""))
                        .as("a pass is whole only if the node changed nothing during it")
                        .isEqualTo(before);
            });
            runOnEach(stores, runbookSteps().get(2));
            if (stores.size() > 1) {
                assertThatThrownBy(() -> site("trial", List.of("store")).close())
                        .hasMessageContaining("To try a backup, copy every store");
            }

            try (Site trial = site("trial", stores)) {
                live.write("t", 8);
                trial.shell.ok("delete t --key 0");
                for (Site site : List.of(trial, live)) {
                    site.shell.ok("compact t --purge");
                    site.shell.ok("clean t --purge --retain 0s");
                }
                assertThat(trial.ids("scan t")).containsExactlyInAnyOrder(1L, 2L, 3L, 4L, 5L, 6L, 7L);
            }
        }
        try (Site live = site("live", List.of("store"))) {
            assertThat(live.ids("scan t")).containsExactlyInAnyOrder(0L, 1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L);
        }
    }

    private void runOnEach(List<String> stores, String step) throws IOException, InterruptedException {
        for (String store : stores) {
            environment.putAll(
                    Map.of("STORE", "live/" + store, "BACKUP", "backup/" + store, "TRIAL", "trial/" + store));
            run(step);
        }
    }

    /** Each store is in a folder that is named after its option. */
    private Site site(String name, List<String> stores) throws IOException {
        Stream<String> further = stores.stream()
                .skip(1)
                .map(store -> "--" + store + "=" + folder.resolve(name).resolve(store));
        return new Site(
                folder,
                folder.resolve(name).resolve("store"),
                Stream.concat(further, Stream.of("--set=upkeep_millis=3600000")).toArray(String[]::new));
    }

    private void backUpLoseAndRestore(Object store, String rcloneName) throws Exception {
        environment.putAll(
                Map.of("STORE", rcloneName, "BACKUP", folder.resolve("backup").toString()));
        List<String> steps = runbookSteps();
        try (Site site = new Site(folder, store)) {
            site.shell.ok("table create t id:long --key id");
            site.shell.ok("index create t id --name sorted --layout sorted");
            appendAsAnIcebergClient(site, 0, 1);
            run(steps.get(0));
            appendAsAnIcebergClient(site, 1, LARGE);
            site.shell.ok("delete t --key 1");
            site.write("t", -1);
        }
        run(steps.get(0));
        try (Site site = new Site(folder, store)) {
            site.write("t", -2);
        }
        run("rclone delete \"$STORE/incoming\"");

        run(steps.get(1));
        // A restored file may get its old inode by chance, and rclone gives it its old time.
        run("if [ -d \"$STORE\" ]; then find \"$STORE\" -type f -exec touch {} +; fi");

        try (Site site = new Site(folder, store)) {
            assertThat(site.ids("lookup t sorted --from=-5 --to 3")).containsExactly(-1L, 0L, 2L);
            assertThat(site.shell.ok("export t copy --json").json().get("rows").asLong())
                    .isEqualTo(LARGE + 1);
            site.write("t", -3);
            site.shell.ok("compact t");
            site.shell.ok("repair t");
            site.shell.ok("index verify t sorted");
        }
    }

    private void appendAsAnIcebergClient(Site site, long first, long rows) {
        String incoming = "incoming/" + site.info("t").id() + "/";
        long id = (1L << 40) + rows;
        try (ObjectStore store = Stores.open(site.client.storeConfig())) {
            BiFunction<String, byte[], String> put = (key, content) -> {
                store.put(incoming + key, content);
                return IcebergPaths.of(store, incoming + key);
            };
            byte[] bytes = PlainFile.of(first, first + rows - 1);
            Manifest.Entry file = new Manifest.Entry(
                    DataFiles.builder(PartitionSpec.unpartitioned())
                            .withPath(put.apply("data/" + id + ".parquet", bytes))
                            .withFormat(FileFormat.PARQUET)
                            .withFileSizeInBytes(bytes.length)
                            .withRecordCount(rows)
                            .build(),
                    1);
            Manifest manifest = new Manifest(PartitionSpec.unpartitioned(), id, true, List.of(file));
            byte[] encoded = manifest.encode();
            Manifest.Stored stored = manifest.storedAt(put.apply("metadata/" + id + ".avro", encoded), encoded.length);
            String list = put.apply("metadata/list-" + id + ".avro", Manifest.encodeList(List.of(stored)));
            Map<String, Object> snapshot = new HashMap<>(Map.of(
                    "snapshot-id",
                    id,
                    "sequence-number",
                    1,
                    "timestamp-ms",
                    1,
                    "manifest-list",
                    list,
                    "summary",
                    Map.of("operation", "append")));
            if (first > 0) {
                snapshot.put("parent-snapshot-id", (1L << 40) + first);
            }
            site.client.post(
                    "/iceberg/v1/namespaces/default/tables/t",
                    Map.of(
                            "requirements",
                            List.of(),
                            "updates",
                            List.of(
                                    Map.of("action", "add-snapshot", "snapshot", snapshot),
                                    Map.of(
                                            "action",
                                            "set-snapshot-ref",
                                            "ref-name",
                                            "main",
                                            "type",
                                            "branch",
                                            "snapshot-id",
                                            id))));
        }
    }

    /** To copy a stopped cluster, to restore, and to try a backup. The manual has them the other way round. */
    private static List<String> runbookSteps() throws IOException {
        return stepsOf("backup.md").reversed();
    }

    private static List<String> stepsOf(String page) throws IOException {
        String runbook = Files.readString(Path.of("../docs", page));
        return Pattern.compile("```sh\n([^`]*rclone [^`]*)```")
                .matcher(runbook)
                .results()
                .map(block -> block.group(1))
                .toList();
    }

    private void run(String script) throws IOException, InterruptedException {
        ProcessBuilder shell = new ProcessBuilder("bash", "-ec", script)
                .directory(folder.toFile())
                .redirectErrorStream(true);
        shell.environment().putAll(environment);
        shell.environment().put("RCLONE_CONFIG", folder.resolve("rclone.conf").toString());
        Process process = shell.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as("%s%n%s", script, output).isZero();
    }
}
