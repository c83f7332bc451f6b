package io.tidemark.interop.covered;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.bench.measure.Window;
import io.tidemark.client.Index;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.http.Json;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SystemScheduler;
import io.tidemark.interop.EventTables;
import io.tidemark.interop.InteropBench;
import io.tidemark.interop.StockClients;
import io.tidemark.interop.source.RestCatalogServer;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Stores;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.apache.iceberg.rest.RESTCatalog;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Builds one covering index at a time, and times lookups on it. */
@Command(
        name = "covered",
        description =
                "Times covered lookups under ingest, on an import of some files or on the follower of a table of them.")
public final class CoveredBench implements Callable<Integer> {
    private static final int FAULTS_SHOWN = 10;
    private static final Duration IDLE = Duration.ofSeconds(4);

    private enum Kind {
        POSTCODE,
        KEY
    }

    @Option(names = "--dir", required = true, description = "An empty folder for the cluster.")
    private Path dir;

    @Option(
            names = "--data",
            required = true,
            description = "A folder with the files of `sql --data`, or copies by another writer.")
    private Path data;

    @Option(names = "--files", description = "Use only this many of them.")
    private int files = Integer.MAX_VALUE;

    @Option(names = "--followed", description = "Follow an Iceberg table of the files, in place of importing them.")
    private boolean followed;

    @Option(names = "--indexes", split = ",")
    private List<Kind> kinds = List.of(Kind.values());

    @Option(names = "--readings", split = ",", description = "Of latest, older and lagging.")
    private List<Asker.Reading> readings = List.of(Asker.Reading.LATEST, Asker.Reading.OLDER);

    @Option(names = "--commits-per-second", description = "Of 9,000 rows.")
    private double commitRate = 200 / 30.0;

    @Option(names = "--postcode-rows")
    private int postcodeRows = 10_000;

    @Option(names = "--postcodes-per-second")
    private double postcodeRate = 10;

    @Option(names = "--keys-per-second")
    private double keyRate = 500;

    @Option(names = "--warm-seconds")
    private int warmSeconds = 20;

    @Option(names = "--seconds", description = "Of each timed window.")
    private int seconds = 10;

    @Option(names = "--windows", description = "For each index and reading.")
    private int windows = 3;

    @Option(names = "--server-jvm", description = "An option for the server's JVM.")
    private List<String> serverJvmOptions = new ArrayList<>();

    private final ObjectNode report = Json.object();

    @Override
    public Integer call() throws IOException {
        Path lake = Files.createDirectories(dir.toAbsolutePath().resolve("lake"));
        try (SystemScheduler scheduler = new SystemScheduler();
                RestCatalogServer catalog = new RestCatalogServer(dir.resolve("catalog"), lake.toString());
                RESTCatalog writers = StockClients.connect("lake", catalog.uri(), Map.of())) {
            SourceData source = SourceData.in(data.toAbsolutePath(), files, scheduler);
            Shipments shipments = new Shipments(source, postcodeRows, EventTables::postcode, scheduler);
            report.put("rows", source.rows()).put("followed", followed);
            LocalCluster cluster = LocalCluster.up(ClusterOptions.builder(dir.resolve("cluster"))
                    .slots(8)
                    .serverHeapMib(3072)
                    .serverJvmOptions(serverJvmOptions)
                    .workerHeapMib(6144)
                    .allow(source.folder().toUri().toString())
                    .allow(lake.toUri().toString())
                    .catalog("lake", catalog.restProperties(dir.resolve("lake.properties")))
                    .build());
            try (TidemarkClient client = InteropBench.connect(cluster);
                    ObjectStore store = Stores.open(client.storeConfig())) {
                Target target = followed
                        ? new FollowedTarget(client, source, writers)
                        : new OwnTarget(client, source, store, lake);
                measure(target, shipments, cluster, scheduler);
            } finally {
                cluster.down();
            }
        }
        System.out.println(report);
        return report.path("ok").asBoolean() ? 0 : 1;
    }

    private void measure(Target target, Shipments shipments, LocalCluster cluster, Scheduler scheduler) {
        Feed feed = new Feed(target, shipments, commitRate, scheduler);
        Asker asker = new Asker(target, feed, scheduler);
        try {
            for (Kind kind : kinds) {
                Index index = build(target.table(), kind);
                time(
                        index,
                        kind,
                        kind == Kind.KEY ? shipments::anyKey : shipments::anyPostcode,
                        asker,
                        feed,
                        cluster,
                        scheduler);
                index.drop();
                target.table().clean(null);
            }
        } finally {
            feed.stop();
        }
        List<String> faults = asker.faults();
        report.put("commits", feed.lastBatch(Duration.ZERO))
                .put("answers", asker.answers())
                .put("faults", faults.size())
                .putPOJO("first_faults", faults.stream().limit(FAULTS_SHOWN).toList())
                .put("ok", faults.isEmpty());
    }

    private Index build(Table table, Kind kind) {
        long startNanos = System.nanoTime();
        Index index = table.createIndex(
                kind == Kind.KEY
                        ? IndexDefinition.of(nameOf(kind), "shipment_id").including("status", "event_time")
                        : IndexDefinition.of(nameOf(kind), "postcode")
                                .including(Digest.COLUMNS.toArray(String[]::new)));
        index.awaitReady();
        report.withObject(nameOf(kind))
                .put("build_seconds", Window.since(startNanos).seconds());
        table.clean(null);
        return index;
    }

    private void time(
            Index index,
            Kind kind,
            Function<RandomGenerator, Subject> subjects,
            Asker asker,
            Feed feed,
            LocalCluster cluster,
            Scheduler scheduler) {
        double rate = kind == Kind.KEY ? keyRate : postcodeRate;
        asker.run(index, subjects, Asker.Reading.LATEST, rate, Duration.ofSeconds(warmSeconds));
        for (int i = 0; i < windows; i++) {
            double coresForIngest = coresWhileIdle(cluster, scheduler);
            for (Asker.Reading reading : readings) {
                long startNanos = System.nanoTime();
                Duration cpuBefore = serverCpu(cluster);
                Asker.Figures figures = asker.run(index, subjects, reading, rate, Duration.ofSeconds(seconds));
                ObjectNode window = report.withObject(nameOf(kind))
                        .withArray(nameOf(reading))
                        .addObject()
                        .putPOJO("lookups", figures)
                        .putPOJO("write_ms", feed.writes().within(Window.since(startNanos)))
                        .put(
                                "server_cpu_ms_each",
                                (serverCpu(cluster).minus(cpuBefore).toMillis() - coresForIngest * 1000 * seconds)
                                        / figures.ms().count())
                        .put(
                                "machine_load",
                                ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
                System.err.println(nameOf(kind) + " " + nameOf(reading) + " " + window);
            }
        }
    }

    /** The server's share of ingest, which is not counted against lookups. */
    private static double coresWhileIdle(LocalCluster cluster, Scheduler scheduler) {
        Duration before = serverCpu(cluster);
        scheduler.sleep(IDLE);
        return (double) serverCpu(cluster).minus(before).toMillis() / IDLE.toMillis();
    }

    private static Duration serverCpu(LocalCluster cluster) {
        return ProcessHandle.of(cluster.servers().getFirst().pid())
                .flatMap(process -> process.info().totalCpuDuration())
                .orElseThrow();
    }

    private static String nameOf(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
