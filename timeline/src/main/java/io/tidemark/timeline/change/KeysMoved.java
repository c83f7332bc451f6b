package io.tidemark.timeline.change;

import io.tidemark.timeline.state.Stamp;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.TailCommit;
import java.util.List;

/** Gives commits of the tail copies of their keys. The originals share their objects with index entries, which may then go. */
public record KeysMoved(long pin, List<TailCommit> commits) implements Change {

    @Override
    public Verdict decide(TableState state) {
        Checks.pin(state, pin);
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        draft.tail = draft.tail.withMoved(commits, new Stamp(draft.instant, draft.timeMillis));
    }
}
