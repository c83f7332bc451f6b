package io.tidemark.interop;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.bench.measure.Latency;
import io.tidemark.bench.measure.Rise;
import io.tidemark.bench.measure.Samples;
import io.tidemark.bench.measure.Window;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Match;
import io.tidemark.client.Read;
import io.tidemark.client.Rows;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.Verification;
import io.tidemark.client.http.Json;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.run.Layout;
import io.tidemark.interop.source.CommitStream;
import io.tidemark.interop.source.ParcelSource;
import io.tidemark.interop.source.RestCatalogServer;
import io.tidemark.interop.source.Scrape;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.rest.RESTCatalog;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "follow",
        description = "Follows a large Iceberg table in a REST catalog while a stock writer commits to it.")
final class FollowBench implements Callable<Integer> {
    private static final Duration HALF_CYCLE = Duration.ofSeconds(4);
    private static final Duration WARM_UP = Duration.ofSeconds(30);

    @Option(names = "--dir", required = true, description = "An empty folder for the source and the cluster.")
    private Path dir;

    @Option(names = "--files")
    private int files = 240_000;

    @Option(names = "--rows-per-file")
    private int rowsPerFile = 100;

    @Option(names = "--snapshots-per-second")
    private double rate = 7;

    @Option(names = "--seconds", description = "Of commits whose coverage and cost are measured.")
    private int seconds = 60;

    @Option(names = "--builds", description = "Of both indexes, on the followed table and on an import of it, in turn.")
    private int builds = 3;

    @Option(names = "--cycles", description = "Of commits with the cluster frozen, and then with it following.")
    private int cycles = 40;

    @Option(names = "--deletes", description = "Each commit also has equality deletes for old rows.")
    private boolean deletes;

    @Option(
            names = "--readers",
            description = "Threads that look up the latest snapshot with no pause, and so keep the catalog busy.")
    private int readers;

    @Option(
            names = "--merge-count",
            description =
                    "The writer merges manifests when it has this many. At Iceberg's 100, a p99 is by chance either a merge or not.")
    private int mergeCount = 100;

    @Option(names = "--start-only", description = "Ends once the table has the source's snapshot.")
    private boolean startOnly;

    @Option(names = "--store-delay", description = "Adds S3's latency to each request of the nodes.")
    private boolean storeDelay;

    private final ObjectNode report = Json.object();
    private final Samples lookups = new Samples();
    private volatile boolean done;

    @Override
    public Integer call() throws IOException {
        Path lake = dir.toAbsolutePath().resolve("lake");
        try (SystemScheduler scheduler = new SystemScheduler();
                RestCatalogServer catalog = new RestCatalogServer(dir.resolve("catalog"), lake.toString());
                RESTCatalog writers = StockClients.connect("lake", catalog.uri(), Map.of())) {
            ParcelSource source = new ParcelSource(writers, files, rowsPerFile);
            source.table()
                    .updateProperties()
                    .set(TableProperties.MANIFEST_MIN_MERGE_COUNT, String.valueOf(mergeCount))
                    .commit();
            LocalCluster cluster = LocalCluster.up(ClusterOptions.builder(dir.resolve("cluster"))
                    .workers(2)
                    .slots(2)
                    .serverHeapMib(3072)
                    .workerHeapMib(2048)
                    .allow(lake.toUri().toString())
                    .catalog("lake", catalog.restProperties(dir.resolve("lake.properties")))
                    .nodeArguments(storeDelay ? List.of("--store-delay") : List.of())
                    .build());
            try (TidemarkClient client = InteropBench.connect(cluster)) {
                report.put("files", files).put("rows", source.liveRows());
                long startNanos = System.nanoTime();
                Table table = client.follow("parcels", "lake", ParcelSource.NAME, null);
                report.put("start_seconds", Window.since(startNanos).seconds());
                if (startOnly) {
                    report.put("ok", table.info().storedRows() == source.liveRows());
                } else {
                    compareBuilds(client, table, source);
                    measureUnderCommits(table, source, cluster, catalog, scheduler);
                }
            } finally {
                cluster.down();
            }
        }
        System.out.println(report);
        return report.path("ok").asBoolean() ? 0 : 1;
    }

    private void measureUnderCommits(
            Table table, ParcelSource source, LocalCluster cluster, RestCatalogServer catalog, Scheduler scheduler)
            throws IOException {

        CommitStream stream = new CommitStream(source, scheduler, rate, deletes);
        List<CompletableFuture<?>> reading = IntStream.range(0, readers)
                .<CompletableFuture<?>>mapToObj(_ -> scheduler.start(() -> lookUpUntilDone(table)))
                .toList();
        stream.runUntilCovered(WARM_UP, table::info);
        measureFollowing(stream, table, cluster, catalog);
        measureRise(stream, cluster);
        done = true;
        reading.forEach(scheduler::await);
        report.put("ok", isExact(table, source));
    }

    private void compareBuilds(TidemarkClient client, Table followed, ParcelSource source) {
        if (builds > 0) {
            String metadata = StockClients.importable(source.table());
            client.post("/iceberg/imports", Map.of("table", "imported", "source", metadata, "format", "iceberg"));
            for (int i = 0; i < builds; i++) {
                for (Table table : List.of(client.table("imported"), followed)) {
                    report.withArray("build_seconds_" + (table.equals(followed) ? "followed" : "imported"))
                            .add(buildBoth(table));
                    List.of("id", "postcode")
                            .forEach(index -> table.index(index).drop());
                }
            }
            client.table("imported").drop();
        }
        buildBoth(followed);
    }

    private static double buildBoth(Table table) {
        long startNanos = System.nanoTime();
        table.createIndex(IndexDefinition.of("id", "id").layout(Layout.HASH));
        table.createIndex(IndexDefinition.of("postcode", "postcode")).awaitReady();
        table.index("id").awaitReady();
        return Window.since(startNanos).seconds();
    }

    private void measureFollowing(CommitStream stream, Table table, LocalCluster cluster, RestCatalogServer catalog) {
        Map<String, DoubleSupplier> counters = new TreeMap<>(Map.of(
                "store_requests", () -> sum(cluster, "tidemark_store_requests_total"),
                "store_bytes", () -> sum(cluster, "tidemark_store_bytes_total"),
                "full_comparisons", () -> sum(cluster, "tidemark_follow_full_comparisons_total"),
                "catalog_requests", catalog::requestsOfFollowers,
                "cpu_ms",
                        () -> cluster.running().stream()
                                .mapToLong(node -> node.info()
                                        .totalCpuDuration()
                                        .orElseThrow()
                                        .toMillis())
                                .sum()));
        Map<String, Double> before = new TreeMap<>();
        counters.forEach((name, counter) -> before.put(name, counter.getAsDouble()));
        long startNanos = System.nanoTime();
        Window window = stream.runUntilCovered(Duration.ofSeconds(seconds), table::info);
        Latency commits = stream.commits().within(window);
        ObjectNode each = report.putObject("for_each_snapshot");
        before.forEach((name, was) ->
                each.put(name, (Objects.requireNonNull(counters.get(name)).getAsDouble() - was) / commits.count()));
        report.put("snapshots_per_second", commits.count() / window.seconds())
                .putPOJO("covered_ms", stream.coverage().within(Window.since(startNanos)))
                .putPOJO("lookup_ms", lookups.within(window))
                .putPOJO("source_commit_ms", commits);
    }

    /** What piles up while the cluster is frozen is followed in the next window, which counts against it. */
    private void measureRise(CommitStream stream, LocalCluster cluster) throws IOException {
        List<Rise.Cycle> measured = new ArrayList<>();
        for (int i = 0; i < cycles; i++) {
            Window frozen;
            signal("STOP", cluster);
            try {
                frozen = stream.run(HALF_CYCLE);
            } finally {
                signal("CONT", cluster);
            }
            measured.add(new Rise.Cycle(frozen, List.of(stream.run(HALF_CYCLE))));
        }
        if (cycles > 0) {
            report.putPOJO(
                            "source_commit_ms_alone",
                            stream.commits()
                                    .within(measured.stream()
                                            .map(Rise.Cycle::idle)
                                            .toList()))
                    .putPOJO(
                            "source_commit_ms_followed",
                            stream.commits()
                                    .within(measured.stream()
                                            .flatMap(cycle -> cycle.treated().stream())
                                            .toList()))
                    .putPOJO("source_p99_rise", Rise.of(stream.commits(), measured))
                    .putPOJO(
                            "source_p99_rise_by_chance",
                            Rise.of(
                                    stream.commits(),
                                    measured.stream().map(Rise.Cycle::control).toList()));
        }
    }

    private void lookUpUntilDone(Table table) {
        for (long row = 0; !done; row++) {
            long startNanos = System.nanoTime();
            table.index("id").count(Match.equalTo(ParcelSource.idOf(row * rowsPerFile)), Read.latest());
            lookups.add(startNanos);
        }
    }

    private boolean isExact(Table table, ParcelSource source) {
        Verification verified = table.index("id").verify();
        try (Rows last = table.index("id").lookup(Match.equalTo(source.lastId()));
                Rows first = table.index("id").lookup(Match.equalTo(ParcelSource.idOf(0)))) {
            return verified.exact()
                    && verified.rows() == source.liveRows()
                    && last.stream().count() == 1
                    && first.stream().count() == (deletes ? 0 : 1);
        }
    }

    private static void signal(String signal, LocalCluster cluster) throws IOException {
        String pids = cluster.running().stream()
                .map(node -> String.valueOf(node.pid()))
                .collect(Collectors.joining(" "));
        new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pids)
                .start()
                .onExit()
                .join();
    }

    static double sum(LocalCluster cluster, String metric) {
        return cluster.nodes().stream()
                .mapToDouble(node -> Scrape.sum(node.url(), metric))
                .sum();
    }
}
