package io.tidemark.timeline.change;

import io.tidemark.core.Since;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.run.Shard;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Deletion;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces files with one that holds their surviving rows, or with one for each partition of those.
 *
 * @param settledThrough the output has every delete of its rows up to here in its vector; later commits still apply to it
 * @param output null if no row survived
 * @param further the outputs after the first, or null for none
 */
public record Compacted(
        long pin,
        List<Long> inputs,
        long settledThrough,
        @Nullable ParquetSource output,
        Map<Long, List<Shard>> entries,
        @Nullable VectorRef vector,
        @Since(6) @Nullable List<Output> further)
        implements Change {
    public record Output(
            ParquetSource file,
            Map<Long, List<Shard>> entries,
            @Nullable VectorRef vector) {}

    public Compacted(
            long pin,
            List<Long> inputs,
            long settledThrough,
            @Nullable ParquetSource output,
            Map<Long, List<Shard>> entries,
            @Nullable VectorRef vector) {
        this(pin, inputs, settledThrough, output, entries, vector, null);
    }

    public static Compacted of(long pin, List<Long> inputs, long settledThrough, List<Output> outputs) {
        if (outputs.isEmpty()) {
            return new Compacted(pin, inputs, settledThrough, null, Map.of(), null);
        }
        Output first = outputs.getFirst();
        return new Compacted(
                pin,
                inputs,
                settledThrough,
                first.file,
                first.entries,
                first.vector,
                outputs.size() == 1 ? null : List.copyOf(outputs.subList(1, outputs.size())));
    }

    private List<Output> outputs() {
        return output == null
                ? List.of()
                : Stream.concat(
                                Stream.of(new Output(output, entries, vector)),
                                further == null ? Stream.empty() : further.stream())
                        .toList();
    }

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
        long known = outputs().stream()
                .mapToLong(one -> one.vector == null ? 0 : one.vector.deletedAt())
                .reduce(pin, Math::max);
        return inputs.stream()
                .anyMatch(id -> Deletion.holds(state, id)
                        || (state.file(id) instanceof DataFile input && VectorRef.deletedAt(input) > known));
    }

    public boolean wouldBeDebt(TableState state) {
        return outputs().stream()
                .anyMatch(one -> state.indexes().values().stream()
                        .anyMatch(index -> index.maintained() && !one.entries.containsKey(index.id())));
    }

    @Override
    public void apply(Draft draft) {
        for (long id : inputs) {
            draft.files = draft.files.remove(id, draft.instant);
        }
        boolean upserted = inputs.stream().map(draft.before::file).allMatch(input -> input != null && input.upserted());
        List<Output> outputs = outputs();
        for (int part = 0; part < outputs.size(); part++) {
            Output one = outputs.get(part);
            draft.addFile(
                    new DataFile(
                            draft.files.nextId(),
                            one.file,
                            draft.instant,
                            part,
                            DataFile.NOT_REMOVED,
                            settledThrough,
                            one.vector == null ? null : one.vector.sinceAtLatest(draft.timeMillis),
                            false,
                            upserted),
                    one.entries);
        }
        draft.noteCompaction();
        draft.note(
                Event.Kind.COMPACT,
                "",
                inputs.size(),
                outputs.stream().mapToLong(one -> one.file.rows()).sum());
    }
}
