package io.tidemark.trino;

import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.SettableFuture;
import io.airlift.concurrent.MoreFutures;
import io.trino.plugin.iceberg.IcebergSplit;
import io.trino.spi.connector.ConnectorSplit;
import io.trino.spi.connector.ConnectorSplitSource;
import io.trino.spi.connector.DynamicFilterSnapshot;
import io.trino.spi.metrics.Metrics;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/** Decides once, before it hands out any split, so a scan never mixes a plan's rows with those of files. */
final class IndexedSplitSource implements ConnectorSplitSource {
    private final StockSplits scan;
    private final long joinWaitMillis;
    private final Function<DynamicFilterSnapshot, ListenableFuture<ScanPlan>> planner;
    private final SettableFuture<ScanPlan> plan = SettableFuture.create();
    private final AtomicBoolean asked = new AtomicBoolean();
    private volatile boolean gaveRows;

    IndexedSplitSource(
            StockSplits scan,
            long joinWaitMillis,
            Function<DynamicFilterSnapshot, ListenableFuture<ScanPlan>> planner) {
        this.scan = scan;
        this.joinWaitMillis = joinWaitMillis;
        this.planner = planner;
    }

    @Override
    public CompletableFuture<List<ConnectorSplit>> getNextBatch(int most, DynamicFilterSnapshot dynamic) {
        if (!asked.getAndSet(true)) {
            plan.setFuture(planner.apply(dynamic));
        }
        return MoreFutures.toCompletableFuture(plan).thenCompose(chosen -> switch (chosen) {
            case ScanPlan.Rows rows -> {
                gaveRows = true;
                yield CompletableFuture.completedFuture(List.<ConnectorSplit>copyOf(rows.splits()));
            }
            case ScanPlan.Scan files ->
                scan.getNextBatch(most, dynamic)
                        .thenApply(splits -> splits.stream()
                                .filter(split -> files.wanted().test((IcebergSplit) split))
                                .toList());
        });
    }

    @Override
    public boolean isFinished() {
        // While it plans, Iceberg may finish with splits that were only read ahead.
        return plan.isDone() && (gaveRows || scan.isFinished());
    }

    @Override
    public long getRequestedDynamicFilterWaitTimeoutMillis() {
        return joinWaitMillis;
    }

    @Override
    public Metrics getMetrics() {
        return scan.getMetrics();
    }

    @Override
    public void close() {
        plan.cancel(true);
        scan.close();
    }
}
