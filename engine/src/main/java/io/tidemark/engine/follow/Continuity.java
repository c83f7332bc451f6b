package io.tidemark.engine.follow;

import io.tidemark.engine.source.SourceHead;
import io.tidemark.timeline.change.SnapshotsFollowed;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.SourceHeads;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Tells whether a table can reach its source's head by new snapshots alone, or needs the follower for more. */
final class Continuity {
    private Continuity() {}

    /** As far as the table alone can tell. */
    static boolean mayHold(TableState state) {
        return state.header().level() >= SnapshotsFollowed.LEVEL_OF_TAILS
                && state.following() instanceof Following following
                && following.position() != null
                && following.spelled()
                && following.problem() == null
                && following.doubtedThrough() != Following.PENDING
                && !Following.lacksDeletes(state)
                && following.reuses().values().stream()
                        .noneMatch(note ->
                                note.noticedAt() == Following.PENDING || note.lastSnapshot() == Following.PENDING);
    }

    /** The turns that the table lacks. Empty if the follower would record anything else on its way to this head. */
    static Optional<List<Turn>> pending(TableState state, SourceHead head) {
        Following following = Objects.requireNonNull(state.following());
        if (!mayHold(state)
                || !head.schema().equals(state.schema())
                || !head.displacedIds().isEmpty()
                || !following.noted().equals(new Following.Notes(head.memory(), head.unreadable()))
                || head.withExactPaths(state.header().level()).isPresent()
                || isStale(Objects.requireNonNull(following.position()), head)
                || endsOnTheWay(state, head)
                || new NestedIncludes(state, head).any()) {
            return Optional.empty();
        }
        List<Turn> turns = new Lineage(head, state).pending();
        return Optional.of(turns).filter(_ -> turns.stream().allMatch(turn -> hasTodaysColumns(turn.snapshot(), head)));
    }

    /** The first of those turns, as far as reads can name them. A head from before the table's position has none. */
    static List<Turn> nameable(TableState state, SourceHead head) {
        return pending(state, head).orElse(List.of()).stream()
                .takeWhile(turn -> turn.distance() > 0)
                .toList();
    }

    /** What changed says nothing of files that have moved, or that are now read by other rules. */
    static boolean isStale(SourceSnapshot position, SourceHead head) {
        return position.id() != SourceSnapshot.NO_ID
                && (head.mayHaveDroppedFiles(position) || !(head.stillHas(position) && head.bindsAsAt(position)));
    }

    /** Whether the source has been put back to an interim snapshot, which must then be recorded again as a head. */
    static boolean endsOnTheWay(TableState state, SourceHead head) {
        return SourceHeads.isOnTheWay(state.snapshots())
                && new Lineage(head, state).pending().isEmpty();
    }

    private static boolean hasTodaysColumns(SourceSnapshot snapshot, SourceHead head) {
        return head.schemaOf(snapshot).stream().allMatch(head.schema()::equals);
    }
}
