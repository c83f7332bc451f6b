package io.tidemark.engine.follow;

import io.tidemark.engine.source.SourceHead;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.SourceHeads;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.Objects;

/**
 * All that a table may need on its way to a head, besides the steps to new snapshots. The follower does what is due, in this order, and a
 * read runs ahead of it only while nothing is.
 */
enum Duty {
    /** Before the table goes any further, since a commit may name another spelling of a path that it has. */
    SPELL_EXACTLY,
    /** No read may find a column both left out and not noted. */
    NOTE_UNREADABLE,
    OUTDATE_MISREAD,
    DOUBT_DROPPED_FILES,
    EXPECT_REUSED_NAMES,
    TAKE_COLUMNS,
    TAKE_NOTES,
    LEAVE_OUT_NESTED,
    /** For a table that an earlier release has begun. */
    MARK_BEGINNING,
    TAKE_IN,
    /** A table gets its first deletes once, and an earlier release lost only those that it logged. */
    NOTE_SOUND_FIRST_DELETES,
    TAKE_FIRST_DELETES,
    /** What changed says nothing of files that have moved, or that are now read by other rules. Nor does it make a head of an interim snapshot. */
    COMPARE_POSITION,
    LEARN_SPELLINGS;

    static boolean isAnyDue(TableState state, SourceHead head) {
        return Arrays.stream(values()).anyMatch(duty -> duty.isDue(state, head));
    }

    boolean isDue(TableState state, SourceHead head) {
        Following following = Objects.requireNonNull(state.following());
        SourceSnapshot position = following.position();
        return switch (this) {
            case SPELL_EXACTLY ->
                position != null && head.withExactPaths(state.header().level()).isPresent();
            case NOTE_UNREADABLE, TAKE_NOTES -> !following.noted().equals(notesOf(head));
            case OUTDATE_MISREAD -> position != null && head.mayHaveMisread(position);
            case DOUBT_DROPPED_FILES -> position != null && head.mayHaveDroppedFiles(position);
            case EXPECT_REUSED_NAMES ->
                position != null
                        && (!head.schema().equals(state.schema())
                                || ReusedNames.onTheWay(state, head).findAny().isPresent());
            case TAKE_COLUMNS ->
                !head.schema().equals(state.schema()) || !head.displacedIds().isEmpty();
            case LEAVE_OUT_NESTED -> new NestedIncludes(state, head).any();
            case MARK_BEGINNING -> position == null && following.comparedAt() == 0;
            case TAKE_IN -> position == null;
            case NOTE_SOUND_FIRST_DELETES ->
                Following.hasUnprovenFirstDeletes(state) && state.tail().log().sourceKey() == null;
            case TAKE_FIRST_DELETES -> Following.lacksDeletes(state);
            case COMPARE_POSITION ->
                position != null
                        && (isStale(position, head)
                                || (SourceHeads.isOnTheWay(state.snapshots())
                                        && new Lineage(head, state).pending().isEmpty()));
            case LEARN_SPELLINGS -> !following.spelled();
        };
    }

    static Following.Notes notesOf(SourceHead head) {
        return new Following.Notes(head.memory(), head.unreadable());
    }

    private static boolean isStale(SourceSnapshot position, SourceHead head) {
        return position.id() != SourceSnapshot.NO_ID
                && (head.mayHaveDroppedFiles(position) || !(head.stillHas(position) && head.bindsAsAt(position)));
    }
}
