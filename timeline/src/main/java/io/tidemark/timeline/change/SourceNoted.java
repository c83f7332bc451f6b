package io.tidemark.timeline.change;

import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.TableState;
import java.util.Objects;

/** Replaces what a followed table keeps about its source's columns. */
public record SourceNoted(Following.Notes notes) implements Change {
    @Override
    public Verdict decide(TableState state) {
        return Verdict.recordIf(
                state.following() instanceof Following following
                        && !following.noted().equals(notes),
                state);
    }

    @Override
    public void apply(Draft draft) {
        draft.following = Objects.requireNonNull(draft.following).withNotes(notes);
    }
}
