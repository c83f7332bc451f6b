package io.tidemark.timeline.change;

import io.tidemark.format.run.Run;
import io.tidemark.format.run.Shard;
import io.tidemark.timeline.state.Segment;
import io.tidemark.timeline.state.TableState;
import java.util.List;

/** One finished merging task of a backfill. The last of a segment turns it into a run. */
public record RangeMerged(long index, long segment, long cutInstant, int range, List<Shard> shards) implements Change {
    @Override
    public Verdict decide(TableState state) {
        Segment current = Checks.segment(state, index, segment);
        Segment.Cuts cuts = current.cuts();
        Checks.require(
                cuts != null
                        && cuts.instant() == cutInstant
                        && !current.ranges().containsKey(range),
                "The segment does not wait for this range");
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        Segment grown = Checks.segment(draft.before, index, segment).plus(range, shards);
        long entries = shards.stream().mapToLong(Shard::entries).sum();
        draft.updateIndex(index, building -> building.with(building.backfill().with(grown, 0, entries)));
        if (grown.merged()) {
            draft.updateIndex(
                    index, building -> building.with(building.backfill().without(grown)));
            draft.updateCoverage(
                    index,
                    coverage -> coverage.plus(Run.merged(grown.pieceRuns(), grown.mergedShards()), draft.timeMillis));
        }
    }
}
