package io.tidemark.engine.follow;

import io.tidemark.engine.source.SourceHead;
import io.tidemark.timeline.change.SnapshotsFollowed;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Optional;

/** Tells whether a table can reach its source's head by new snapshots alone, or needs the follower for more. */
final class Continuity {
    private Continuity() {}

    /** Whether the follower has ended its last run, and ended it well. It needs no look. */
    static boolean mayHold(TableState state) {
        return state.header().level() >= SnapshotsFollowed.LEVEL_OF_TAILS
                && state.following() instanceof Following following
                && following.position() != null
                && following.problem() == null
                && following.doubtedThrough() != Following.PENDING
                && !Following.lacksDeletes(state)
                && following.reuses().values().stream()
                        .noneMatch(note ->
                                note.noticedAt() == Following.PENDING || note.lastSnapshot() == Following.PENDING);
    }

    /** The turns that the table lacks. Empty if the follower would record anything else on its way to this head. */
    static Optional<List<Turn>> pending(TableState state, SourceHead head) {
        if (!mayHold(state) || Duty.isAnyDue(state, head)) {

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

    private static boolean hasTodaysColumns(SourceSnapshot snapshot, SourceHead head) {
        return head.schemaOf(snapshot).stream().allMatch(head.schema()::equals);
    }
}
