package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.BackupOutcome;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Table;
import io.tidemark.client.TableWriter;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.SystemScheduler;
import io.tidemark.minio.MinioServer;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Stores;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code tidemark backup}, and clusters that start from copies of its backups. */
@Tag("slow")
class LiveBackupTest {
    private static final int ROWS_PER_COMMIT = 10;

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneTakenUnderIngestABuildCleanupAndAKilledServerRestoresWhole(boolean onMinio) throws IOException {
        assumeTrue(!onMinio || MinioServer.isRequiredOrInstalled());
        try (MinioServer minio = onMinio ? MinioServer.start(folder.resolve("minio")) : null) {
            URI store = onMinio
                    ? minio.createBucket("live")
                    : folder.resolve("live").toUri();
            URI backup = onMinio
                    ? minio.createBucket("backup")
                    : folder.resolve("backup").toUri();
            URI trial = onMinio
                    ? minio.createBucket("trial")
                    : folder.resolve("trial").toUri();
            NavigableMap<Long, Long> batchesByInstant = new ConcurrentSkipListMap<>();
            long instant =
                    backUpThroughAKill(store, backup, onMinio ? minio.environment() : Map.of(), batchesByInstant);

            copy(backup, trial);
            try (Site site = new Site(folder, trial)) {
                long last = batchesByInstant.floorEntry(instant).getValue();
                List<String> expected = LongStream.range(0, (last + 2) * ROWS_PER_COMMIT / 2)
                        .mapToObj(id -> id + "," + Math.min(last, id / (ROWS_PER_COMMIT / 2)))
                        .sorted()
                        .toList();
                assertThat(site.shell.rows("scan t")).isEqualTo(expected);
                site.shell.ok("index limit t batch none");
                site.shell.ok("index status t batch --wait");
                site.shell.ok("index verify t batch");
                assertThat(site.shell.rows("lookup t batch --from 0")).isEqualTo(expected);
            }
        }
    }

    /** Returns the table's instant in the backup. */
    private long backUpThroughAKill(
            URI store, URI backup, Map<String, String> environment, NavigableMap<Long, Long> batchesByInstant) {
        // The delay makes every backup last long enough to report its progress.
        LocalCluster cluster = LocalCluster.up(ClusterOptions.builder(folder.resolve("cluster"))
                .store(store.toString())
                .environment(environment)
                .servers(2)
                .serversWork(true)
                .workers(0)
                .slots(2)
                .serverHeapMib(512)
                .allow(backup.toString())
                .nodeArguments(List.of("--store-delay", "--set", "upkeep_millis=200", "--set", "settle_millis=100"))
                .build());
        AtomicBoolean done = new AtomicBoolean();
        try (SystemScheduler scheduler = new SystemScheduler();
                TidemarkClient client = clientOf(cluster.serverUrls());
                TidemarkClient ofFirst = clientOf(cluster.serverUrls().subList(0, 1))) {
            new Shell(folder, Map.of("TIDEMARK_SERVER", cluster.serverUrls().getFirst()))
                    .ok("table create t id:long batch:long --key id");
            Table table = client.table("t");
            CompletableFuture<?> ingest = scheduler.start(() -> {
                TableWriter writer = table.writer();
                for (long batch = 0; !done.get(); batch++) {
                    batchesByInstant.put(upsert(writer, batch), batch);
                }
            });
            Site.eventually().until(() -> batchesByInstant.size() >= 3);
            table.createIndex(IndexDefinition.of("batch", "batch").maxRowsPerSecond(1));
            CompletableFuture<?> cleanup = scheduler.start(() -> {
                while (!done.get()) {
                    table.compact();
                    table.clean(Duration.ZERO);
                }
            });
            long acknowledged = batchesByInstant.lastKey();
            AtomicBoolean killed = new AtomicBoolean();

            BackupOutcome outcome = ofFirst.backUp(backup.toString().replaceFirst("\\?.*", ""), _ -> {
                if (!killed.getAndSet(true)) {
                    cluster.kill(cluster.servers().getFirst().name());
                    cluster.restart(cluster.servers().getFirst().name());
                }
            });

            done.set(true);
            List.of(ingest, cleanup).forEach(scheduler::await);
            assertThat(killed).isTrue();
            assertThat(outcome.tables().getFirst().instant()).isGreaterThanOrEqualTo(acknowledged);
            return outcome.tables().getFirst().instant();
        } finally {
            done.set(true);
            cluster.down();
        }
    }

    /** Half of its rows replace those of the batch before. */
    private static long upsert(TableWriter writer, long batch) {
        return writer.write(
                        "batch-" + batch,
                        LongStream.range(0, ROWS_PER_COMMIT)
                                .mapToObj(row -> new Object[] {batch * ROWS_PER_COMMIT / 2 + row, batch})
                                .toList())
                .instantOrThrow();
    }

    @Test
    void aCopyHasEverythingInOneStoreAndLeavesTheOriginalAlone() throws IOException {
        Path live = folder.resolve("live");
        try (Site site = new Site(
                folder,
                live.resolve("main"),
                "--log-store=" + live.resolve("log"),
                "--data-store=" + live.resolve("data"),
                "--upload-store=" + live.resolve("uploads"),
                "--set=upkeep_millis=3600000")) {
            for (String name : List.of("kept", "again", "gone")) {
                site.shell.ok("table create " + name + " id:long --key id");
                site.shell.ok("write " + name + " - --format csv --request-id first", "id\n1\n2\n");
            }
            site.shell.ok("index create kept id --name sorted --layout sorted");
            Path outside = site.put("files/a.parquet", 1, 3);
            site.shell.ok("import far lake/files");
            site.shell.ok("backup lake/backup");
            String goneId = site.info("gone").id();
            site.shell.ok("table drop gone --yes");
            site.shell.ok("table drop again --yes");
            site.shell.ok("table create again id:long");
            site.write("again", 7);
            site.shell.ok("delete kept --key 1");

            JsonNode report = site.shell.ok("backup lake/backup --json").json();

            assertThat(report.get("tables").findValuesAsText("name")).containsExactly("again", "far", "kept");
            assertThat(Path.of(URI.create(report.findValue("list").asText())))
                    .hasContent(outside.toRealPath().toUri().toString());
            assertThat(Site.objects(site.lake.resolve("backup/tables/" + goneId), ""))
                    .isEmpty();
            assertThat(site.shell.ok("backup lake/backup").out()).contains("Not in the backup: 1 file");
        }
        List<ObjectInfo> original = objectsOf(live.toUri());
        copy(folder.resolve("lake/backup").toUri(), folder.resolve("trial").toUri());

        try (Site trial = new Site(folder, folder.resolve("trial"))) {
            assertThat(trial.client.tableNames()).containsExactly("again", "far", "kept");
            trial.shell.ok("write kept - --format csv --request-id first", "id\n1\n2\n");
            assertThat(trial.ids("lookup kept sorted --from 0")).containsExactly(2L);
            assertThat(trial.ids("scan again")).containsExactly(7L);
            assertThat(trial.ids("scan far")).containsExactly(1L, 2L, 3L);
            trial.shell.ok("table create gone id:long");
            trial.shell.ok("compact kept --purge");
            trial.shell.ok("clean kept --purge --retain 0s");
            assertThat(trial.left("clean far --purge --retain 0s")).isEmpty();
            trial.shell.fails(2, "backup lake/backup", "restored or copied", "Give an empty place");
        }
        assertThat(objectsOf(live.toUri())).isEqualTo(original);
    }

    @Test
    void aPlaceThatHoldsSomethingElseIsRefusedAndLeftAsItIs() throws IOException {
        Path lake = folder.resolve("lake");
        try (Site other = new Site(folder, folder.resolve("other"))) {
            other.shell.ok("backup lake/others");
        }
        try (Site site = Site.idle(folder)) {
            site.shell.ok("table create t id:long");
            site.put("files/a.parquet", 1, 3);
            site.shell.ok("backup lake/own");
            copy(lake.resolve("own").toUri(), lake.resolve("used").toUri());
            new Site(folder, lake.resolve("used")).close();
            List<ObjectInfo> before = objectsOf(lake.toUri());

            site.shell.fails(2, "backup elsewhere", "not inside an allowed place", "--allow");
            site.shell.fails(2, "backup lake/files", "it holds 'a.parquet'");
            site.shell.fails(2, "backup lake/files/a.parquet", "it is a file");
            site.shell.fails(2, "backup lake/files/a.parquet/b", "lies below one");
            site.shell.fails(2, "backup lake/others", "another cluster");
            site.shell.fails(2, "backup lake/used", "a cluster has run on it");
            assertThatThrownBy(() -> new Site(folder, lake.resolve("own")).close())
                    .hasMessageContaining("it is a backup");

            assertThat(objectsOf(lake.toUri())).isEqualTo(before);
        }
        Files.delete(lake.resolve("own/layout/descriptor"));
        copy(lake.resolve("own").toUri(), folder.resolve("unfinished").toUri());
        assertThatThrownBy(() -> new Site(folder, folder.resolve("unfinished")).close())
                .hasMessageContaining("has not finished");
    }

    private static TidemarkClient clientOf(List<String> urls) {
        return TidemarkClient.builder(urls.stream().map(URI::create).toList()).build();
    }

    private static List<ObjectInfo> objectsOf(URI place) {
        try (ObjectStore store = Stores.openPlain(place)) {
            return store.list("", Integer.MAX_VALUE);
        }
    }

    private static void copy(URI from, URI to) {
        try (ObjectStore source = Stores.openPlain(from);
                ObjectStore target = Stores.openPlain(to)) {
            objectsOf(from).parallelStream()
                    .forEach(object -> target.put(object.location(), source.get(object.location())));
        }
    }
}
