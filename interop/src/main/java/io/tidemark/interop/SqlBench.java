package io.tidemark.interop;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SystemScheduler;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.interop.source.RestCatalogServer;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.iceberg.rest.RESTCatalog;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "sql",
        description =
                "Times queries in stock Spark and PyIceberg on a plain Iceberg table, its follower and an import, under ingest.")
final class SqlBench implements Callable<Integer> {
    private static final Path HOME = Path.of(System.getProperty("tidemark.home", "."));

    @Option(names = "--dir", required = true, description = "An empty folder for the cluster.")
    private Path dir;

    @Option(names = "--data", required = true, description = "Where the table's files are, or are generated.")
    private Path data;

    @Option(names = "--day-files", description = "Of 131,072 rows, for each of 32 days.")
    private int dayFiles = 72;

    @Option(names = "--wide-files", description = "How many of them have rows of 4 KB.")
    private int wideFiles = 8;

    @Option(names = "--include", split = ",", description = "Columns that the postcode index covers.")
    private List<String> include = List.of();

    @Option(names = "--only", description = "A pattern for the names of the queries to run.")
    private String only = ".*";

    @Option(names = "--queries", description = "The fewest of each kind on each table, after one that warms up.")
    private int queries = 3;

    @Option(
            names = "--seconds",
            description = "Short queries warm up for a third of this, and are repeated for this long.")
    private int seconds = 30;

    @Option(
            names = "--old-updates",
            description = "Rows of old files that are updated before each query of the last part.")
    private int oldUpdates = 200;

    @Option(names = "--commits-per-second", description = "Of 9,000 rows, to the plain table and to the import.")
    private double rate = 1;

    @Option(names = "--cores", description = "Spark's.")
    private int cores = 8;

    @Option(names = "--set", description = "A setting for the nodes.")
    private List<String> settings = new ArrayList<>();

    @Option(names = "--seed")
    private long seed = 1;

    /** One for each table, since a query would otherwise gain from the code that Spark compiled for another table's. */
    private final Map<Comparison.Table, QueryShell> sparks = new EnumMap<>(Comparison.Table.class);

    private final Map<Comparison.Table, QueryShell> pythons = new EnumMap<>(Comparison.Table.class);
    private final ObjectNode report = Json.object();
    private final List<Comparison> comparisons = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        Path warehouse = dir.toAbsolutePath().resolve("warehouse");
        try (RestCatalogServer catalog = new RestCatalogServer(dir.resolve("catalog"), warehouse.toString());
                RESTCatalog writers = StockClients.connect("lake", catalog.uri(), Map.of())) {
            LocalCluster cluster = LocalCluster.up(ClusterOptions.builder(dir.resolve("cluster"))
                    .workers(2)
                    .slots(4)
                    .serverHeapMib(3072)
                    .workerHeapMib(3072)
                    .allow(data.toUri().toString())
                    .allow(warehouse.toUri().toString())
                    .catalog("lake", catalog.restProperties(dir.resolve("lake.properties")))
                    .nodeArguments(
                            settings.stream().map(setting -> "--set=" + setting).toList())
                    .build());
            String url = cluster.serverUrls().getFirst();
            try (SystemScheduler scheduler = new SystemScheduler();
                    TidemarkClient client = InteropBench.connect(cluster)) {
                EventTables tables = new EventTables(generated(url), writers, client, scheduler);
                buildIndexes(client);
                for (Comparison.Table table : Comparison.Table.values()) {
                    Path folder = Files.createDirectories(dir.resolve(table.address));
                    Spark spark = new Spark(HOME.resolve("interop/spark/run"), url, cores, folder);
                    sparks.put(table, spark);
                    pythons.put(table, python(catalog.uri(), url, folder));
                    nameCatalog(spark, "source", catalog.uri());
                    nameCatalog(spark, "fresh", url + "/iceberg");
                }
                Turns turns = new Turns(scheduler, cluster, queries, Duration.ofSeconds(seconds));
                underIngest(scheduler, tables, () -> ask(turns, tables));
            } finally {
                cluster.down();
                for (QueryShell shell : Stream.concat(sparks.values().stream(), pythons.values().stream())
                        .toList()) {
                    shell.close();
                }
            }
        }
        System.out.println(Comparison.HEADING);
        comparisons.forEach(comparison -> System.out.println(comparison.row()));
        comparisons.forEach(comparison -> report.set(comparison.name(), comparison.toJson()));
        boolean ok = comparisons.stream().allMatch(Comparison::agreed);
        System.out.println(report.put("ok", ok));
        return ok ? 0 : 1;
    }

    /** The short queries come first, since the plain table's metadata grows with every commit. */
    private void ask(Turns turns, EventTables tables) {
        for (EventQuery query : chosen(EventQuery.OF_DAYS)) {
            note(turns.compare(sparks, query, () -> {}));
        }
        for (EventQuery query : chosen(EventQuery.OF_PYICEBERG)) {
            note(turns.compare(pythons, query, () -> {}));
        }
        for (EventQuery query : chosen(EventQuery.OF_POSTCODES)) {
            note(turns.compare(sparks, query, () -> {}));
        }
        List<EventQuery> last = chosen(EventQuery.AFTER_OLD_UPDATES);
        if (!last.isEmpty()) {
            // This leaves dead rows in nearly every file.
            tables.updateOldRows(4 * dayFiles * EventTables.DAYS);
        }
        for (EventQuery query : last) {
            note(turns.compare(sparks, query, () -> tables.updateOldRows(oldUpdates)));
        }
    }

    private List<EventQuery> chosen(List<EventQuery> all) {
        return all.stream().filter(query -> query.name().matches(only)).toList();
    }

    private void note(Comparison comparison) {
        comparisons.add(comparison);
        System.err.println(comparison.row());
    }

    private QueryShell python(String sourceUri, String serverUrl, Path folder) throws IOException {
        String launcher = HOME.resolve("interop/pyiceberg/run").toString();
        return new QueryShell(
                new ProcessBuilder(launcher, "postcode_shell.py", sourceUri, serverUrl + "/iceberg"),
                folder.resolve("python.log"));
    }

    private Path generated(String url) throws IOException {
        Path table = data.toAbsolutePath().resolve("lake/db/events");
        if (!Files.exists(table)) {
            String script = Files.readString(HOME.resolve("interop/spark/events.sql"))
                    .replaceAll("(?m)^--.*", "")
                    .replace("${day_files}", String.valueOf(dayFiles))
                    .replace("${wide_files}", String.valueOf(wideFiles))
                    .replace("${seed}", String.valueOf(seed));
            try (Spark spark =
                    new Spark(HOME.resolve("interop/spark/run"), url, cores, Files.createDirectories(data))) {
                spark.sql("SET spark.sql.defaultCatalog=lake");
                Arrays.stream(script.strip().split(";")).forEach(spark::sql);
            }
        }
        return table;
    }

    private void buildIndexes(TidemarkClient client) {
        IndexDefinition postcode = IndexDefinition.of("postcode", "postcode");
        for (String table : List.of("own", "followed")) {
            client.table(table)
                    .createIndex(include.isEmpty() ? postcode : postcode.including(include.toArray(String[]::new)))
                    .awaitReady();
        }
        client.table("own")
                .createIndex(IndexDefinition.of("key", "shipment_id"))
                .awaitReady();
    }

    /** With no cache each query loads the table's latest snapshot. */
    private static void nameCatalog(Spark spark, String name, String uri) {
        String prefix = "spark.sql.catalog." + name;
        spark.sql("SET " + prefix + "=org.apache.iceberg.spark.SparkCatalog");
        Map.of("type", "rest", "uri", uri, "cache-enabled", "false")
                .forEach((key, value) -> spark.sql("SET `" + prefix + "." + key + "`=" + value));
    }

    private void underIngest(Scheduler scheduler, EventTables tables, Runnable work) {
        CompletableFuture<Boolean> stop = new CompletableFuture<>();
        long startNanos = scheduler.nanoTime();
        CompletableFuture<Long> commits = scheduler.fork(() -> {
            long done = 0;
            do {
                tables.ingest();
            } while (!scheduler.awaitDone(
                    stop, Duration.ofMillis((long) (++done * 1000 / rate)).minus(scheduler.since(startNanos))));
            return done;
        });
        try {
            work.run();
        } finally {
            stop.complete(true);
            report.put(
                    "commits_per_second",
                    1000.0
                            * scheduler.await(commits)
                            / scheduler.since(startNanos).toMillis());
        }
    }
}
