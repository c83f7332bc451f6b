package io.tidemark.interop;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.bench.lake.Lake;
import io.tidemark.bench.lake.SourceTable;
import io.tidemark.bench.rig.SourceCatalog;
import io.tidemark.bench.workload.Postcodes;
import io.tidemark.bench.workload.Rows;
import io.tidemark.bench.workload.TableShape;
import io.tidemark.bench.workload.Traffic;
import io.tidemark.bench.workload.Workload;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.run.Layout;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import io.tidemark.store.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Every answer is compared with that of the stock connector, and the first queries' also with the generator's count. */
@Command(
        name = "trino",
        description = "Times queries in Trino with and without the plugin, by turns, on one Iceberg table.")
final class TrinoBench implements Callable<Integer> {
    private static final int IDS = 1_000;
    private static final int CORES_PER_WORKER = 8;
    private static final String STOCK = "stock";
    private static final String INDEXED = "indexed";

    @Option(names = "--dir", required = true, description = "An empty folder for the table, the cluster and Trino.")
    private Path dir;

    @Option(names = "--rows")
    private long rowCount = 300_000_000;

    @Option(names = "--width", description = "NARROW rows have about 31 bytes, and WIDE ones 4 KB.")
    private TableShape.Width width = TableShape.Width.NARROW;

    @Option(names = "--seed")
    private long seed = 1;

    @Option(names = "--rounds", description = "Each has new values.")
    private int rounds = 7;

    @Option(
            names = "--warm-ups",
            description = "Untimed runs of each selective query through the plugin, with other values.")
    private int warmUps = 30;

    @Option(names = "--covering", description = "Also times a join that a covering index answers.")
    private boolean covering;

    @Option(names = "--heap-mib", description = "Of the server and of each worker. Trino's is the variable TRINO_HEAP.")
    private int heapMib = 3072;

    /** @param rows of the answer, if the generator knows */
    private record Query(String text, OptionalLong rows) {
        Query(String text) {
            this(text, OptionalLong.empty());
        }
    }

    /** @param storeBytes what Tidemark's nodes read */
    private record Run(List<String> answer, double millis, long trinoBytes, double storeBytes) {}

    private final ObjectNode report = Json.object().put("ok", true);

    @Override
    public Integer call() throws IOException {
        Path files = Files.createDirectories(dir.toAbsolutePath().resolve("lake"));
        Workload workload = new Workload(
                new TableShape(
                        seed,
                        rowCount,
                        Lake.CUSTOMER_ROWS_PER_FILE,
                        width,
                        TableShape.Key.SHIPMENT,
                        TableShape.Ids.UUID),
                Traffic.NONE);
        String catalog = new SourceCatalog(dir.toAbsolutePath()).uri();
        try (SystemScheduler scheduler = new SystemScheduler();
                SourceTable source = new SourceTable(
                        new Lake(Stores.openPlain(files.toUri()), scheduler, workload.shape()),
                        workload,
                        "lake",
                        catalog)) {
            LocalCluster cluster = LocalCluster.up(ClusterOptions.builder(dir.resolve("cluster"))
                    .servers(1)
                    .workers(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_WORKER))
                    .serverHeapMib(heapMib)
                    .workerHeapMib(heapMib)
                    .allow(files.toUri().toString())
                    .catalog(
                            "lake",
                            Files.write(
                                    dir.resolve("lake.properties"),
                                    List.of("type=jdbc", "uri=" + catalog, "warehouse=" + files)))
                    .build());
            try (TidemarkClient client = InteropBench.connect(cluster);
                    Trino trino = startTrino(cluster)) {
                trino.sql("CREATE SCHEMA stock.db");
                trino.sql("CALL stock.system.register_table('db', 'shipments', '%ssource/%s')"
                        .formatted(files.toUri(), source.name().replace('.', '/')));
                new Session(trino, cluster, workload.rows())
                        .measure(client.follow("shipments", "lake", source.name(), null));
            } finally {
                cluster.down();
            }
        }
        System.out.println(report);
        return 0;
    }

    private Trino startTrino(LocalCluster cluster) throws IOException {
        List<String> metastore = Trino.metastoreIn(dir.toAbsolutePath().resolve("metastore"));
        return new Trino(
                Path.of(System.getProperty("tidemark.home"), "interop/trino/run"),
                dir.toAbsolutePath().resolve("trino"),
                0,
                Map.of(STOCK, Trino.stock(metastore), INDEXED, Trino.indexed(metastore, cluster.serverUrls())));
    }

    private final class Session {
        private final Trino trino;
        private final LocalCluster cluster;
        private final Rows rows;
        private final Random random = new Random(seed);
        private int smallTables;

        Session(Trino trino, LocalCluster cluster, Rows rows) {
            this.trino = trino;
            this.cluster = cluster;
            this.rows = rows;
        }

        void measure(Table table) {
            build(
                    table,
                    IndexDefinition.of("id", Rows.SHIPMENT_ID).layout(Layout.HASH),
                    IndexDefinition.of("postcode", Rows.POSTCODE));
            compareSelective("postcode", this::postcode);
            compareJoin("", "t.*");
            compare("no_index", () -> new Query("SELECT count(*) FROM $T WHERE weight_grams = " + weight()));
            compare("no_index_no_file", () -> new Query("SELECT count(*) FROM $T WHERE weight_grams = -" + weight()));
            compare(
                    "half_the_postcodes",
                    () -> new Query(
                            "SELECT count(*) FROM $T WHERE recipient_postcode > 'N' AND weight_grams > " + weight()));
            for (int ids : List.of(30_000, 1_000_000)) {
                String side = smallTable("SELECT shipment_id FROM stock.db.shipments WHERE random() < %de0 / %d"
                        .formatted(ids, rowCount));
                compare("join_" + ids, () -> new Query(join("count(*), sum(t.weight_grams)", side)));
            }
            if (covering) {
                List.of("id", "postcode").forEach(index -> table.index(index).drop());
                build(table, IndexDefinition.of("id_covering", Rows.SHIPMENT_ID).including(Rows.POSTCODE, Rows.STATUS));
                compareJoin("_covered", "t.shipment_id, t.recipient_postcode, t.status");
            }
        }

        private static void build(Table table, IndexDefinition... indexes) {
            Stream.of(indexes).map(table::createIndex).toList().forEach(index -> index.awaitReady());
        }

        private void compareJoin(String suffix, String columns) {
            compareSelective("join_" + IDS + suffix, () -> fewIds(columns));
        }

        private void compareSelective(String name, Supplier<Query> queries) {
            Stream.generate(queries).limit(warmUps).forEach(query -> run(query, INDEXED));
            compare(name, queries);
        }

        /** That of a random row, so busy postcodes come more often. */
        private Query postcode() {
            int postcode = random.longs(0, rowCount)
                    .mapToInt(rows.postcodes()::of)
                    .filter(code -> code != Postcodes.NULL)
                    .findFirst()
                    .orElseThrow();
            LongStream.Builder matches = LongStream.builder();
            rows.postcodes().forEachSerial(postcode, rowCount, matches);
            return new Query(
                    "SELECT * FROM $T WHERE recipient_postcode = '%s'".formatted(Postcodes.text(postcode)),
                    OptionalLong.of(matches.build().count()));
        }

        private Query fewIds(String columns) {
            String ids = random.longs(0, rowCount)
                    .distinct()
                    .limit(IDS)
                    .mapToObj(key -> rows.keyValues(key)[0].toString())
                    .collect(Collectors.joining(","));
            return new Query(
                    join(columns, smallTable("SELECT * FROM UNNEST(split('" + ids + "', ',')) AS ids(shipment_id)")),
                    OptionalLong.of(IDS));
        }

        private static String join(String columns, String side) {
            return "SELECT " + columns + " FROM $T t JOIN $C.db." + side + " s ON t.shipment_id = s.shipment_id";
        }

        private String smallTable(String contents) {
            String name = "ids" + ++smallTables;
            trino.sql("CREATE TABLE stock.db." + name + " AS " + contents);
            return name;
        }

        private int weight() {
            return random.nextInt(50, 30_000);
        }

        /** The first round is not counted. */
        private void compare(String name, Supplier<Query> queries) {
            List<Run> stock = new ArrayList<>();
            List<Run> indexed = new ArrayList<>();
            for (int round = 0; round <= rounds; round++) {
                Query query = queries.get();
                List<Runnable> turns =
                        List.of(() -> stock.add(run(query, STOCK)), () -> indexed.add(run(query, INDEXED)));
                (round % 2 == 0 ? turns : turns.reversed()).forEach(Runnable::run);
                List<String> answer = indexed.getLast().answer();
                if (!answer.equals(stock.getLast().answer()) || query.rows().orElse(answer.size()) != answer.size()) {
                    throw new IllegalStateException("Wrong answer to " + query.text());
                }
            }
            stock.removeFirst();
            indexed.removeFirst();
            System.err.println(name + " "
                    + report.putObject(name)
                            .put("rows", median(stock, run -> run.answer().size()))
                            .put("stock_ms", times(stock))
                            .put("ms", times(indexed))
                            .put("stock_kb", median(stock, run -> run.trinoBytes() / 1e3))
                            .put("kb", median(indexed, run -> run.trinoBytes() / 1e3))
                            .put("nodes_kb", median(indexed, run -> run.storeBytes() / 1e3)));
        }

        private Run run(Query query, String catalog) {
            double before = storeBytes();
            QueryShell.Result result =
                    trino.sql(query.text().replace("$T", "$C.db.shipments").replace("$C", catalog));
            return new Run(
                    result.rows().stream().map(List::toString).sorted().toList(),
                    result.millis(),
                    trino.lastInput().bytes(),
                    storeBytes() - before);
        }

        private double storeBytes() {
            return FollowBench.sum(cluster, "tidemark_store_bytes_total");
        }
    }

    private static String times(List<Run> runs) {
        var all = runs.stream().mapToDouble(Run::millis).summaryStatistics();
        return "%d (%.0f-%.0f)".formatted(median(runs, Run::millis), all.getMin(), all.getMax());
    }

    private static long median(List<Run> runs, ToDoubleFunction<Run> figure) {
        return Math.round(runs.stream().mapToDouble(figure).sorted().toArray()[runs.size() / 2]);
    }
}
