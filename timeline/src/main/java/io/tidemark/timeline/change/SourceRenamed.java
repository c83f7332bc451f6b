package io.tidemark.timeline.change;

import io.tidemark.core.Since;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.TableState;
import java.util.Objects;

/** The followed table has another name in its catalog. Every look at it still checks its UUID. */
@Since(6)
public record SourceRenamed(SourceName source) implements Change {
    @Override
    public Verdict decide(TableState state) {
        return Verdict.recordIf(
                state.following() instanceof Following following
                        && !following.source().equals(source),
                state);
    }

    @Override
    public void apply(Draft draft) {
        draft.following = Objects.requireNonNull(draft.following).withSource(source);
        draft.noteAlteration("source " + source);
    }
}
