package io.tidemark.timeline.change;

import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;

/** The final check: the second locked step of a build. */
public record IndexReadied(long index) implements Change {
    @Override
    public Verdict decide(TableState state) {
        Index building = Checks.building(state, index);
        Checks.require(building.backfill().finished(), "The backfill is not finished");
        Checks.require(building.coverage().debt().isEmpty(), "Some files are not covered yet");
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        draft.updateIndex(index, building -> building.readyAt(draft.instant));
        draft.note(Event.Kind.READY, draft.before.index(index).name());
    }
}
