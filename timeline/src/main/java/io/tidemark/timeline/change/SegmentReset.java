package io.tidemark.timeline.change;

import io.tidemark.format.run.Run;
import io.tidemark.format.run.Shard;
import io.tidemark.timeline.state.Segment;
import io.tidemark.timeline.state.TableState;

/** Starts a segment again, because one of its pieces is damaged. */
public record SegmentReset(long index, long segment) implements Change {
    @Override
    public Verdict decide(TableState state) {
        Checks.segment(state, index, segment);
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        Segment lost = Checks.segment(draft.before, index, segment);
        long sorted = lost.pieceRuns().stream().mapToLong(Run::rows).sum();
        long merged = lost.mergedShards().stream().mapToLong(Shard::entries).sum();
        draft.updateIndex(
                index,
                building -> building.with(
                        building.backfill().with(Segment.unsorted(segment, lost.toId()), -sorted, -merged)));
    }
}
