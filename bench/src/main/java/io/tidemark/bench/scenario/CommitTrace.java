package io.tidemark.bench.scenario;

import io.tidemark.bench.measure.Window;
import io.tidemark.bench.traffic.Ingest;
import java.util.List;

/** Windows are pairs of seconds. Writes and calls are a start in seconds and a length in milliseconds. */
record CommitTrace(
        List<double[]> idle,
        List<double[]> building,
        List<double[]> ready,
        List<double[]> writes,
        List<double[]> calls) {
    static CommitTrace of(
            Ingest ingest, long originNanos, List<Window> idle, List<Window> building, List<Window> ready) {
        return new CommitTrace(
                seconds(idle, originNanos),
                seconds(building, originNanos),
                seconds(ready, originNanos),
                ingest.writes().since(originNanos),
                ingest.commitCalls().since(originNanos));
    }

    private static List<double[]> seconds(List<Window> windows, long originNanos) {
        return windows.stream()
                .map(window ->
                        new double[] {(window.fromNanos() - originNanos) / 1e9, (window.toNanos() - originNanos) / 1e9})
                .toList();
    }
}
