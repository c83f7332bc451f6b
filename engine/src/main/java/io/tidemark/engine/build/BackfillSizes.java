package io.tidemark.engine.build;

import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.run.Cut;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.MergePlan;
import io.tidemark.format.run.Run;
import java.util.List;

/**
 * How a backfill of up to two billion rows divides its work. Large pieces are cheaper, since each stores a repeated key once and every range reads
 * from every piece. But the last one to finish keeps all slots waiting, so pieces shrink as the work runs out.
 *
 * @param taskRows as in the settings
 * @param rowsPerSecond the build's limit, or 0
 * @param distant each task waits a third of a second for the store, however small it is
 */
record BackfillSizes(long taskRows, int slots, long rowsPerSecond, boolean distant) implements Sizes {
    /** Bounds the pieces and the ranges of a segment, and so the reads of its merge. */
    static final int MAX_FAN = 512;

    private static final int SMALL_SEGMENT_SHARE_OF_TASK_ROWS = 4;
    private static final int SMALLEST_SHARE_OF_TASK_ROWS = 16;
    // The smallest pieces take this part of what one slot does, which bounds the wait for the last.
    private static final int SMALLEST_PIECES_PER_SLOT = 12;
    private static final int RANGES_PER_SLOT = 4;
    // At a distant store, a slot's share is cut only into tasks that compute for as long as they wait.
    private static final int DISTANT_SHARE_OF_TASK_ROWS = 2;
    private static final int LEAST_DISTANT_PIECES_PER_SLOT = 3;
    // A request costs about as much as merging this many entries.
    private static final int ENTRIES_PER_READ = 1 << 15;
    // Up to this many tasks, keeping slots busy is worth the smaller reads. Beyond it the store is the limit.
    private static final int AMPLE_FAN = 128;

    BackfillSizes {
        slots = Math.max(1, slots);
    }

    @Override
    public long pieceRows(long segmentRows, long rowsLeft) {
        long mostPieces = Math.min((long) SMALLEST_PIECES_PER_SLOT * slots, Math.max(2L * AMPLE_FAN, slots));
        long least = Math.max(segmentRows / mostPieces, worthTheWait(segmentRows / LEAST_DISTANT_PIECES_PER_SLOT));
        long tapered = Math.max(rowsLeft * 2 / (3L * slots), least);
        long wanted = isSmall(segmentRows) ? largestRows() : Math.clamp(tapered, smallestRows(), largestRows());
        // A throttled build takes small pieces, so that its load and its progress are even.
        long allowed = rowsPerSecond == 0 ? Long.MAX_VALUE : Math.ceilDiv(rowsPerSecond, 2);
        return Math.max(Math.min(wanted, allowed), segmentRows / MAX_FAN);
    }

    @Override
    public long stepRows(long segmentRows, long rowsLeft) {
        return pieceRows(segmentRows, rowsLeft);
    }

    @Override
    public int mostFiles(int files) {
        return Math.max(IndexTasks.FILES_PER_TASK, files / MAX_FAN);
    }

    @Override
    public List<Cut> cuts(Layout layout, List<Run> pieces, long segmentRows) {
        // A range reads from each step of a file as from a piece.
        int inputs = pieces.stream()
                .mapToInt(piece -> Math.max(1, piece.shards().size()))
                .sum();
        return MergePlan.cuts(layout, pieces, ranges(segmentRows, inputs));
    }

    @Override
    public IndexFiles.Purpose purpose(boolean wholeSegment, long rows) {
        return wholeSegment && isSmall(rows) ? IndexFiles.Purpose.SEGMENT : IndexFiles.Purpose.PIECE;
    }

    @Override
    public TaskGroup sortingGroup() {
        return new TaskGroup(Lane.BUILD);
    }

    @Override
    public TaskGroup mergingGroup() {
        return new TaskGroup(Lane.BUILD);
    }

    /** Ranges are of one size, so they come in whole rounds over the slots. */
    int ranges(long segmentRows, int pieces) {
        if (pieces == 1 && isSmall(segmentRows)) {
            return 1;
        }
        long rows = Math.clamp(
                Math.max(segmentRows / ((long) RANGES_PER_SLOT * slots), worthTheWait(segmentRows)),
                smallestRows(),
                largestRows());
        long worthReading = Math.max(Math.min(slots, AMPLE_FAN), segmentRows / ENTRIES_PER_READ / Math.max(1, pieces));
        long ranges = Math.max(
                Math.ceilDiv(segmentRows, 2 * largestRows()), Math.min(Math.ceilDiv(segmentRows, rows), worthReading));
        return Math.clamp(ranges < slots ? ranges : Math.round((double) ranges / slots) * slots, 1, MAX_FAN);
    }

    /** The least rows of a task, unless that leaves a slot with no share of these. */
    private long worthTheWait(long rows) {
        return distant ? Math.min(taskRows / DISTANT_SHARE_OF_TASK_ROWS, rows / slots) : 0;
    }

    /** One task sorts this much in about the time that it takes to hand out a merge, and its piece needs none. */
    private boolean isSmall(long segmentRows) {
        return segmentRows <= taskRows / SMALL_SEGMENT_SHARE_OF_TASK_ROWS;
    }

    private long largestRows() {
        return taskRows + taskRows / 2;
    }

    private long smallestRows() {
        return Math.max(1, taskRows / SMALLEST_SHARE_OF_TASK_ROWS);
    }
}
