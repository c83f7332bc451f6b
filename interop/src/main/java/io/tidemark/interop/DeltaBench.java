package io.tidemark.interop;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.bench.measure.Window;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Match;
import io.tidemark.client.Read;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.http.Json;
import io.tidemark.format.run.Layout;
import io.tidemark.interop.source.DeltaTwin;
import io.tidemark.interop.source.ParcelSource;
import io.tidemark.interop.source.RestCatalogServer;
import io.tidemark.node.local.ClusterOptions;
import io.tidemark.node.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.iceberg.rest.RESTCatalog;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "delta", description = "Follows the same files as an Iceberg table and as a Delta table, by turns.")
final class DeltaBench implements Callable<Integer> {
    @Option(names = "--dir", required = true, description = "An empty folder for the source and the cluster.")
    private Path dir;

    @Option(names = "--files")
    private int files = 240_000;

    @Option(names = "--turns", description = "Of each format, after one to warm up.")
    private int turns = 3;

    @Option(
            names = "--commits",
            description = "In each turn. Each adds a file, and is timed until a lookup has found its row.")
    private int commits = 40;

    @Option(
            names = "--store-delay",
            description = "Adds S3's latency to each request of the nodes, but not to the catalog's.")
    private boolean storeDelay;

    @Option(names = "--slots", description = "Of each of the two workers. With a delay they mostly wait.")
    private int slots = 2;

    private final ObjectNode report = Json.object().put("ok", true);

    @Override
    public Integer call() throws IOException {
        Path lake = dir.toAbsolutePath().resolve("lake");
        try (RestCatalogServer catalog = new RestCatalogServer(dir.resolve("catalog"), lake.toString());
                RESTCatalog writers = StockClients.connect("lake", catalog.uri(), Map.of())) {
            ParcelSource source = new ParcelSource(writers, files, 10);
            DeltaTwin twin = new DeltaTwin(Path.of(source.table().location()), source.takeWritten());
            LocalCluster cluster = LocalCluster.up(ClusterOptions.builder(dir.resolve("cluster"))
                    .servers(1)
                    .workers(2)
                    .slots(slots)
                    .serverHeapMib(4096)
                    .workerHeapMib(1536)
                    .allow(lake.toUri().toString())
                    .catalog("lake", catalog.restProperties(dir.resolve("lake.properties")))
                    .nodeArguments(storeDelay ? List.of("--store-delay") : List.of())
                    .build());
            try (TidemarkClient client = InteropBench.connect(cluster)) {
                for (int turn = 0; turn <= turns; turn++) {
                    for (String format : List.of("iceberg", "delta")) {
                        ObjectNode figures = turn == 0 ? Json.object() : report.withObjectProperty(format);
                        String place = twin.move();
                        long startNanos = System.nanoTime();
                        Table table = format.equals("delta")
                                ? client.followDelta(format + turn, place, null)
                                : client.follow(format + turn, "lake", ParcelSource.NAME, null);
                        figures.withArray("start_seconds")
                                .add(Window.since(startNanos).seconds());
                        table.createIndex(IndexDefinition.of("id", "id").layout(Layout.HASH))
                                .awaitReady();
                        measureCommits(table, source, twin, cluster, figures);
                        table.drop();
                    }
                }
            } finally {
                cluster.down();
            }
        }
        System.out.println(report.put("files", files));
        return report.path("ok").asBoolean() ? 0 : 1;
    }

    private void measureCommits(
            Table table, ParcelSource source, DeltaTwin twin, LocalCluster cluster, ObjectNode figures)
            throws IOException {
        double requests = FollowBench.sum(cluster, "tidemark_store_requests_total");
        long[] nanos = new long[commits];
        for (int i = 0; i < commits; i++) {
            source.prepareCommit(false).run();
            twin.append(source.takeWritten().getFirst());
            long startNanos = System.nanoTime();
            if (table.index("id")
                            .count(Match.equalTo(source.lastId()), Read.latest())
                            .count()
                    != 1) {
                report.put("ok", false);
            }
            nanos[i] = System.nanoTime() - startNanos;
        }
        Arrays.sort(nanos);
        figures.withArray("median_commit_ms").add(nanos[commits / 2] / 1e6);
        figures.withArray("store_requests_per_commit")
                .add((FollowBench.sum(cluster, "tidemark_store_requests_total") - requests) / commits);
        if (table.info().storedRows() != source.liveRows()) {
            report.put("ok", false);
        }
    }
}
