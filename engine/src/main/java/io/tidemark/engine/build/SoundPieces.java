package io.tidemark.engine.build;

import io.tidemark.engine.job.Term;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.PieceSorted;
import io.tidemark.timeline.change.SegmentReset;
import io.tidemark.timeline.state.Segment;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Starts a segment again with some of its pieces, so that only the others are sorted again. Its merge begins anew. */
public final class SoundPieces {
    private SoundPieces() {}

    /** No job of the build may be running. */
    public static void keep(Term term, long indexId, Segment segment, Predicate<Segment.Piece> sound) {
        Stream<Change> kept = segment.pieces().values().stream()
                .filter(sound)
                .map(piece -> new PieceSorted(indexId, segment.fromId(), piece));
        Stream.concat(Stream.of(new SegmentReset(indexId, segment.fromId())), kept)
                .map(change -> term.sequencer().submit(change, Term.PATIENCE))
                .toList()
                .forEach(term.scheduler()::await);
    }
}
