package io.tidemark.iceberg.read;

import static io.tidemark.iceberg.metadata.MetadataJson.BARRIER;

import io.tidemark.iceberg.metadata.MetadataFolder;
import io.tidemark.iceberg.metadata.MetadataJson.Listed;
import io.tidemark.iceberg.write.WritersProgress;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SnapshotIds;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.iceberg.DataOperations;
import org.jspecify.annotations.Nullable;

/**
 * The chain of snapshots that a load lists, built from the oldest on.
 *
 * <p>Iceberg's incremental readers take the appends of a chain, pass over all else in silence, and take its start for the
 * table's. So wherever they would lose rows it has a barrier: an append whose manifest list does not exist, and whose
 * name says why.
 *
 * <p>A range that begins with its only commit passes no barrier. Its reader has seen no earlier row, so the rows that an
 * upsert wrote are all that it needs, and it gets them because the upsert is called an append.
 */
final class Lineage {
    private static final String OPERATION = "operation";
    private static final String UNLISTED =
            "earlier-commits-are-not-listed--start-later-or-set-the-catalog-option-warehouse-to-streams.avro";
    private static final String NOT_AN_APPEND = "incremental-reads-cannot-pass-an-upsert-or-a-delete.avro";

    /** The parent of a cut chain. Without one, a time before the cut would pass for one before the table's first commit. */
    private static final long UNLISTED_ID = Long.MAX_VALUE;

    /** Tells the id of an overwrite's mark, or of a compaction's resting place, from that of its barrier. */
    private static final long MARK_BIT = 1L << 61;

    /** A deletion of partitions has both a mark and a resting place. */
    private static final long RESTING_BIT = 1L << 60;

    private final TableState state;
    private final MetadataFolder folder;
    private final boolean barriers;
    private final boolean restingPlaces;
    private final long unlistedCommits;
    private final Function<Snapshot, ManifestLists> listsOf;
    private final List<Listed> chain = new ArrayList<>();
    private final SnapshotTimes times = new SnapshotTimes();
    private boolean begun;
    private boolean cut;

    Lineage(TableState state, MetadataFolder folder, Audience audience, Function<Snapshot, ManifestLists> listsOf) {
        this.listsOf = listsOf;
        this.state = state;
        this.folder = folder;
        this.barriers = audience.readsIncrementally();
        this.unlistedCommits = audience.unlistedCommits();
        this.restingPlaces = audience.history() == Audience.History.LONG && audience.readsAddedFiles(state);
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
            addUnlistedBefore(snapshot);
            addWritersBefore(snapshot, parentMillis);
        }
        if (DataOperations.OVERWRITE.equals(summary.get(OPERATION))) {
            if (barriers && isUpsert(state, snapshot)) {
                summary.put(OPERATION, DataOperations.APPEND);
                markLastOverwrite(snapshot, parentMillis);
            }
            addBarrierBefore(snapshot, parentMillis, NOT_AN_APPEND);
        } else if (afterGap) {
            addBarrierBefore(snapshot, parentMillis, UNLISTED);
        }
        long millis = times.next(snapshot);
        boolean deletes = DataOperations.DELETE.equals(summary.get(OPERATION));
        if (restingPlaces && (snapshot.compaction() || deletes)) {
            addRestingPlaceBefore(snapshot, millis, manifestList);
        }
        if (barriers
                && (deletes || DataOperations.OVERWRITE.equals(summary.get(OPERATION)))
                && snapshot.parentId() != 0) {
            // Its manifests do not name the files that it removed, and a changelog from a time begins after its
            // barrier.
            addMark(snapshot, millis, deletes ? DataOperations.DELETE : DataOperations.OVERWRITE);
        }
        Long parent = chain.isEmpty() && afterGap ? Long.valueOf(parentIdOf(snapshot)) : lastId();
        chain.add(new Listed(
                snapshot.id(), parent, snapshot.instant(), millis, summary, manifestList, snapshot.timeMillis()));
    }

    List<Listed> snapshots() {
        return chain;
    }

    /** Whether incremental readers may take rows from the snapshot. */
    static boolean givesRows(TableState state, Snapshot snapshot) {
        return isAppend(state, snapshot) || isUpsert(state, snapshot);
    }

    /** Or a delete by key. Imports with deletes and repairs name their own operation. */
    static boolean isUpsert(TableState state, Snapshot snapshot) {
        return state.schema().keyed()
                && !snapshot.compaction()
                && !snapshot.summary().containsKey(OPERATION);
    }

    /** Whether the snapshot adds rows and does nothing else. */
    static boolean isAppend(TableState state, Snapshot snapshot) {
        return DataOperations.APPEND.equals(summaryOf(state, snapshot).get(OPERATION));
    }

    /**
     * Spark's changelog is empty if no snapshot is as old as its end, or if none lies between its start and its end. So
     * each commit needs a barrier at its own time.
     */
    private void addUnlistedBefore(Snapshot oldest) {
        state.snapshots().headMap(oldest.instant(), false).descendingMap().values().stream()
                .filter(earlier -> !earlier.compaction())
                .limit(unlistedCommits)
                .map(earlier -> SnapshotIds.served(state, earlier))
                .toList()
                .reversed()
                .forEach(earlier -> addBarrierBefore(earlier, earlier.timeMillis(), UNLISTED));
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

    /** Some readers look for an overwrite between their place and the current snapshot, and then read the whole table. */
    private void markLastOverwrite(Snapshot upsert, long timeMillis) {
        if (upsert.instant() == state.snapshots().lastEntry().getValue().lastWrite()) {
            addMark(upsert, timeMillis, DataOperations.OVERWRITE);
        }
    }

    /** Readers of appends pass over it, and a changelog fails on it. */
    private void addMark(Snapshot overwrite, long timeMillis, String operation) {
        addUnreadable(
                (Long.MAX_VALUE - overwrite.id()) ^ MARK_BIT,
                overwrite.instant() - 1,
                timeMillis,
                Map.of(OPERATION, operation, BARRIER, "true"),
                NOT_AN_APPEND);
    }

    /**
     * Spark's stream rests only on an append, and fails once that has expired. This one of no rows lasts as long as the
     * compaction or deletion of partitions, whose rows it has. It also has its time, since a stream from its parent's time would start here.
     */
    private void addRestingPlaceBefore(Snapshot compaction, long timeMillis, String manifestList) {
        long id = (Long.MAX_VALUE - compaction.id()) ^ (compaction.compaction() ? MARK_BIT : RESTING_BIT);
        chain.add(new Listed(
                id,
                lastId(),
                compaction.instant() - 1,
                timeMillis,
                Map.of(OPERATION, DataOperations.APPEND, BARRIER, "true", "added-data-files", "1"),
                listsOf.apply(compaction).restingPlace(id, manifestList),
                null));
    }

    private void addBarrierBefore(Snapshot snapshot, long timeMillis, String reason) {
        if (barriers) {
            addUnreadable(
                    Long.MAX_VALUE - snapshot.id(),
                    snapshot.instant() - 1,
                    timeMillis,
                    Map.of(OPERATION, DataOperations.APPEND, BARRIER, "true"),
                    reason);
        }
    }

    private void addUnreadable(long id, long instant, long timeMillis, Map<String, String> summary, String reason) {
        Long parent = chain.isEmpty() && cut ? Long.valueOf(UNLISTED_ID) : lastId();
        chain.add(new Listed(id, parent, instant, timeMillis, summary, folder.path(reason), null));
    }

    private long parentIdOf(Snapshot snapshot) {
        var parent = state.snapshots().lowerEntry(snapshot.instant());
        return parent == null
                ? snapshot.parentId()
                : SnapshotIds.served(state, parent.getValue()).id();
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
