package io.tidemark.timeline.change;

import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Deletion;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.FilePage;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileSet;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Ends a deletion: all its rows die at once. Vectors hold the instant, so if there are any, the timeline skips ahead to the
 * one that they were written with.
 *
 * @param vectorPin the right to write vectors
 * @param vectors by file id, those that grew
 */
public record RowsDeleted(long pin, long vectorPin, long stamp, Map<Long, VectorRef> vectors) implements Change {

    private static final int MOST_VECTORS_OF_A_SMALL_RECORD = 1000;

    /** Iceberg's incremental readers would pass over the operation "delete" in silence. */
    private static final SnapshotTerms TERMS = termsOf("overwrite");

    /** Dropping old partitions is routine, and must not stop the streams that have chosen to skip deletes. */
    private static final SnapshotTerms TERMS_BY_PARTITION = termsOf("delete");

    private static SnapshotTerms termsOf(String operation) {
        return new SnapshotTerms(
                0, new TreeMap<>(Map.of("operation", operation, "added-data-files", "0", "added-records", "0")), null);
    }

    @Override
    public boolean large() {
        return vectors.size() > MOST_VECTORS_OF_A_SMALL_RECORD;
    }

    @Override
    public Verdict decide(TableState state) {
        Checks.pin(state, pin);
        if (!vectors.isEmpty()) {
            Checks.pin(state, vectorPin);
            Checks.require(state.instant() < stamp, "The deletion's instant has passed");
        }
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        Deletion deletion = Objects.requireNonNull(Checks.pin(draft.before, pin).deletion());
        if (!vectors.isEmpty()) {
            draft.skipTo(stamp);
        }
        List<Long> whole = deletion.found().stream()
                .flatMap(found -> found.whole().stream())
                .filter(id -> draft.files.removedAt(id) == DataFile.NOT_REMOVED)
                .sorted()
                .toList();
        long rows = remove(whole, draft);
        for (Map.Entry<Long, VectorRef> grown : vectors.entrySet()) {
            if (draft.files.find(grown.getKey()) instanceof DataFile file) {
                VectorRef vector = grown.getValue().withDeletedAt(draft.instant);
                rows += vector.deadRows() - file.deadRows();
                draft.files = draft.files.replace(file.withVector(vector.succeeding(file.vector(), draft.timeMillis)));
            }
        }
        draft.pins = draft.pins.minus(pin);
        draft.ledger = draft.ledger.plus(deletion.claim(), draft.instant);
        if (!whole.isEmpty() || !vectors.isEmpty()) {
            Schema schema = draft.header.schema();
            draft.noteWrite(!schema.keyed() && deletion.isByPartitionOf(schema) ? TERMS_BY_PARTITION : TERMS);
            if (draft.header.level() >= Cleaned.LISTS_LEVEL) {
                draft.header = draft.header.noting(HeaderNote.LAST_DELETION, draft.instant);
            }
        }
        draft.note(Event.Kind.DELETE, deletion.requestId(), whole.size() + vectors.size(), rows);
    }

    /** Returns how many live rows they had. */
    private static long remove(List<Long> ids, Draft draft) {
        FileSet before = draft.files;
        if (draft.header.level() >= FilePage.LEVEL_OF_REMOVALS) {
            draft.files = before.removePacked(ids, draft.instant);
        } else {
            ids.forEach(id -> draft.files = draft.files.remove(id, draft.instant));
        }
        FileQuery withDeadRows = FileQuery.with(FileTrait.WITH_VECTOR)
                .and(FileQuery.withId(id -> Collections.binarySearch(ids, id) >= 0));
        long dead = ids.isEmpty()
                ? 0
                : before.between(ids.getFirst(), ids.getLast() + 1, withDeadRows)
                        .mapToLong(DataFile::deadRows)
                        .sum();
        return before.live().rows() - draft.files.live().rows() - dead;
    }
}
