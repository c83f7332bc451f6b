package io.tidemark.timeline.change;

import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The outcome of one task that folds deletes into vectors.
 *
 * @param files the ids of the files whose vectors now have every delete through {@code through}; none if a repair has made the vectors anew
 * @param vectors by file id, those of their vectors that grew
 */
public record VectorsGrown(long pin, long through, List<Long> files, Map<Long, VectorRef> vectors) implements Change {
    public VectorsGrown {
        // A batch of version 1 has only the vectors.
        files = Objects.requireNonNullElse(files, List.of());
    }

    @Override
    public Verdict decide(TableState state) {
        Checks.pin(state, pin);
        Checks.require(vectors.keySet().stream().noneMatch(id -> isOvertaken(state, id)), "A file has a newer vector");
        return Verdict.RECORD;
    }

    /** Without the files from which a follower has deleted further rows. */
    public VectorsGrown notOvertakenIn(TableState state) {
        Map<Long, VectorRef> left = new TreeMap<>(vectors);
        left.keySet().removeIf(id -> isOvertaken(state, id));
        return new VectorsGrown(
                pin,
                through,
                files.stream().filter(id -> !isOvertaken(state, id)).toList(),
                left);
    }

    /** A follower advances a file's folding only if its source deletes by key. */
    private boolean isOvertaken(TableState state, long id) {
        return state.following() != null
                && vectors.get(id) instanceof VectorRef vector
                && state.file(id) instanceof DataFile file
                && file.foldedThrough() <= through
                && file.deadRows() > vector.deadRows();
    }

    @Override
    public void apply(Draft draft) {
        vectors.forEach((id, vector) -> {
            DataFile file = draft.files.find(id);
            // A follower may have written a vector meanwhile, which has all of this one and more.
            if (file != null && !(draft.following != null && file.foldedThrough() > through)) {
                draft.files = draft.files.replace(file.withVector(vector.succeeding(file.vector(), draft.timeMillis)));
                draft.tail = draft.tail.with(draft.tail.ofSource().folded(id, vector.deadRows()));
            }
        });
        if (files.isEmpty()) {
            for (long index : draft.indexes.keySet()) {
                draft.updateCoverage(index, coverage -> coverage.unerasing(vectors.keySet()));
            }
        }
        for (long id : files) {
            DataFile file = draft.files.find(id);
            if (file != null && file.foldedThrough() < through) {
                draft.files = draft.files.replace(file.withFoldedThrough(through));
            }
        }
    }
}
