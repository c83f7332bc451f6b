package io.tidemark.timeline.change;

import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.util.Map;

/** Some of a settling round's vectors, by file id. They hold only true deaths, so they can apply before the round ends. */
public record VectorsGrown(long pin, Map<Long, VectorRef> vectors) implements Change {
    @Override
    public Verdict decide(TableState state) {
        Checks.pin(state, pin);
        return Verdict.recordIf(!vectors.isEmpty(), state);
    }

    @Override
    public void apply(Draft draft) {
        vectors.forEach((id, vector) -> {
            DataFile file = draft.files.byId().get(id);
            if (file != null) {
                VectorRef old = file.vector();
                draft.files = draft.files.replace(
                        file.withVector(vector.since(old == null ? draft.timeMillis : old.sinceMillis())));
            }
        });
    }
}
