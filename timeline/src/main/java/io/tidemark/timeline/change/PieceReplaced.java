package io.tidemark.timeline.change;

import io.tidemark.timeline.state.Segment;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;

/** A damaged piece has been sorted again. It has the same files, so the segment's cuts and merged ranges still hold. */
public record PieceReplaced(long index, long segment, Segment.Piece piece) implements Change {

    @Override
    public Verdict decide(TableState state) {
        Segment.Piece old = Checks.segment(state, index, segment).pieces().get(piece.fromId());
        Checks.require(
                old != null
                        && !old.partial()
                        && old.toId() == piece.toId()
                        && Arrays.equals(old.run().fileIds(), piece.run().fileIds()),
                "The segment has no piece of just these files");
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        new PieceSorted(index, segment, piece).apply(draft);
    }
}
