package io.tidemark.interop;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.format.run.Layout;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.interop.source.Scrape;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "spark-extension",
        description = "Times filters, joins and MERGE in Spark with and without the extension, by turns on one table.")
final class SparkExtensionBench implements Callable<Integer> {
    private static final Path HOME = Path.of(System.getProperty("tidemark.home", "."));
    private static final String COLUMNS =
            "shipment_id, event_seq, postcode, status, event_time, depot_id, weight_grams";
    private static final int DAYS = EventTables.DAYS;
    private static final int WARM_UPS = 15;

    /** All merge on read. Hudi has its own record index and no extension. */
    enum Format {
        ICEBERG("lake.db.events", "iceberg TBLPROPERTIES ('write.merge.mode'='merge-on-read')"),
        DELTA(
                "spark_catalog.default.events",
                "delta LOCATION '${env:LAKE}/events' TBLPROPERTIES ('delta.enableDeletionVectors'='true')"),
        HUDI(
                "spark_catalog.default.events",
                "hudi LOCATION '${env:LAKE}/events' TBLPROPERTIES (type='mor', primaryKey='shipment_id')");

        final String table;
        final String definition;

        Format(String table, String definition) {
            this.table = table;
            this.definition = definition;
        }
    }

    enum Query {
        POSTCODE,
        COMMON_POSTCODE,
        COVERED_JOIN,
        JOIN,
        LARGE_SIDE,
        NO_INDEX,
        MERGE
    }

    @Option(
            names = "--dir",
            required = true,
            description = "A folder for the table and the cluster. A later run on Iceberg or Delta uses them again.")
    private Path dir;

    @Option(names = "--format")
    private Format format = Format.ICEBERG;

    @Option(names = "--day-files", description = "For each of 32 days.")
    private int dayFiles = 9;

    @Option(names = "--file-rows", description = "A multiple of 131,072.")
    private int fileRows = 1 << 20;

    @Option(
            names = "--convert",
            description =
                    "For Delta: takes the Parquet files in DIR/lake/events, such as a run on Iceberg wrote before its merges.")
    private boolean convert;

    @Option(names = "--queries", split = ",")
    private List<Query> queries = List.of(Query.values());

    @Option(names = "--keys", description = "Of each join and MERGE. A tenth of them are new.")
    private int keys = 1000;

    @Option(names = "--rounds", description = "Timed ones, each with other values.")
    private int rounds = 3;

    @Option(names = "--cores", description = "Spark's. SPARK_HEAP sets its heap.")
    private int cores = Runtime.getRuntime().availableProcessors();

    @Option(names = "--heap-mib", description = "The server's, and the worker's.")
    private int heapMib = 8192;

    private final ObjectNode report = Json.object();
    private int sides;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (new ProcessBuilder(HOME.resolve("interop/spark/run").toString(), "--install")
                        .inheritIO()
                        .start()
                        .waitFor()
                != 0) {
            return 1;
        }
        Path lake = Files.createDirectories(dir.resolve("lake")).toRealPath();
        try (Stream<Path> earlier = Files.list(Files.createDirectories(lake.resolve("sides")))) {
            sides = (int) earlier.count();
        }
        report.put("format", format.name()).put("rows", rows());
        if (format == Format.HUDI) {
            timeHudi();
        } else {
            LocalCluster cluster = LocalCluster.up(ClusterOptions.builder(dir.resolve("cluster"))
                    .servers(1)
                    .workers(1)
                    .slots(Math.min(cores, heapMib / 512))
                    .serverHeapMib(heapMib)
                    .workerHeapMib(heapMib)
                    .allow(lake.toUri().toString())
                    .catalog(
                            "lake", Files.writeString(dir.resolve("lake.properties"), "type=hadoop\nwarehouse=" + lake))
                    .build());
            try (Spark stock = start("stock", cluster, "");
                    Spark extended = start("extended", cluster, Spark.jarsWithExtension(HOME, _ -> true));
                    TidemarkClient client = InteropBench.connect(cluster)) {
                if (client.tableNames().isEmpty()) {
                    generate(stock);
                    var unused = format == Format.DELTA
                            ? client.followDelta(
                                    "events", lake.resolve("events").toUri().toString(), null)
                            : client.follow("events", "lake", "db.events", null);
                }
                if (format == Format.DELTA) {
                    List.of(stock, extended)
                            .forEach(spark -> spark.sql("CREATE TABLE IF NOT EXISTS " + format.table
                                    + " USING delta LOCATION '${env:LAKE}/events'"));
                }
                for (Query query : queries) {
                    compare(
                            query,
                            client.table("events"),
                            new Contestant("stock", stock, null),
                            new Contestant("extended", extended, cluster));
                }
            } finally {
                cluster.down();
            }
        }
        System.out.println(report.put("ok", true));
        return 0;
    }

    private long rows() {
        return (long) DAYS * dayFiles * fileRows;
    }

    /** @param jars empty for the usual ones */
    private Spark start(String name, LocalCluster cluster, String jars) throws IOException {
        Path folder = Files.createDirectories(dir.resolve(name));
        Spark spark = new Spark(
                HOME.resolve("interop/spark/run"),
                cluster.serverUrls().getFirst(),
                cores,
                folder,
                Map.of("LAKE", dir.resolve("lake").toRealPath().toString(), "ENGINE_CLASSPATH", jars));
        List.of(
                        "spark.sql.defaultCatalog=spark_catalog",
                        "spark.sql.adaptive.enabled=true",
                        "spark.sql.shuffle.partitions=200",
                        "spark.sql.parquet.compression.codec=zstd",
                        "`spark.sql.catalog.lake.cache-enabled`=false")
                .forEach(setting -> spark.sql("SET " + setting));
        return spark;
    }

    private void generate(QueryShell spark) throws IOException {
        if (convert) {
            spark.sql("CONVERT TO DELTA parquet.`${env:LAKE}/events` NO STATISTICS");
            spark.sql(
                    "ALTER TABLE delta.`${env:LAKE}/events` SET TBLPROPERTIES ('delta.enableDeletionVectors'='true')");
            return;
        }
        String script = Files.readString(HOME.resolve("interop/spark/events.sql"))
                .replace("${day_files}", String.valueOf(fileRows / 131_072 * dayFiles))
                .replace("${seed}", "1");
        Arrays.stream(script.split(";"))
                .filter(statement -> statement.contains("TEMPORARY VIEW"))
                .forEach(spark::sql);
        spark.sql("CREATE TABLE %s USING %s AS SELECT /*+ COALESCE(%d) */ %s FROM narrow"
                .formatted(format.table, format.definition, DAYS * dayFiles, COLUMNS));
    }

    private void compare(Query query, Table table, Contestant stock, Contestant extended) {
        keepOnly(
                table,
                switch (query) {
                    case POSTCODE, COMMON_POSTCODE -> IndexDefinition.of("postcode", "postcode");
                    case COVERED_JOIN ->
                        IndexDefinition.of("covering", "shipment_id").including("status", "event_time");
                    default -> IndexDefinition.of("id", "shipment_id").layout(Layout.HASH);
                });
        String from = " FROM " + format.table + " t";
        String join = from + " JOIN %s s ON t.shipment_id = s.shipment_id";
        List<Contestant> both = List.of(stock, extended);
        switch (query) {
            case POSTCODE ->
                selective(
                        query,
                        both,
                        round -> "SELECT *" + from + " WHERE postcode = '" + EventTables.postcode(150_000 + round)
                                + "'");
            case COMMON_POSTCODE ->
                byTurns(
                        query,
                        both,
                        rounds,
                        _ -> "SELECT sum(depot_id)" + from + " WHERE postcode = '" + EventTables.postcode(0) + "'");
            case COVERED_JOIN ->
                selective(
                        query,
                        both,
                        _ -> "SELECT t.shipment_id, t.status, t.event_time"
                                + join.formatted(side(stock.spark, "join", keys)));
            case JOIN -> selective(query, both, _ -> "SELECT t.*" + join.formatted(side(stock.spark, "join", keys)));
            case LARGE_SIDE -> {
                String large = side(stock.spark, "join", 200_000);
                byTurns(query, both, rounds, _ -> "SELECT sum(t.depot_id)" + join.formatted(large));
            }
            // It is short, and a few percent must show.
            case NO_INDEX ->
                byTurns(
                        query,
                        both,
                        3 * rounds,
                        round -> "SELECT count(*)" + from + " WHERE weight_grams = " + (round + 7));
            case MERGE -> timeMerges(extended, both);
        }
    }

    private static void keepOnly(Table table, IndexDefinition wanted) {
        List<String> present =
                table.info().indexes().stream().map(index -> index.name()).toList();
        if (!present.contains(wanted.name())) {
            present.forEach(name -> table.index(name).drop());
            table.createIndex(wanted).awaitReady();
        }
    }

    /** Only the extended Spark, which is the last, needs many queries to warm its code up. */
    private void selective(Query query, List<Contestant> both, IntFunction<String> text) {
        for (int round = rounds; round < rounds + WARM_UPS; round++) {
            both.getLast().spark.sql(text.apply(round));
        }
        byTurns(query, both, rounds, text);
    }

    /** A first round on two days of the table is not timed. */
    private void byTurns(Query query, List<Contestant> both, int timedRounds, IntFunction<String> text) {
        String name = query.name().toLowerCase(Locale.ROOT);
        for (int round = -1; round < timedRounds; round++) {
            boolean timed = round >= 0;
            String sql = text.apply(round) + (timed ? "" : " AND t.event_time < TIMESTAMP '2027-01-03'");
            long answers = (round % 2 == 0 ? both : both.reversed())
                    .stream()
                            .map(contestant -> timed ? contestant.time(name, sql) : contestant.spark.sql(sql))
                            .map(result -> result.rows().stream()
                                    .map(Object::toString)
                                    .sorted()
                                    .toList())
                            .distinct()
                            .count();
            if (answers != 1) {
                throw new IllegalStateException("The answers differ: " + sql);
            }
        }
    }

    /** The first contestant checks the table afterwards, by a scan. */
    private void timeMerges(Contestant indexed, List<Contestant> contestants) {
        for (int warmUp = 0; warmUp < 3; warmUp++) {
            indexed.spark.sql(merge(indexed.spark));
        }
        for (int round = 0; round < rounds; round++) {
            for (Contestant contestant : contestants) {
                contestant.time("merge", merge(contestant.spark));
            }
            // Stock Spark shuffles the whole table, and deletes those files only after a collection.
            contestants.getFirst().spark.sql("SELECT reflect('java.lang.System', 'gc')");
        }
        QueryShell spark = contestants.getFirst().spark;
        String digest = "SELECT %s, count_if(status = 'merged'), bit_xor(IF(status = 'merged', xxhash64(" + COLUMNS
                + "), 0)) FROM ";
        var expected = spark.sql(
                        digest.formatted(rows() + " + count_if(event_seq < 0)") + "parquet.`${env:LAKE}/sides/merge-*`")
                .rows();
        var found = spark.sql(digest.formatted("count(*)") + format.table).rows();
        if (!found.equals(expected)) {
            throw new IllegalStateException("After the merges the table has " + found + " and not " + expected);
        }
    }

    private String merge(QueryShell spark) {
        return "MERGE INTO " + format.table + " t USING (SELECT * FROM " + side(spark, "merge", keys)
                + ") s ON t.shipment_id = s.shipment_id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *";
    }

    /** Writes a Parquet file of rows whose keys lie all over the table, and are in no other side. */
    private String side(QueryShell spark, String use, int count) {
        String folder = "${env:LAKE}/sides/" + use + "-" + ++sides;
        long first = sides * 200_000L;
        spark.sql("""
                INSERT OVERWRITE DIRECTORY '%s' USING parquet
                SELECT concat_ws('-', substr(hex, 1, 8), substr(hex, 9, 4), substr(hex, 13, 4), substr(hex, 17, 4), substr(hex, 21)) shipment_id,
                IF(pmod(id, 10) = 0, -1, 9) event_seq, 'ZZ1 1ZZ' postcode, 'merged' status, timestamp_seconds(1798761600 + id) event_time,
                1 depot_id, int(id) weight_grams
                FROM (SELECT id, md5(concat('1-', IF(pmod(id, 10) = 0, -id, pmod(id * 2654435761, %d)))) hex FROM range(%d, %d, 1, 1))
                """.formatted(folder, rows(), first, first + count));
        return "parquet.`" + folder + "`";
    }

    private void timeHudi() throws IOException {
        ProcessBuilder command = new ProcessBuilder(
                HOME.resolve("interop/hudi/run").toAbsolutePath().toString(), String.valueOf(cores));
        command.directory(dir.toFile())
                .environment()
                .put("LAKE", dir.resolve("lake").toRealPath().toString());
        try (QueryShell spark = new QueryShell(command, dir.resolve("hudi.log"))) {
            generate(spark);
            spark.sql("CREATE INDEX record_index ON " + format.table + " (shipment_id)");
            spark.sql("SET hoodie.index.type=GLOBAL_RECORD_LEVEL_INDEX");
            spark.sql("SET hoodie.metadata.global.record.level.index.enable=true");
            if (!Files.isDirectory(dir.resolve("lake/events/.hoodie/metadata/record_index"))) {
                throw new IllegalStateException("Hudi has built no record index");
            }
            Contestant hudi = new Contestant("hudi", spark, null);
            timeMerges(hudi, List.of(hudi));
        }
    }

    private final class Contestant {
        private final String name;
        private final QueryShell spark;
        private final @Nullable LocalCluster cluster;

        Contestant(String name, QueryShell spark, @Nullable LocalCluster cluster) {
            this.name = name;
            this.spark = spark;
            this.cluster = cluster;
        }

        QueryShell.Result time(String query, String sql) {
            double ownBytes = spark.bytesRead();
            double nodeBytes = bytesOfNodes();
            QueryShell.Result result = spark.sql(sql);
            ObjectNode figures = report.withObjectProperty(query).withObjectProperty(name);
            figures.withArrayProperty("ms").add(Math.round(result.millis()));
            figures.withArrayProperty("spark_mb").add(Math.round((spark.bytesRead() - ownBytes) / 1e5) / 10.0);
            if (cluster != null) {
                figures.withArrayProperty("nodes_mb").add(Math.round((bytesOfNodes() - nodeBytes) / 1e5) / 10.0);
            }
            System.err.println(query + " " + name + " " + figures);
            return result;
        }

        private double bytesOfNodes() {
            return cluster == null
                    ? 0
                    : cluster.nodes().stream()
                            .mapToDouble(node -> Scrape.sum(node.url(), "tidemark_store_bytes_total"))
                            .sum();
        }
    }
}
