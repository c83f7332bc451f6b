package io.tidemark.trino;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.SettableFuture;
import io.airlift.concurrent.MoreFutures;
import io.trino.plugin.iceberg.IcebergSplit;
import io.trino.spi.classloader.ThreadContextClassLoader;
import io.trino.spi.connector.ConnectorSplit;
import io.trino.spi.connector.ConnectorSplitSource;
import io.trino.spi.connector.DynamicFilterSnapshot;
import io.trino.spi.metrics.Metrics;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/** Decides once, before it hands out any split, so a scan never mixes a plan's rows with those of files. */
final class IndexedSplitSource implements ConnectorSplitSource {
    private final Function<Set<Integer>, ConnectorSplitSource> doubting;
    private final long joinWaitMillis;
    private final Function<DynamicFilterSnapshot, ListenableFuture<ScanPlan>> planner;
    private final SettableFuture<ScanPlan> plan = SettableFuture.create();
    private final AtomicBoolean asked = new AtomicBoolean();
    private volatile ConnectorSplitSource scan;
    private volatile boolean gaveRows;
    private boolean closed;

    /** @param doubting gives the same scan without the bounds of some fields */
    IndexedSplitSource(
            StockSplits scan,
            Function<Set<Integer>, ConnectorSplitSource> doubting,
            long joinWaitMillis,
            Function<DynamicFilterSnapshot, ListenableFuture<ScanPlan>> planner) {
        this.scan = scan;
        this.doubting = doubting;
        this.joinWaitMillis = joinWaitMillis;
        this.planner = planner;
    }

    @Override
    public CompletableFuture<List<ConnectorSplit>> getNextBatch(int most, DynamicFilterSnapshot dynamic) {
        if (!asked.getAndSet(true)) {
            plan.setFuture(Futures.transform(planner.apply(dynamic), this::prepared, MoreExecutors.directExecutor()));
        }
        return MoreFutures.toCompletableFuture(plan).thenCompose(chosen -> switch (chosen) {
            case ScanPlan.Rows rows -> {
                gaveRows = true;
                yield CompletableFuture.completedFuture(List.<ConnectorSplit>copyOf(rows.splits()));
            }
            case ScanPlan.Files files ->
                scan.getNextBatch(
                                most,
                                new DynamicFilterSnapshot(
                                        FoundSplit.without(files.doubted(), dynamic.currentPredicate()),
                                        dynamic.isComplete()))
                        .thenApply(splits -> splits.stream()
                                .map(IcebergSplit.class::cast)
                                .filter(files.wanted())
                                .<ConnectorSplit>map(split -> new FoundSplit(split, files.doubted()))
                                .toList());
            case ScanPlan.Ordinary _ -> scan.getNextBatch(most, dynamic);
        });
    }

    private synchronized ScanPlan prepared(ScanPlan chosen) {
        if (chosen instanceof ScanPlan.Files files && !closed) {
            ConnectorSplitSource bounded = scan;
            try (var _ = new ThreadContextClassLoader(TidemarkConnector.LOADER)) {
                scan = doubting.apply(files.doubted());
            }
            bounded.close();
        }
        return chosen;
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
    public synchronized void close() {
        closed = true;
        plan.cancel(true);
        scan.close();
    }
}
