package io.tidemark.interop;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.SystemScheduler;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.interop.source.RestCatalogServer;
import io.tidemark.interop.source.Scrape;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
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
    private static final Map<String, String> TABLES = new LinkedHashMap<>();

    static {
        TABLES.put("plain", "source." + EventTables.PLAIN);
        TABLES.put("own", "fresh.default.own");
        TABLES.put("followed", "fresh.default.followed");
    }

    /** Has about 1.3 rows for each file, and so is in three quarters of them. */
    private static final int RANK = 6_500;

    private record Run(Spark.Result result, double clientBytes, double nodeBytes, double cpuMillis) {}

    @Option(names = "--dir", required = true, description = "An empty folder for the cluster.")
    private Path dir;

    @Option(names = "--data", required = true, description = "Where the table's files are, or are generated.")
    private Path data;

    @Option(names = "--day-files", description = "Of 131,072 rows, for each of 32 days.")
    private int dayFiles = 72;

    @Option(names = "--wide-files", description = "How many of them have rows of 4 KB.")
    private int wideFiles = 2;

    @Option(names = "--include", split = ",", description = "Columns that the postcode index covers.")
    private List<String> include = List.of();

    @Option(names = "--only", description = "A pattern for the names of the queries to run.")
    private String only = ".*";

    @Option(names = "--queries", description = "Of each kind on each table, after one that warms up.")
    private int queries = 3;

    @Option(names = "--commits-per-second", description = "Of 9,000 rows, to the plain table and to the import.")
    private double rate = 1;

    @Option(names = "--cores", description = "Spark's.")
    private int cores = 8;

    @Option(names = "--set", description = "A setting for the nodes.")
    private List<String> settings = new ArrayList<>();

    @Option(names = "--seed")
    private long seed = 1;

    private final ObjectNode report = Json.object();
    private boolean ok = true;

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
            try (TidemarkClient client = InteropBench.connect(cluster);
                    Spark spark =
                            new Spark(HOME.resolve("interop/spark/run"), url, cores, Files.createDirectories(data))) {
                EventTables tables = new EventTables(generated(spark), writers, client);
                buildIndexes(client);
                nameCatalog(spark, "source", catalog.uri());
                nameCatalog(spark, "fresh", url + "/iceberg");
                underIngest(tables, () -> {
                    queries().forEach((name, sql) -> compare(spark, cluster, name, sql));
                    python(catalog.uri(), url);
                    return true;
                });
            } finally {
                cluster.down();
            }
        }
        System.out.println(report.put("ok", ok));
        return ok ? 0 : 1;
    }

    /** By name, the text of the query of each round, with %1$s for the table. Each round asks for other values. */
    private Map<String, IntFunction<String>> queries() {
        Map<String, IntFunction<String>> all = new LinkedHashMap<>();
        String byStatus = "SELECT status, count(*) FROM %1$s WHERE ";
        all.put("postcode_rows", round -> "SELECT * FROM %1$s WHERE " + postcodeIs(RANK + round));
        all.put("postcode_by_status", round -> byStatus + postcodeIs(RANK + 100 + round) + " GROUP BY status");
        all.put("rare_postcode_rows", round -> "SELECT * FROM %1$s WHERE " + postcodeIs(700_000 + round));
        all.put("common_postcode_by_status", round -> byStatus + postcodeIs(200 + round) + " GROUP BY status");
        all.put("commonest_postcode_by_status", round -> byStatus + postcodeIs(round) + " GROUP BY status");
        all.put(
                "prefix_by_status",
                round -> byStatus + "postcode LIKE '"
                        + EventTables.postcode(RANK + 200 + round).replaceAll("..$", "") + "%%' GROUP BY status");
        all.put(
                "postcode_in_a_week",
                round -> "SELECT * FROM %1$s WHERE " + postcodeIs(50 + round) + " AND " + days(2 + round, 7));
        all.put("one_day_by_status", round -> byStatus + days(2 + round, 1) + " GROUP BY status");
        all.put("one_week_by_status", round -> byStatus + days(2 + round, 7) + " GROUP BY status");
        all.put(
                "join_with_depots",
                round -> "SELECT id %% 7, sum(weight_grams) FROM %1$s JOIN range(401) ON depot_id = id WHERE "
                        + days(2 + round, 7) + " GROUP BY 1");
        all.put(
                "self_join",
                round -> "SELECT count(*) FROM (SELECT shipment_id FROM %1$s WHERE " + postcodeIs(RANK + 300 + round)
                        + ") JOIN (SELECT shipment_id FROM %1$s WHERE " + days(2 + round, 1) + ") USING (shipment_id)");
        all.put("all_days_by_status", _ -> byStatus + days(0, EventTables.DAYS) + " GROUP BY status");
        all.keySet().removeIf(name -> !name.matches(only));
        return all;
    }

    private static String postcodeIs(int rank) {
        return "postcode = '" + EventTables.postcode(rank) + "'";
    }

    private static String days(int first, int count) {
        return "event_time >= TIMESTAMP '%s' AND event_time < TIMESTAMP '%s'"
                .formatted(
                        EventTables.START.plus(Duration.ofDays(first)),
                        EventTables.START.plus(Duration.ofDays(first + count)));
    }

    private Path generated(Spark spark) throws IOException {
        Path table = data.toAbsolutePath().resolve("lake/db/events");
        if (!Files.exists(table)) {
            String script = Files.readString(HOME.resolve("interop/spark/events.sql"))
                    .replaceAll("(?m)^--.*", "")
                    .replace("${day_files}", String.valueOf(dayFiles))
                    .replace("${wide_files}", String.valueOf(wideFiles))
                    .replace("${seed}", String.valueOf(seed));
            spark.sql("SET spark.sql.defaultCatalog=lake");
            Arrays.stream(script.strip().split(";")).forEach(spark::sql);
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

    private void underIngest(EventTables tables, Callable<?> work) throws IOException {
        try (SystemScheduler scheduler = new SystemScheduler()) {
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
                work.call();
            } catch (Exception e) {
                throw new IOException(e);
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

    /** The tables take turns, and a different one goes first in each round. */
    private void compare(Spark spark, LocalCluster cluster, String name, IntFunction<String> sql) {
        Map<String, List<Run>> runs = new LinkedHashMap<>();
        List<String> tables = List.copyOf(TABLES.keySet());
        for (int round = 0; round <= queries; round++) {
            Set<List<String>> answers = new HashSet<>();
            for (int turn = 0; turn < tables.size(); turn++) {
                String table = tables.get((round + turn) % tables.size());
                double clientBytes = spark.bytesRead();
                double nodeBytes = bytesOf(cluster);
                long cpuMillis = cpuMillis(spark, cluster);
                Spark.Result result = spark.sql(sql.apply(round).formatted(TABLES.get(table)));
                runs.computeIfAbsent(table, _ -> new ArrayList<>())
                        .add(new Run(
                                result,
                                spark.bytesRead() - clientBytes,
                                bytesOf(cluster) - nodeBytes,
                                cpuMillis(spark, cluster) - cpuMillis));
                answers.add(result.rows().stream().map(List::toString).sorted().toList());
            }
            ok &= answers.size() == 1;
        }
        runs.forEach((table, all) -> report.withObject("/spark/" + name + "/" + table)
                .put("first_ms", Math.round(all.getFirst().result().millis()))
                .put("ms", median(all, run -> run.result().millis()))
                .put("cpu_ms", median(all, Run::cpuMillis))
                .put("rows", median(all, run -> run.result().rows().size()))
                .put("files", median(all, run -> run.result().plannedFiles()))
                .put("client_kb", median(all, run -> run.clientBytes() / 1000))
                .put("nodes_kb", median(all, run -> run.nodeBytes() / 1000)));
        System.err.println(name + " " + report.at("/spark/" + name));
    }

    private static long median(List<Run> runs, ToDoubleFunction<Run> figure) {
        double[] timed = runs.stream().skip(1).mapToDouble(figure).sorted().toArray();
        return Math.round(timed[timed.length / 2]);
    }

    /** Of Spark and all the nodes. */
    private static long cpuMillis(Spark spark, LocalCluster cluster) {
        return Stream.concat(Stream.of(spark.process()), cluster.running().stream())
                .mapToLong(process ->
                        process.info().totalCpuDuration().orElseThrow().toMillis())
                .sum();
    }

    private static double bytesOf(LocalCluster cluster) {
        return cluster.nodes().stream()
                .mapToDouble(node -> Scrape.sum(node.url(), "tidemark_store_bytes_total"))
                .sum();
    }

    private void python(String sourceUri, String serverUrl) throws IOException {
        if ("pyiceberg".matches(only)) {
            ProcessBuilder python = new ProcessBuilder(
                            HOME.resolve("interop/pyiceberg/run").toString(), "time_postcodes.py", sourceUri, serverUrl)
                    .redirectError(ProcessBuilder.Redirect.INHERIT);
            for (int round = 0; round <= queries; round++) {
                python.command().add(EventTables.postcode(RANK + 400 + round));
                python.command().add(EventTables.postcode(RANK + 500 + round));
            }
            Process process = python.start();
            report.set(
                    "pyiceberg",
                    Json.parse(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8)));
            ok &= process.onExit().join().exitValue() == 0;
        }
    }
}
