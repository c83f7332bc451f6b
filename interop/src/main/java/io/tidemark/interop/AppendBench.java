package io.tidemark.interop;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.bench.measure.Samples;
import io.tidemark.bench.measure.Window;
import io.tidemark.bench.workload.TableShape;
import io.tidemark.bench.workload.Traffic;
import io.tidemark.bench.workload.Workload;
import io.tidemark.client.Index;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Read;
import io.tidemark.client.TidemarkClient;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "appends",
        description =
                "Times stock Java writers that append to one table, on a new cluster or on Iceberg's JDBC catalog.")
final class AppendBench implements Callable<Integer> {
    private static final int TIMED_LOADS = 21;
    private static final TableIdentifier TABLE = TableIdentifier.of("default", "events");

    @Option(names = "--dir", required = true, description = "An empty folder for the cluster or the warehouse.")
    private Path dir;

    @Option(names = "--jdbc", description = "The URL of an empty database, to time the JDBC catalog.")
    private @Nullable String jdbc;

    @Option(names = "--writers")
    private int writers = 200;

    @Option(names = "--commits-per-second")
    private double rate = 7;

    @Option(names = "--commits")
    private int commits = 2_000;

    @Option(names = "--rows-per-commit")
    private int rowsPerCommit = 9_000;

    @Option(names = "--burst", description = "All writers are due in the same second.")
    private boolean burst;

    @Option(names = "--key", description = "none or shipment. The JDBC catalog never upserts.")
    private TableShape.Key key = TableShape.Key.NONE;

    @Option(names = "--warehouse", description = "The writers' catalog option. With manifests, every load writes them.")
    private String warehouse = "default";

    @Option(names = "--seed")
    private long seed = 1;

    @Override
    public Integer call() {
        Traffic traffic = new Traffic(
                writers,
                rowsPerCommit,
                Duration.ofMillis(Math.round(1000 * writers / rate)),
                burst,
                100,
                Duration.ZERO);
        Workload workload =
                new Workload(new TableShape(seed, 1, 1, TableShape.Width.NARROW, key, TableShape.Ids.UUID), traffic);
        ObjectNode report = jdbc == null ? onTidemark(workload) : onJdbc(workload, jdbc);
        System.out.println(report);
        return report.path("ok").asBoolean() ? 0 : 1;
    }

    private ObjectNode onTidemark(Workload workload) {
        LocalCluster cluster = LocalCluster.up(ClusterOptions.builder(dir)
                .servers(3)
                .workers(2)
                .serverHeapMib(2048)
                .workerHeapMib(2048)
                .build());
        try (TidemarkClient client = InteropBench.connect(cluster)) {
            List<String> urls = cluster.serverUrls();
            Map<String, String> options =
                    Map.of("warehouse", warehouse + (key == TableShape.Key.NONE ? "" : ",upserts"));
            IntFunction<Catalog> catalogs = writer -> StockClients.connect(urls.get(writer % urls.size()), options);
            AppendLoad load = start(workload, catalogs);
            load.awaitFinished(commits / 2);
            long startNanos = System.nanoTime();
            Index index = client.table(TABLE.name()).createIndex(IndexDefinition.of("by_id", "shipment_id"));
            long indexedRows = index.awaitReady().rowsTotal();
            double buildSeconds = (System.nanoTime() - startNanos) / 1e9;
            boolean exactUnderLoad = index.verify().exact();
            ObjectNode report = load.finish().put("load_ms", medianLoadMillis(catalogs.apply(0)));
            long expected = key == TableShape.Key.NONE
                    ? load.committed().count()
                    : load.committed().map(workload::keyOf).distinct().count();
            try (var rows = client.table(TABLE.name()).scan(Read.latest().columns("depot_id"))) {
                boolean ok = rows.stream().count() == expected
                        && exactUnderLoad
                        && index.verify().exact();
                return report.put("rows", expected)
                        .put("indexed_rows", indexedRows)
                        .put("build_seconds", buildSeconds)
                        .put("ok", ok);
            }
        } finally {
            cluster.down();
        }
    }

    private ObjectNode onJdbc(Workload workload, String url) {
        Map<String, String> options = Map.of(
                CatalogProperties.URI,
                url,
                CatalogProperties.WAREHOUSE_LOCATION,
                dir.toAbsolutePath().toString(),
                CatalogProperties.FILE_IO_IMPL,
                LocalFileIO.class.getName(),
                CatalogProperties.CLIENT_POOL_SIZE,
                "1");
        IntFunction<Catalog> catalogs =
                _ -> CatalogUtil.loadCatalog(JdbcCatalog.class.getName(), "jdbc", options, null);
        AppendLoad load = start(workload, catalogs);
        ObjectNode report = load.finish().put("load_ms", medianLoadMillis(catalogs.apply(0)));
        long rows = Long.parseLong(
                catalogs.apply(0).loadTable(TABLE).currentSnapshot().summary().getOrDefault("total-records", "0"));
        return report.put("rows", rows).put("ok", rows == load.committed().count());
    }

    private static double medianLoadMillis(Catalog catalog) {
        Samples loads = new Samples();
        long startNanos = System.nanoTime();
        for (int i = 0; i < TIMED_LOADS; i++) {
            long called = System.nanoTime();
            catalog.loadTable(TABLE);
            loads.add(called);
        }
        return loads.within(new Window(startNanos, System.nanoTime())).p50();
    }

    private AppendLoad start(Workload workload, IntFunction<Catalog> catalogs) {
        Schema schema =
                Schemas.create(workload.rows().columns(), workload.shape().keyColumns());
        catalogs.apply(0).createTable(TABLE, IcebergSchemas.toIceberg(schema, Map.of()));
        List<Table> tables = IntStream.range(0, writers)
                .mapToObj(writer -> catalogs.apply(writer).loadTable(TABLE))
                .toList();
        return new AppendLoad(workload, tables, commits);
    }
}
