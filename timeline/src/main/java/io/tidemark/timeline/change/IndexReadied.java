package io.tidemark.timeline.change;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.tidemark.timeline.state.Debt;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;

/**
 * The final check: the second locked step of a build.
 *
 * @param cut a little debt may remain, of files that were added after this instant. It is not stored, since only the sequencer decides.
 */
public record IndexReadied(long index, @JsonIgnore long cut) implements Change {
    /** With no debt at all. */
    public static IndexReadied whole(long index) {
        return new IndexReadied(index, Long.MAX_VALUE);
    }

    @Override
    public Verdict decide(TableState state) {
        Index building = Checks.building(state, index);
        Checks.require(building.backfill().finished(), "The backfill is not finished");
        Checks.require(allows(Debt.of(state, building)), "Some files are not covered yet");
        return Verdict.RECORD;
    }

    public boolean allows(Debt debt) {
        return debt.isEmpty() || (debt.since() > cut && debt.isSmall());
    }

    @Override
    public void apply(Draft draft) {
        draft.updateIndex(index, building -> building.readyAt(draft.instant));
        draft.note(Event.Kind.READY, draft.before.index(index).name());
    }
}
