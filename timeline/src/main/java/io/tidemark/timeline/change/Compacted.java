package io.tidemark.timeline.change;

import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.run.Shard;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Deletion;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replaces files with one that holds their surviving rows.
 *
 * @param settledThrough the output has every delete of its rows up to here in its vector; later commits still apply to it
 * @param output null if no row survived
 */
public record Compacted(
        long pin,
        List<Long> inputs,
        long settledThrough,
        @Nullable ParquetSource output,
        Map<Long, List<Shard>> entries,
        @Nullable VectorRef vector)
        implements Change {
    @Override
    public Verdict decide(TableState state) {
        Checks.pin(state, pin);
        Checks.require(settledThrough >= state.tail().log().floor(), "The tail may lack keys that the output needs");
        for (long id : inputs) {
            DataFile input = state.file(id);
            Checks.require(input != null && !input.removed(), "An input of the compaction is no longer in the table");
        }
        Checks.require(!missesADeletion(state), "The output lacks a deletion of its inputs' rows");
        Checks.require(!wouldBeDebt(state), "The output lacks the entries of a new index");
        return Verdict.RECORD;
    }

    /** The output has left out the rows of deletions before its pin, and its vector says which later ones it has. */
    public boolean missesADeletion(TableState state) {
        long known = Math.max(pin, vector == null ? 0 : vector.deletedAt());
        return inputs.stream()
                .anyMatch(id -> Deletion.holds(state, id)
                        || (state.file(id) instanceof DataFile input && VectorRef.deletedAt(input) > known));
    }

    public boolean wouldBeDebt(TableState state) {
        return output != null
                && state.indexes().values().stream()
                        .anyMatch(index -> index.maintained() && !entries.containsKey(index.id()));
    }

    @Override
    public void apply(Draft draft) {
        for (long id : inputs) {
            draft.files = draft.files.remove(id, draft.instant);
        }
        if (output != null) {
            draft.addFile(
                    new DataFile(
                            draft.files.nextId(),
                            output,
                            draft.instant,
                            0,
                            DataFile.NOT_REMOVED,
                            settledThrough,
                            vector == null ? null : vector.sinceAtLatest(draft.timeMillis),
                            false,
                            inputs.stream()
                                    .map(draft.before::file)
                                    .allMatch(input -> input != null && input.upserted())),
                    entries);
        }
        draft.noteCompaction();
        draft.note(Event.Kind.COMPACT, "", inputs.size(), output == null ? 0 : output.rows());
    }
}
