package io.tidemark.node.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.JobCosts;
import io.tidemark.core.ReadCache;
import io.tidemark.engine.build.IndexFiles;
import io.tidemark.engine.build.PieceExchange;
import io.tidemark.iceberg.follow.IcebergSources;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Json;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import io.tidemark.node.metrics.NodeMetrics;
import io.tidemark.node.metrics.ProcessUsage;
import io.tidemark.store.wrapper.CountingStore;
import io.tidemark.store.wrapper.RequestKind;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** What every node says of itself, whatever its role. */
public record ProcessRoutes(
        String name, List<String> roles, NodeMetrics metrics, CountingStore store, ReadCache cache) {
    private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";

    public List<Route> routes() {
        return List.of(
                Route.of("GET", "/metrics", Lane.CONTROL, this::scrape).hidingOtherTables(),
                Route.json("GET", "/v1/stats", Lane.CONTROL, _ -> stats()).hidingOtherTables());
    }

    private void scrape(Exchange exchange) throws IOException {
        exchange.send(
                PROMETHEUS_TEXT,
                metrics.prometheusText(exchange.visit().caller()).getBytes(StandardCharsets.UTF_8));
    }

    private ObjectNode stats() {
        ObjectNode stats = Json.object()
                .put("name", name)
                .putPOJO("roles", roles)
                .put("pid", ProcessHandle.current().pid())
                .put("cores", Runtime.getRuntime().availableProcessors())
                .put("cpu_seconds", ProcessUsage.cpuSeconds())
                .put("peak_memory_bytes", ProcessUsage.peakMemoryBytes())
                .put("heap_used_bytes", ProcessUsage.heapUsedBytes())
                .put("threads", ManagementFactory.getThreadMXBean().getThreadCount())
                .put("catalog_loads", (long) metrics.registry()
                        .get(IcebergSources.LOADS)
                        .functionCounter()
                        .count())
                .put("cache_bytes", cache.usedBytes())
                .putPOJO("jobs", JobCosts.totals())
                .put("backfill_rows", (long)
                        metrics.registry().counter(IndexFiles.BACKFILL_ROWS).count())
                .put("bytes_from_peers", (long) metrics.registry()
                        .counter(PieceExchange.BYTES_FROM_PEERS)
                        .count());
        Map<RequestKind, CountingStore.Count> counts = store.counts();
        stats.putObject("store")
                .put(
                        "requests",
                        counts.values().stream()
                                .mapToLong(CountingStore.Count::requests)
                                .sum())
                .put("bytes_read", bytes(RequestKind.GET, RequestKind.READ))
                .put("bytes_written", bytes(RequestKind.PUT, RequestKind.PUT_IF_ABSENT, RequestKind.UPLOAD))
                .putPOJO("by_kind", counts);
        return stats;
    }

    private long bytes(RequestKind... kinds) {
        return Arrays.stream(kinds).mapToLong(kind -> store.count(kind).bytes()).sum();
    }
}
