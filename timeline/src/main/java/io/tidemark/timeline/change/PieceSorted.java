package io.tidemark.timeline.change;

import io.tidemark.timeline.state.Segment;
import io.tidemark.timeline.state.TableState;

/** One finished sorting task of a backfill. */
public record PieceSorted(long index, long segment, Segment.Piece piece) implements Change {
    @Override
    public Verdict decide(TableState state) {
        Checks.require(
                Checks.segment(state, index, segment).hasRoomFor(piece), "Another task sorted these files first");
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        Segment before = Checks.segment(draft.before, index, segment);
        Segment.Piece replaced = before.pieces().get(piece.fromId());
        long rows = piece.run().rows() - (replaced == null ? 0 : replaced.run().rows());
        draft.updateIndex(index, building -> building.with(building.backfill().with(before.plus(piece), rows, 0)));
    }
}
