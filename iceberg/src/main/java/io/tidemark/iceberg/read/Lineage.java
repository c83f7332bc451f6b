package io.tidemark.iceberg.read;

import io.tidemark.iceberg.metadata.MetadataFolder;
import io.tidemark.iceberg.metadata.MetadataJson.Listed;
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
    private static final String NO_MANIFESTS = "no-manifests-here--set-the-catalog-option-warehouse-to-streams.avro";

    private final TableState state;
    private final MetadataFolder folder;
    private final boolean barriers;
    private final List<Listed> chain = new ArrayList<>();
    private boolean begun;

    Lineage(TableState state, MetadataFolder folder, Audience audience) {
        this.state = state;
        this.folder = folder;
        this.barriers = audience.history() != Audience.History.NOT_READ;
    }

    /** @param namesAddedFiles whether the list has the files that the snapshot added, or fails whoever asks for them */
    void add(Snapshot snapshot, String manifestList, boolean namesAddedFiles) {
        Map<String, String> summary = summaryOf(snapshot);
        boolean afterGap = !begun && snapshot.parentId() != 0;
        begun = true;
        if (afterGap) {
            addWritersBefore(snapshot);
        }
        if (DataOperations.OVERWRITE.equals(summary.get(OPERATION))) {
            addBarrierBefore(snapshot, NOT_AN_APPEND);
        } else if (afterGap) {
            addBarrierBefore(snapshot, UNLISTED);
        } else if (!namesAddedFiles && !snapshot.compaction()) {
            addBarrierBefore(snapshot, NO_MANIFESTS);
        }
        Long parent = chain.isEmpty() && afterGap ? Long.valueOf(snapshot.parentId()) : lastId();
        chain.add(new Listed(snapshot.id(), parent, snapshot.instant(), snapshot.timeMillis(), summary, manifestList));
    }

    List<Listed> snapshots() {
        return chain;
    }

    /** A writer that restores walks up the chain to its own last summary. */
    private void addWritersBefore(Snapshot oldest) {
        for (Snapshot last : state.ledger().writers().oldestFirst()) {
            if (last.instant() < oldest.instant()) {
                addUnreadable(last.id(), last.instant(), last.timeMillis(), summaryOf(last), UNLISTED);
            }
        }
    }

    private void addBarrierBefore(Snapshot snapshot, String reason) {
        if (barriers) {
            // A reader that starts from any time after the real parent's is not stopped.
            Map.Entry<Long, Snapshot> parent = state.snapshots().lowerEntry(snapshot.instant());
            addUnreadable(
                    Long.MAX_VALUE - snapshot.instant(),
                    snapshot.instant() - 1,
                    parent == null
                            ? snapshot.timeMillis() - 1
                            : parent.getValue().timeMillis(),
                    Map.of(OPERATION, DataOperations.APPEND, "tidemark.barrier", "true"),
                    reason);
        }
    }

    private void addUnreadable(long id, long instant, long timeMillis, Map<String, String> summary, String reason) {
        chain.add(new Listed(id, lastId(), instant, timeMillis, summary, folder.path(reason), false));
    }

    private @Nullable Long lastId() {
        return chain.isEmpty() ? null : chain.getLast().id();
    }

    private Map<String, String> summaryOf(Snapshot snapshot) {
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
