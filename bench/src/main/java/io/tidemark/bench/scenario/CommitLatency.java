package io.tidemark.bench.scenario;

import io.tidemark.bench.measure.Latency;
import io.tidemark.bench.measure.Window;
import io.tidemark.bench.traffic.Ingest;
import java.util.List;

/**
 * Commit latency in some windows.
 *
 * @param write from when a write was due until it was acknowledged
 * @param call the commit call alone
 */
record CommitLatency(Latency write, Latency call) {
    static CommitLatency within(Ingest ingest, List<Window> windows) {
        return new CommitLatency(
                ingest.writes().within(windows), ingest.commitCalls().within(windows));
    }

    double p99RisePercentOver(CommitLatency before) {
        return write.p99RisePercentOver(before.write);
    }
}
