package io.tidemark.timeline.change;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.DeleteLog;
import io.tidemark.timeline.state.Deletion;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Takes out files whose committed bytes can no longer be had or proven. Every instant that held one expires, since it
 * cannot be answered exactly.
 *
 * @param successors by id, files that come back as they are now. Under a new id they are debt, so no entry outlives the
 *     order of rows that it was made from. Their values may have changed too, so they have no partition.
 */
public record FilesWithdrawn(List<Long> files, Map<Long, ParquetSource> successors) implements Change {
    /** Whether nothing but index entries refers to its rows by position. */
    public static boolean canSucceed(TableState state, DataFile file) {
        return file.removed()
                || (file.vector() == null
                        && file.foldedThrough()
                                >= keysKeptFor(file, state.tail().log())
                        && (file.foldedThrough() >= file.addedAt()
                                || !state.schema().keyed()));
    }

    /** The tail has every commit after this instant, until a round has met the file's successor. */
    private static long keysKeptFor(DataFile file, DeleteLog log) {
        return Math.min(log.floor(), log.behind().getOrDefault(file.id(), Long.MAX_VALUE));
    }

    @Override
    public Verdict decide(TableState state) {
        for (long id : successors.keySet()) {
            if (Deletion.holds(state, id)) {
                throw ErrorCode.UNAVAILABLE.error("A deletion is searching the file. Repeat the request.");
            }
            Checks.require(
                    !(state.file(id) instanceof DataFile file) || canSucceed(state, file),
                    "A row of the file was deleted meanwhile");
        }
        return Verdict.recordIf(files.stream().anyMatch(state::retains), state);
    }

    @Override
    public void apply(Draft draft) {
        List<DataFile> withdrawn = files.stream()
                .filter(draft.before::retains)
                .map(id -> Objects.requireNonNull(draft.before.file(id)))
                .toList();
        List<DataFile> live = withdrawn.stream().filter(file -> !file.removed()).toList();
        for (DataFile file : live) {
            draft.files = draft.files.remove(file.id(), draft.instant);
            if (successors.get(file.id()) instanceof ParquetSource found) {
                draft.addFile(
                        new DataFile(
                                draft.files.nextId(),
                                found.inPartition(null),
                                draft.instant,
                                0,
                                DataFile.NOT_REMOVED,
                                file.foldedThrough(),
                                null,
                                file.registered(),
                                false),
                        Map.of());
            }
        }
        if (live.stream().anyMatch(file -> !successors.containsKey(file.id()))) {
            draft.noteWrite(new SnapshotTerms(0, Map.of("operation", "overwrite"), null));
        } else if (!live.isEmpty()) {
            draft.noteCompaction();
        }
        draft.note(
                Event.Kind.REPAIR,
                "",
                withdrawn.size(),
                withdrawn.stream().mapToLong(DataFile::rows).sum());
        long horizon = withdrawn.stream()
                .mapToLong(file -> Math.min(file.removedAt(), draft.instant))
                .max()
                .orElseThrow();
        new Cleaned(horizon, 0, List.of(), List.of()).apply(draft);
    }
}
