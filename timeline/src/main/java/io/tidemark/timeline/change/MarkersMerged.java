package io.tidemark.timeline.change;

import io.tidemark.core.Since;
import io.tidemark.timeline.state.MarkerRun;
import io.tidemark.timeline.state.Ranking;
import io.tidemark.timeline.state.TableState;
import java.util.Collections;
import java.util.List;

/** Puts one stored run in the place of the runs of markers with these instants. */
@Since(6)
public record MarkersMerged(long pin, List<Long> instants, MarkerRun merged) implements Change {
    @Override
    public Verdict decide(TableState state) {
        Checks.pin(state, pin);
        Checks.require(
                state.tail().ranks().markers().keySet().containsAll(instants), "Some of the markers have expired");
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        Ranking old = draft.tail.ranks();
        draft.tail =
                draft.tail.with(old.with(old.markers().minusAll(instants).plus(Collections.max(instants), merged)));
    }
}
