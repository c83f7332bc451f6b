package io.tidemark.timeline.change;

import io.tidemark.core.Since;
import io.tidemark.timeline.state.Peaks;
import io.tidemark.timeline.state.Ranking;
import io.tidemark.timeline.state.TableState;
import org.jspecify.annotations.Nullable;

/** Replaces a table's {@link Peaks}, or ends them. */
@Since(6)
public record PeaksNoted(long pin, @Nullable Peaks peaks) implements Change {
    @Override
    public Verdict decide(TableState state) {
        Checks.pin(state, pin);
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        Ranking old = draft.tail.ranks();
        draft.tail = draft.tail.with(new Ranking(old.greatest(), old.markers(), peaks));
    }
}
