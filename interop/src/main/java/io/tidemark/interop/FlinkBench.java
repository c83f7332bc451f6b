package io.tidemark.interop;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.http.Json;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "flink", description = "Times one task of stock Flink in a lookup join on a covering index.")
final class FlinkBench implements Callable<Integer> {
    private static final int ROWS_IN_A_PART = 500_000;
    private static final int SLOTS = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--dir",
            required = true,
            description = "A folder for the cluster. A later run uses its table again.")
    private Path dir;

    @Option(names = "--rows", description = "Of the table.")
    private long rows = 10_000_000;

    @Option(names = "--turns", description = "After one to warm up.")
    private int turns = 4;

    @Option(
            names = "--lookups",
            description = "In each turn. A quarter are for 1,000 busy keys, and of the others one in 11 finds no row.")
    private long lookups = 500_000;

    @Option(
            names = "--capacity",
            description = "Flink's table.exec.async-lookup.buffer-capacity, with its own default.")
    private int capacity = 100;

    @Option(names = "--store-delay", description = "Adds S3's latency to each request of the nodes.")
    private boolean storeDelay;

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.up(ClusterOptions.builder(dir.resolve("cluster"))
                .servers(1)
                .workers(1)
                .slots(SLOTS)
                .serverHeapMib(4096)
                .workerHeapMib(1024 * SLOTS)
                .nodeArguments(storeDelay ? List.of("--store-delay") : List.of())
                .build());
        try (TidemarkClient client = InteropBench.connect(cluster)) {
            String table = "parcels_" + rows;
            if (!client.tableNames().contains(table)) {
                load(client, table);
            }
            ObjectNode report = report(join(cluster, table));
            System.out.println(report);
            return report.path("ok").asBoolean() ? 0 : 1;
        } finally {
            cluster.down();
        }
    }

    private void load(TidemarkClient client, String name) {
        Table table = client.createTable(
                name,
                List.of(
                        new ColumnDefinition("barcode", "string", true),
                        new ColumnDefinition("id", "long", true),
                        new ColumnDefinition("depot", "string", true)),
                List.of(),
                null);
        LongStream.range(0, Math.ceilDiv(rows, ROWS_IN_A_PART)).parallel().forEach(number -> {
            long start = number * ROWS_IN_A_PART;
            List<Object[]> part = LongStream.range(start, Math.min(rows, start + ROWS_IN_A_PART))
                    .mapToObj(id -> new Object[] {"PW" + id * 48_271 % Integer.MAX_VALUE, id, "depot-" + id % 977})
                    .toList();
            var unused = table.commit("load-" + start, List.of(table.writer().prepare(part)));
        });
        table.createIndex(IndexDefinition.of("barcode", "barcode").including("id", "depot"))
                .awaitReady();
    }

    /** Flink checks each row, and prints its totals and the time at the end of each turn. */
    private List<String> join(LocalCluster cluster, String table) throws IOException, InterruptedException {
        Path launcher = Path.of(System.getProperty("tidemark.home"), "interop/flink/run");
        List<String> statements = List.of(
                Flink.addConnector(launcher),
                Flink.lookupTable("parcels", "barcode STRING, id BIGINT, depot STRING", cluster.serverUrls(), table),
                """
                CREATE TABLE numbers (n BIGINT, now AS PROCTIME()) WITH ('connector' = 'datagen', 'rows-per-second' = '100000000',
                  'fields.n.kind' = 'sequence', 'fields.n.start' = '1', 'fields.n.end' = '%d')""".formatted((turns + 1) * lookups),
                """
                CREATE VIEW scans AS SELECT *, 'PW' || CAST(MOD(id * 48271, 2147483647) AS STRING) AS barcode FROM (
                  SELECT *, MOD(IF(MOD(n, 4) = 0, n / 4, n) * 2654435761, CAST(IF(MOD(n, 4) = 0, 1000, %d) AS BIGINT)) AS id FROM numbers)""".formatted(rows + rows / 10),
                "CREATE TABLE totals (joined BIGINT, asked BIGINT, wrong BIGINT, ended TIMESTAMP_LTZ(3)) WITH ('connector' = 'print')",
                """
                INSERT INTO totals SELECT *, CURRENT_ROW_TIMESTAMP() FROM (
                  SELECT COUNT(*) AS joined, MAX(n), COUNT(*) FILTER (WHERE (CASE WHEN s.id < %d
                    THEN p.id = s.id AND p.depot = 'depot-' || CAST(MOD(s.id, 977) AS STRING) ELSE p.id IS NULL END) IS NOT TRUE)
                  FROM scans s LEFT JOIN parcels FOR SYSTEM_TIME AS OF s.now p ON p.barcode = s.barcode)
                WHERE MOD(joined, %d) = 0""".formatted(rows, lookups));
        Map<String, String> options = Map.of(
                "parallelism.default", "1",
                // The generator would write all its remaining numbers into each checkpoint.
                "execution.checkpointing.interval", "100d",
                "table.exec.async-lookup.buffer-capacity", Integer.toString(capacity));
        try (Flink job = new Flink(launcher, dir.toAbsolutePath().resolve("flink"), options, statements)) {
            job.awaitEnd(Duration.ofHours(1));
            return job.rows().stream().filter(row -> row.startsWith("+")).toList();
        }
    }

    private ObjectNode report(List<String> totals) {
        ObjectNode report =
                Json.object().put("rows", rows).put("capacity", capacity).put("store_delay", storeDelay);
        ArrayNode rates = report.putArray("rows_per_second");
        boolean right = totals.size() == turns + 1;
        Instant last = null;
        for (String line : totals) {
            List<String> fields = Flink.fieldsOf(line);
            right &= fields.get(0).equals(fields.get(1)) && fields.get(2).equals("0");
            Instant ended = Instant.parse(fields.get(3));
            if (last != null) {
                rates.add(lookups
                        * 1000
                        / Math.max(1, Duration.between(last, ended).toMillis()));
            }
            last = ended;
        }
        return report.put("ok", right);
    }
}
