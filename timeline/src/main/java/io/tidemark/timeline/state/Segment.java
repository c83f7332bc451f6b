package io.tidemark.timeline.state;

import io.tidemark.format.run.Cut;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.Shard;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The files from one id up to another, which become one run: first sorted piece by piece, then merged range by range.
 *
 * @param pieces by first file id
 * @param cuts between the ranges; null until all pieces are sorted
 * @param ranges the merged ones, by number
 */
public record Segment(
        long fromId,
        long toId,
        TreePMap<Long, Piece> pieces,
        @Nullable Cuts cuts,
        TreePMap<Integer, List<Shard>> ranges) {
    /**
     * Covers the files from one id up to another that were retained when it was sorted.
     *
     * @param partial it has one file, and only the first rows of that; a longer piece will replace it
     * @param keeper the URL of the worker that made it, and may still have a copy
     */
    public record Piece(
            long fromId,
            long toId,
            Run run,
            boolean partial,
            @Nullable String keeper) {
        public Piece(long fromId, long toId, Run run) {
            this(fromId, toId, run, false);
        }

        public Piece(long fromId, long toId, Run run, boolean partial) {
            this(fromId, toId, run, partial, null);
        }

        private boolean givesWayTo(Piece next) {
            return partial
                    && fromId == next.fromId
                    && toId == next.toId
                    && (!next.partial || run.rows() < next.run.rows());
        }
    }

    /** The instant tells these cuts from those of an attempt that was reset. */
    public record Cuts(long instant, List<Cut> points) {}

    public static Segment unsorted(long fromId, long toId) {
        return new Segment(fromId, toId, TreePMap.empty(), null, TreePMap.empty());
    }

    public Segment plus(Piece piece) {
        return new Segment(fromId, toId, pieces.plus(piece.fromId(), piece), cuts, ranges);
    }

    public Segment cutAt(Cuts chosen) {
        return new Segment(fromId, toId, pieces, chosen, ranges);
    }

    public Segment plus(int range, List<Shard> shards) {
        return new Segment(fromId, toId, pieces, cuts, ranges.plus(range, shards));
    }

    /** Whether the piece lies in this segment and overlaps no other, except a shorter start of itself. */
    public boolean hasRoomFor(Piece piece) {
        Map.Entry<Long, Piece> before = pieces.lowerEntry(piece.toId());
        return fromId <= piece.fromId()
                && piece.toId() <= toId
                && (before == null
                        || before.getValue().toId() <= piece.fromId()
                        || before.getValue().givesWayTo(piece));
    }

    public boolean sorted() {
        return pieces.values().stream()
                        .filter(piece -> !piece.partial())
                        .mapToLong(piece -> piece.toId() - piece.fromId())
                        .sum()
                == toId - fromId;
    }

    public boolean merged() {
        return cuts != null && ranges.size() == cuts.points().size() + 1;
    }

    public List<Run> pieceRuns() {
        return pieces.values().stream().map(Piece::run).toList();
    }

    public List<Shard> mergedShards() {
        return ranges.values().stream().flatMap(List::stream).toList();
    }

    public Stream<Shard> shards() {
        return Stream.concat(pieceRuns().stream().flatMap(run -> run.shards().stream()), mergedShards().stream());
    }
}
