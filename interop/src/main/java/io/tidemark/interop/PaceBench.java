package io.tidemark.interop;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.bench.measure.Samples;
import io.tidemark.bench.measure.Window;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Match;
import io.tidemark.client.Read;
import io.tidemark.client.Rows;
import io.tidemark.client.Table;
import io.tidemark.client.TableInfo;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.http.Json;
import io.tidemark.core.SystemScheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.run.Layout;
import io.tidemark.interop.source.DeltaTwin;
import io.tidemark.interop.source.ParcelSource;
import io.tidemark.interop.source.RestCatalogServer;
import io.tidemark.interop.source.UpsertedSource;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.apache.iceberg.rest.RESTCatalog;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "pace", description = "Shows how far a follower lags behind a source that changes fast.")
final class PaceBench implements Callable<Integer> {
    private static final Duration POLL = Duration.ofMillis(50);
    private static final Duration GAP_OF_LOOKUPS = Duration.ofMillis(200);
    private static final Duration ALLOWED_LAG = Duration.ofMinutes(10);
    private static final int PARTS_OF_A_RUN = 4;

    enum Load {
        UPSERTS,
        BULK,
        DELTA
    }

    private record Commit(long snapshotId, long acknowledgedNanos) {}

    @Option(names = "--dir", required = true, description = "An empty folder for the source and the cluster.")
    private Path dir;

    @Option(
            names = "--load",
            description = "upserts, bulk for one commit of deletes, or delta for a Delta table's appends.")
    private Load load = Load.UPSERTS;

    @Option(names = "--rows", description = "Of the Iceberg table.")
    private int rows = 20_000_000;

    @Option(names = "--keys", description = "In each commit of upserts, or in the one of deletes.")
    private int keys = 18_000;

    @Option(names = "--commits-per-second")
    private double rate = 6.7;

    @Option(names = "--seconds")
    private int seconds = 120;

    @Option(names = "--seed")
    private long seed = 1;

    @Option(names = "--server-heap-mib")
    private int serverHeapMib = 4096;

    @Option(
            names = "--store-delay",
            description = "Adds S3's latency to each request of the nodes, but not to the catalog's.")
    private boolean storeDelay;

    private final ObjectNode report = Json.object();
    private final SystemScheduler scheduler = new SystemScheduler();
    private final Deque<Commit> unrecorded = new ConcurrentLinkedDeque<>();
    private final Samples lags = new Samples();
    private final Samples fresh = new Samples();
    private final Samples lagging = new Samples();
    private final AtomicLong wrong = new AtomicLong();
    private final AtomicLong refused = new AtomicLong();
    private final AtomicLong mostUnsettled = new AtomicLong();
    private volatile boolean done;

    @Override
    public Integer call() throws IOException {
        Path lake = dir.toAbsolutePath().resolve("lake");
        try (scheduler;
                RestCatalogServer catalog = new RestCatalogServer(dir.resolve("catalog"), lake.toString());
                RESTCatalog writers = StockClients.connect("lake", catalog.uri(), Map.of())) {
            LocalCluster cluster = LocalCluster.up(ClusterOptions.builder(dir.resolve("cluster"))
                    .servers(1)
                    .workers(2)
                    .slots(2)
                    .serverHeapMib(serverHeapMib)
                    .workerHeapMib(2048)
                    .allow(lake.toUri().toString())
                    .catalog("lake", catalog.restProperties(dir.resolve("lake.properties")))
                    .nodeArguments(storeDelay ? List.of("--store-delay") : List.of())
                    .build());
            try (TidemarkClient client = InteropBench.connect(cluster)) {
                if (load == Load.DELTA) {
                    followDelta(client, new ParcelSource(writers, 1000, 10), cluster);
                } else {
                    followIceberg(client, new UpsertedSource(writers, rows, seed), cluster);
                }
            } finally {
                done = true;
                cluster.down();
            }
        }
        System.out.println(
                report.put("wrong", wrong.get()).put("refused", refused.get()).put("ok", wrong.get() == 0));
        return wrong.get() == 0 ? 0 : 1;
    }

    private void followIceberg(TidemarkClient client, UpsertedSource source, LocalCluster cluster) {
        Table table = indexed(client.follow("upserted", "lake", UpsertedSource.NAME, null));
        Runnable bulk = load == Load.BULK ? source.prepareDelete(keys) : null;
        lookUp(table, source, 0, Duration.ZERO, new Samples());
        List<CompletableFuture<?>> readers = List.of(
                scheduler.start(() -> keepLookingUp(table, source, Duration.ZERO, fresh)),
                scheduler.start(() -> keepLookingUp(table, source, ALLOWED_LAG, lagging)));
        CompletableFuture<?> watching = scheduler.start(() -> watch(table));
        if (bulk == null) {
            commitSteadily(cluster, () -> {
                source.expireIfDue();
                source.prepareUpsert(keys).run();
                return source.snapshotId();
            });
        } else {
            bulk.run();
            long startNanos = System.nanoTime();
            unrecorded.add(new Commit(source.snapshotId(), startNanos));
            awaitRecords();
            report.put("recorded_seconds", Window.since(startNanos).seconds());
            while (table.info().unsettledKeys() > 0) {
                scheduler.sleep(POLL);
            }
            report.put("settled_seconds", Window.since(startNanos).seconds());
            done = true;
            readers.forEach(scheduler::await);
            describe(report, Window.since(startNanos - GAP_OF_LOOKUPS.toNanos()));
        }
        done = true;
        readers.forEach(scheduler::await);
        scheduler.await(watching);
        new SplittableRandom(seed)
                .ints(200, 0, rows)
                .forEach(row -> lookUp(table, source, row, Duration.ZERO, new Samples()));
    }

    private void followDelta(TidemarkClient client, ParcelSource source, LocalCluster cluster) throws IOException {
        DeltaTwin twin = new DeltaTwin(Path.of(source.table().location()), source.takeWritten());
        Table table = indexed(client.followDelta("delta", twin.move(), null));
        AtomicLong version = new AtomicLong(Objects.requireNonNull(
                Objects.requireNonNull(table.info().follows()).snapshotId()));
        CompletableFuture<?> watching = scheduler.start(() -> watch(table));
        commitSteadily(cluster, () -> {
            try {
                twin.append(source.writeNext());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return version.incrementAndGet();
        });
        done = true;
        scheduler.await(watching);
        if (table.info().storedRows() != source.liveRows()
                || !table.index("id").verify().exact()) {
            wrong.incrementAndGet();
        }
    }

    private static Table indexed(Table table) {
        table.createIndex(IndexDefinition.of("id", "id").layout(Layout.HASH)).awaitReady();
        return table;
    }

    /** Reports each part of the run by itself, which shows whether anything grows. */
    private void commitSteadily(LocalCluster cluster, LongSupplier commit) {
        List<Runnable> descriptions = new ArrayList<>();
        long dueNanos = System.nanoTime();
        for (int part = 0; part < PARTS_OF_A_RUN; part++) {
            long startNanos = System.nanoTime();
            double requests = FollowBench.sum(cluster, "tidemark_store_requests_total");
            long cpuMillis = cpuMillis(cluster);
            int commits = 0;
            for (; Window.since(startNanos).seconds() < (double) seconds / PARTS_OF_A_RUN; commits++) {
                scheduler.sleep(Duration.ofNanos(Math.max(0, dueNanos - System.nanoTime())));
                unrecorded.add(new Commit(commit.getAsLong(), System.nanoTime()));
                dueNanos += (long) (1e9 / rate);
            }
            Window window = Window.since(startNanos);
            ObjectNode figures = report.withArray("parts")
                    .addObject()
                    .put("commits_per_second", commits / window.seconds())
                    .put(
                            "requests_per_second",
                            (FollowBench.sum(cluster, "tidemark_store_requests_total") - requests) / window.seconds())
                    .put("cores", (cpuMillis(cluster) - cpuMillis) / 1000.0 / window.seconds())
                    .put("most_unsettled_keys", mostUnsettled.getAndSet(0));
            descriptions.add(() -> describe(figures, window));
        }
        awaitRecords();
        descriptions.forEach(Runnable::run);
    }

    private void describe(ObjectNode figures, Window window) {
        figures.putPOJO("lag_ms", lags.within(window));
        if (load != Load.DELTA) {
            figures.putPOJO("fresh_lookup_ms", fresh.within(window))
                    .putPOJO("lagging_lookup_ms", lagging.within(window));
        }
    }

    private static long cpuMillis(LocalCluster cluster) {
        return cluster.running().stream()
                .mapToLong(node -> node.info().totalCpuDuration().orElseThrow().toMillis())
                .sum();
    }

    private void awaitRecords() {
        while (!unrecorded.isEmpty()) {
            scheduler.sleep(POLL);
        }
    }

    /** Asking for a table's description does not make it catch up. */
    private void watch(Table table) {
        while (!done) {
            TableInfo info = table.info();
            long recorded = Objects.requireNonNull(
                    Objects.requireNonNull(info.follows()).snapshotId());
            mostUnsettled.accumulateAndGet(info.unsettledKeys(), Math::max);
            while (unrecorded.stream().anyMatch(commit -> commit.snapshotId == recorded)) {
                lags.add(unrecorded.remove().acknowledgedNanos);
            }
            scheduler.sleep(POLL);
        }
    }

    /** Every other row is a hot one. */
    private void keepLookingUp(Table table, UpsertedSource source, Duration lag, Samples times) {
        for (SplittableRandom random = new SplittableRandom(seed + lag.toMillis());
                !done;
                scheduler.sleep(GAP_OF_LOOKUPS)) {
            lookUp(table, source, random.nextInt(random.nextBoolean() ? 100 : rows), lag, times);
        }
    }

    private void lookUp(Table table, UpsertedSource source, int row, Duration lag, Samples times) {
        int least = lag.isZero() ? source.leastVersion(row) : 0;
        long startNanos = System.nanoTime();
        try (Rows found = table.index("id")
                .lookup(
                        Match.equalTo(UpsertedSource.idOf(row)),
                        Read.latest().maxLag(lag).columns("version"))) {
            List<Integer> versions = found.stream()
                    .map(one -> ((Number) Objects.requireNonNull(one[0])).intValue())
                    .toList();
            int version = versions.isEmpty() ? UpsertedSource.GONE : versions.getFirst();
            if (versions.size() > 1 || version < least || version > source.mostVersion(row)) {
                wrong.incrementAndGet();
            }
        } catch (TidemarkException refusal) {
            refused.incrementAndGet();
            report.put("last_refusal", refusal.getMessage());
        }
        times.add(startNanos);
    }
}
