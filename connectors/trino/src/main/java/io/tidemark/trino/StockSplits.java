package io.tidemark.trino;

import io.airlift.concurrent.MoreFutures;
import io.trino.plugin.iceberg.IcebergSplit;
import io.trino.spi.connector.ConnectorSplit;
import io.trino.spi.connector.ConnectorSplitSource;
import io.trino.spi.connector.DynamicFilterSnapshot;
import io.trino.spi.metrics.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Iceberg's splits, of which the first can be read ahead to tell how large the ordinary scan is. */
final class StockSplits implements ConnectorSplitSource {
    /** A scan gets through this many narrow rows for the cost of fetching one. */
    private static final long ROWS_PER_FETCH = 1024;

    private static final long BYTES_PER_NARROW_ROW = 32;
    private static final long FEWEST_FETCHES = 256;
    private static final long MOST_FETCHES = 1 << 18;
    private static final int BATCH = 100;

    private final ConnectorSplitSource iceberg;

    /** It also keeps a failure, after which the source may have lost splits. */
    private volatile @Nullable CompletableFuture<List<ConnectorSplit>> ahead;

    StockSplits(ConnectorSplitSource iceberg) {
        this.iceberg = iceberg;
    }

    /** Call it at most once, and before the first batch. */
    long costInFetches(DynamicFilterSnapshot dynamic) {
        List<ConnectorSplit> splits = new ArrayList<>();
        long rows = 0;
        try {
            while (rows < MOST_FETCHES * ROWS_PER_FETCH && !iceberg.isFinished()) {
                List<ConnectorSplit> batch = MoreFutures.getFutureValue(iceberg.getNextBatch(BATCH, dynamic));
                splits.addAll(batch);
                rows += batch.stream()
                                .mapToLong(split -> ((IcebergSplit) split).length())
                                .sum()
                        / BYTES_PER_NARROW_ROW;
            }
        } catch (RuntimeException e) {
            ahead = CompletableFuture.failedFuture(e);
            throw e;
        }
        ahead = CompletableFuture.completedFuture(splits);
        return Math.clamp(rows / ROWS_PER_FETCH, FEWEST_FETCHES, MOST_FETCHES);
    }

    @Override
    public CompletableFuture<List<ConnectorSplit>> getNextBatch(int most, DynamicFilterSnapshot dynamic) {
        CompletableFuture<List<ConnectorSplit>> first = ahead;
        ahead = null;
        return first == null ? iceberg.getNextBatch(most, dynamic) : first;
    }

    @Override
    public boolean isFinished() {
        return ahead == null && iceberg.isFinished();
    }

    @Override
    public Metrics getMetrics() {
        return iceberg.getMetrics();
    }

    @Override
    public void close() {
        iceberg.close();
    }
}
