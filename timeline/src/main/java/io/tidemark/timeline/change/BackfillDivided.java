package io.tidemark.timeline.change;

import io.tidemark.timeline.state.Backfill;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Segment;
import io.tidemark.timeline.state.TableState;
import java.util.List;

/** Divides the backfill's share into segments: the first starts at file id 0 and the others at {@code laterStarts}. */
public record BackfillDivided(long index, List<Long> laterStarts) implements Change {
    @Override
    public Verdict decide(TableState state) {
        Checks.require(!Checks.building(state, index).backfill().divided(), "The backfill is already divided");
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        draft.updateIndex(index, building -> building.with(divide(building)));
    }

    public Backfill divide(Index building) {
        Backfill backfill = building.backfill();
        long from = 0;
        for (long start : laterStarts) {
            backfill = backfill.with(Segment.unsorted(from, start), 0, 0);
            from = start;
        }
        return backfill.with(Segment.unsorted(from, building.plan().fileIds()), 0, 0);
    }
}
