package io.tidemark.timeline.change;

import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.run.Shard;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replaces files with one that holds their surviving rows.
 *
 * @param settledThrough how far the inputs were settled when they were read; later commits still apply to the output
 * @param output null if no row survived
 */
public record Compacted(
        long pin,
        List<Long> inputs,
        long settledThrough,
        @Nullable ParquetSource output,
        Map<Long, List<Shard>> entries)
        implements Change {
    @Override
    public Verdict decide(TableState state) {
        Checks.require(
                settledThrough >= Checks.pin(state, pin).settledThrough(),
                "The tail may lack keys that the output needs");
        for (long id : inputs) {
            DataFile input = state.file(id);
            Checks.require(input != null && !input.removed(), "An input of the compaction is no longer in the table");
        }
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        for (long id : inputs) {
            draft.files = draft.files.remove(id, draft.instant);
        }
        if (output != null) {
            draft.addFile(
                    new DataFile(
                            draft.files.nextId(), output, draft.instant, 0, DataFile.NOT_REMOVED, settledThrough, null),
                    entries);
        }
        draft.noteCompaction();
        draft.note(Event.Kind.COMPACT, "", inputs.size(), output == null ? 0 : output.rows());
    }
}
