package io.tidemark.iceberg.write;

import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.Writers;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the snapshots from which writers that note their progress in summaries learn where they stopped. */
public final class WritersProgress {
    private WritersProgress() {}

    /** Each writer's last snapshot, oldest first. */
    public static List<Snapshot> lastSnapshots(TableState state) {
        Writers writers = state.ledger().writers();
        Map<String, Snapshot> last = new HashMap<>();
        // Version 0.1.0 recorded no writers, so its commits are known only while their snapshots are retained.
        long firstRecorded = writers.last().values().stream()
                .mapToLong(Snapshot::instant)
                .min()
                .orElse(Long.MAX_VALUE);
        for (Snapshot snapshot :
                state.snapshots().headMap(firstRecorded).descendingMap().values()) {
            if (!snapshot.summary().isEmpty() && writers.last().size() + last.size() < Writers.MOST_OF_A_KIND) {
                new AppendSummary(snapshot.summary(), false, false, false)
                        .job()
                        .ifPresent(job -> last.putIfAbsent(job, snapshot));
            }
        }
        last.putAll(writers.last());
        return last.values().stream()
                .sorted(Comparator.comparingLong(Snapshot::instant))
                .toList();
    }
}
