package io.tidemark.interop;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.bench.rig.Dataset;
import io.tidemark.bench.workload.TableShape;
import io.tidemark.bench.workload.Traffic;
import io.tidemark.bench.workload.Workload;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.SystemScheduler;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import io.tidemark.store.FolderStore;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "spark",
        description = "Times a query for one shipment in stock Spark, without the index and then with it.")
final class SparkBench implements Callable<Integer> {
    private static final int ROWS_PER_FILE = 131_072;
    private static final int WARMUPS = 3;
    private static final int UPSERT_COMMITS = 20;
    private static final int ROWS_PER_UPSERT = 9_000;

    @Option(names = "--dir", required = true, description = "An empty folder for the cluster.")
    private Path dir;

    @Option(names = "--data", required = true, description = "Where the table's files are, or are generated.")
    private Path data;

    @Option(names = "--rows")
    private long rows = 300_000_000;

    @Option(names = "--queries")
    private int queries = 10;

    @Option(names = "--cores", description = "Spark's.")
    private int cores = 8;

    @Option(names = "--seed")
    private long seed = 1;

    private boolean ok = true;

    @Override
    public Integer call() throws IOException {
        TableShape shape = new TableShape(
                seed, rows, ROWS_PER_FILE, TableShape.Width.NARROW, TableShape.Key.SHIPMENT, TableShape.Ids.UUID);
        Workload workload = new Workload(shape, Traffic.NONE);
        LocalCluster cluster = LocalCluster.up(ClusterOptions.builder(dir)
                .servers(1)
                .workers(1)
                .serverHeapMib(2048)
                .workerHeapMib(4096)
                .allow(data.toUri().toString())
                .build());
        try (SystemScheduler scheduler = new SystemScheduler();
                TidemarkClient client = InteropBench.connect(cluster);
                Spark spark = new Spark(
                        Path.of(System.getProperty("tidemark.home"), "interop/spark/run"),
                        cluster.serverUrls().getFirst(),
                        cores,
                        dir)) {
            Dataset files = new Dataset(List.of(new FolderStore(data)), scheduler, workload);
            files.generate(0, 1);
            Table table = client.createTable("events", workload.rows().columns(), shape.keyColumns(), null);
            table.importFiles("import", files.uris()).instantOrThrow();
            SplittableRandom random = new SplittableRandom(seed);
            ObjectNode report = Json.object().put("rows", rows).put("files", shape.files());
            report.set("without_index", time(spark, workload, random));
            table.createIndex(IndexDefinition.of("by_id", "shipment_id")).awaitReady();
            report.set("with_index", time(spark, workload, random));
            report.put(
                    "speedup",
                    report.at("/without_index/median_ms").asDouble()
                            / report.at("/with_index/median_ms").asDouble());
            upsertUnchangedRows(table, workload, random);
            spark.sql("REFRESH TABLE default.events");
            report.set("with_index_after_upserts", time(spark, workload, random));
            QueryShell.Result count = spark.sql("SELECT count(*) FROM default.events");
            ok &= count.rows().equals(List.of(List.of(String.valueOf(rows))));
            report.put("count_after_upserts_ms", count.millis());
            System.out.println(report.put("ok", ok));
            return ok ? 0 : 1;
        } finally {
            cluster.down();
        }
    }

    /** Leaves dead rows in every file, and every answer as it was. */
    private void upsertUnchangedRows(Table table, Workload workload, SplittableRandom random) {
        for (int commit = 0; commit < UPSERT_COMMITS; commit++) {
            table.writer()
                    .write(
                            "upsert-" + commit,
                            random.longs(ROWS_PER_UPSERT, 0, rows)
                                    .mapToObj(workload::row)
                                    .toList())
                    .instantOrThrow();
        }
    }

    /** Each query is for another shipment. */
    private ObjectNode time(Spark spark, Workload workload, SplittableRandom random) {
        List<QueryShell.Result> results = random.longs(WARMUPS + queries, 0, rows)
                .mapToObj(serial -> query(spark, workload.row(serial)))
                .toList();
        List<QueryShell.Result> timed = results.stream()
                .skip(WARMUPS)
                .sorted(Comparator.comparingDouble(QueryShell.Result::millis))
                .toList();
        return Json.object()
                .put("first_ms", results.getFirst().millis())
                .put("min_ms", timed.getFirst().millis())
                .put("median_ms", timed.get(timed.size() / 2).millis())
                .put("max_ms", timed.getLast().millis())
                .put(
                        "planned_files",
                        timed.stream()
                                .mapToLong(QueryShell.Result::plannedFiles)
                                .max()
                                .orElse(0));
    }

    private QueryShell.Result query(Spark spark, Object[] row) {
        QueryShell.Result result = spark.sql("SELECT * FROM default.events WHERE shipment_id = '" + row[0] + "'");
        ok &= result.rows().size() == 1 && matches(result.rows().getFirst(), row);
        return result;
    }

    private static boolean matches(List<@Nullable String> found, Object[] row) {
        return IntStream.range(0, row.length)
                .allMatch(i -> row[i] instanceof Instant time
                        ? Timestamp.from(time).toString().equals(found.get(i))
                        : Objects.equals(Objects.toString(row[i], null), found.get(i)));
    }
}
