package io.tidemark.timeline.change;

import io.tidemark.format.run.Cut;
import io.tidemark.timeline.state.Segment;
import io.tidemark.timeline.state.TableState;
import java.util.List;

/** Fixes the key ranges by which a sorted segment is merged, so that a later sequencer continues with the same ones. */
public record SegmentCut(long index, long segment, List<Cut> cuts) implements Change {
    @Override
    public Verdict decide(TableState state) {
        Segment current = Checks.segment(state, index, segment);
        Checks.require(current.sorted() && current.cuts() == null, "The segment is not sorted, or is already cut");
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        Segment cut = Checks.segment(draft.before, index, segment).cutAt(new Segment.Cuts(draft.instant, cuts));
        draft.updateIndex(index, building -> building.with(building.backfill().with(cut, 0, 0)));
    }
}
