package io.tidemark.timeline.change;

import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.util.List;
import java.util.Map;
import java.util.Objects;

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
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        vectors.forEach((id, vector) -> {
            DataFile file = draft.files.find(id);
            // A follower may have written a vector meanwhile, which has all of this one and more.
            if (file != null && !(draft.following != null && file.foldedThrough() > through)) {
                draft.files = draft.files.replace(file.withVector(vector.succeeding(file.vector(), draft.timeMillis)));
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
