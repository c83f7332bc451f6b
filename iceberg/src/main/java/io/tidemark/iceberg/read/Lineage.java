package io.tidemark.iceberg.read;

import io.tidemark.iceberg.metadata.MetadataFolder;
import io.tidemark.iceberg.metadata.MetadataJson.Listed;
import io.tidemark.iceberg.write.WritersProgress;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataOperations;
import org.jspecify.annotations.Nullable;

/**
 * The chain of snapshots that a load lists, built from the oldest on.
 *
 * <p>Iceberg's incremental readers take the appends of a chain, pass over all else in silence, and take its start for the
 * table's. So wherever they would lose rows it has a barrier: an append whose manifest list does not exist, and whose
 * name says why.
 */
final class Lineage {
    private static final String OPERATION = "operation";
    private static final String UNLISTED =
            "earlier-commits-are-not-listed--start-later-or-set-the-catalog-option-warehouse-to-streams.avro";
    private static final String NOT_AN_APPEND = "incremental-reads-cannot-pass-an-upsert-or-a-delete.avro";

    /** The parent of a cut chain. Without one, a time before the cut would pass for one before the table's first commit. */
    private static final long UNLISTED_ID = Long.MAX_VALUE;

    private final TableState state;
    private final MetadataFolder folder;
    private final boolean barriers;
    private final List<Listed> chain = new ArrayList<>();
    private final SnapshotTimes times = new SnapshotTimes();
    private boolean begun;
    private boolean cut;

    Lineage(TableState state, MetadataFolder folder, Audience audience) {
        this.state = state;
        this.folder = folder;
        this.barriers = audience.history() != Audience.History.NOT_READ;
    }

    void add(Snapshot snapshot, String manifestList) {
        if (!begun) {
            times.startBefore(snapshot, state.snapshots());
        }
        // A reader that starts from any time after the real parent's is not stopped by a barrier.
        long parentMillis = times.latest();
        Map<String, String> summary = summaryOf(state, snapshot);
        cut |= !begun && snapshot.parentId() != 0;
        boolean afterGap = cut && !begun;
        begun = true;
        if (afterGap) {
            addWritersBefore(snapshot, parentMillis);
        }
        if (DataOperations.OVERWRITE.equals(summary.get(OPERATION))) {
            addBarrierBefore(snapshot, parentMillis, NOT_AN_APPEND);
        } else if (afterGap) {
            addBarrierBefore(snapshot, parentMillis, UNLISTED);
        }
        Long parent = chain.isEmpty() && afterGap ? Long.valueOf(snapshot.parentId()) : lastId();
        chain.add(new Listed(
                snapshot.id(),
                parent,
                snapshot.instant(),
                times.next(snapshot),
                summary,
                manifestList,
                snapshot.timeMillis()));
    }

    List<Listed> snapshots() {
        return chain;
    }

    /** Whether incremental readers take rows from the snapshot. */
    static boolean isAppend(TableState state, Snapshot snapshot) {
        return DataOperations.APPEND.equals(summaryOf(state, snapshot).get(OPERATION));
    }

    /**
     * A writer that restores walks up the chain to its own last summary. These stand at the time of the cut, since a span
     * of time between two of them would seem to have no commits.
     */
    private void addWritersBefore(Snapshot oldest, long cutMillis) {
        for (Snapshot last : WritersProgress.lastSnapshots(state)) {
            if (last.instant() < oldest.instant()) {
                addUnreadable(last.id(), last.instant(), cutMillis, summaryOf(state, last), UNLISTED);
            }
        }
    }

    private void addBarrierBefore(Snapshot snapshot, long timeMillis, String reason) {
        if (barriers) {
            addUnreadable(
                    Long.MAX_VALUE - snapshot.instant(),
                    snapshot.instant() - 1,
                    timeMillis,
                    Map.of(OPERATION, DataOperations.APPEND, "tidemark.barrier", "true"),
                    reason);
        }
    }

    private void addUnreadable(long id, long instant, long timeMillis, Map<String, String> summary, String reason) {
        Long parent = chain.isEmpty() && cut ? Long.valueOf(UNLISTED_ID) : lastId();
        chain.add(new Listed(id, parent, instant, timeMillis, summary, folder.path(reason), null));
    }

    private @Nullable Long lastId() {
        return chain.isEmpty() ? null : chain.getLast().id();
    }

    private static Map<String, String> summaryOf(TableState state, Snapshot snapshot) {
        Map<String, String> summary = new HashMap<>();
        // Incremental readers take an append to add rows and nothing else, which an upsert does not promise.
        String write = state.schema().keyed() ? DataOperations.OVERWRITE : DataOperations.APPEND;
        summary.put(OPERATION, snapshot.compaction() ? DataOperations.REPLACE : write);
        Event event = state.history().get(snapshot.instant());
        if (event != null && !snapshot.compaction()) {
            summary.put("added-data-files", String.valueOf(event.files()));
            summary.put("added-records", String.valueOf(event.rows()));
        }
        summary.putAll(snapshot.summary());
        return summary;
    }
}
