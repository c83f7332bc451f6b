package io.tidemark.engine.build;

import io.tidemark.core.HeapAccount;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.run.Cut;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.MergePlan;
import io.tidemark.format.run.Run;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How a backfill of billions of rows divides its work. Its merges read pieces times ranges slices, so both are as large as
 * a slot's memory allows, but for the last ones, which everything waits for. See journal/decisions/one-run-by-key.md.
 *
 * @param taskRows as in the settings
 * @param rowsPerSecond the build's limit, or 0
 */
record LargeSizes(long taskRows, int slots, long heapBytesPerSlot, long rowsPerSecond) implements Sizes {
    private static final int USUAL_PIECES = 2048;
    private static final int MOST_PIECES = 8192;

    /** With two halves to a range, each slot gets two whole ranges and then a half. */
    private static final int HALF_RANGES_PER_SLOT = 5;

    /** A request to another worker costs about as much as merging this share of a task's rows. */
    private static final int REQUESTS_PER_TASK_ROWS = 128;

    private static final int LEAST_SLOTS_PER_WORKER = 2;

    /** A sorter claims 32 for a row, and a shared pass keeps about 5 for the next index. */
    private static final int SORT_BYTES_PER_ROW = 32 + 5;

    /** A merge holds its rows as they are stored, and a decoded block of each piece. */
    private static final int MERGE_BYTES_PER_ROW = 8;

    private static final int MERGE_BYTES_PER_PIECE = 32 << 10;

    LargeSizes {
        slots = Math.max(1, slots);
    }

    @Override
    public long pieceRows(long segmentRows, long rowsLeft) {
        // A larger piece would spill, and its pass would read the next index's chunks again.
        long fitting = inWholeTasks(HeapAccount.SORTS.shareOf(heapBytesPerSlot) / SORT_BYTES_PER_ROW);
        long largest = Math.min(fitting, Math.clamp(segmentRows / USUAL_PIECES, taskRows + taskRows / 2, 3 * taskRows));
        long wanted = Math.clamp(rowsLeft / slots, Math.ceilDiv(largest, 2), largest);
        long allowed = rowsPerSecond == 0
                ? Long.MAX_VALUE
                : Math.max(Math.ceilDiv(rowsPerSecond, 2), segmentRows / USUAL_PIECES);
        return Math.max(Math.min(wanted, allowed), segmentRows / MOST_PIECES);
    }

    /** So many rows come in enough files to keep the slots busy. */
    @Override
    public long stepRows(long segmentRows, long rowsLeft) {
        return Run.MAX_SORTED_ROWS;
    }

    @Override
    public int mostFiles(int files) {
        return Math.max(IndexTasks.FILES_PER_TASK, files / USUAL_PIECES);
    }

    @Override
    public List<Cut> cuts(Layout layout, List<Run> pieces, long segmentRows) {
        // Each range asks every worker that has a piece, so on very many workers some slots had better stay empty.
        long worthAsking = Math.min(pieces.size(), slots / LEAST_SLOTS_PER_WORKER) * taskRows / REQUESTS_PER_TASK_ROWS;
        // A larger range would be read in turns, with a request for each piece in place of one for each worker.
        long bytesForRows = HeapAccount.MERGES.shareOf(heapBytesPerSlot) - (long) MERGE_BYTES_PER_PIECE * pieces.size();
        long mostHalfRows = Math.min(4 * taskRows, inWholeTasks(bytesForRows / MERGE_BYTES_PER_ROW / 2));
        long halfRows = Math.clamp(
                Math.max(segmentRows / ((long) HALF_RANGES_PER_SLOT * slots), worthAsking), taskRows, mostHalfRows);
        List<Cut> halves =
                MergePlan.cuts(layout, pieces, (int) Math.min(MOST_PIECES, Math.ceilDiv(segmentRows, halfRows)));
        return IntStream.range(0, halves.size())
                .filter(cut -> cut % 2 == 1 || cut >= halves.size() - slots)
                .mapToObj(halves::get)
                .toList();
    }

    /** At least one. What is cut off leaves room for rough estimates. */
    private long inWholeTasks(long rows) {
        return Math.max(1, rows / taskRows) * taskRows;
    }

    @Override
    public IndexFiles.Purpose purpose(boolean wholeSegment, long rows) {
        return IndexFiles.Purpose.PIECE_OF_MANY;
    }

    /**
     * Two builds get equal slots, so the lighter one ends its sorting first. Its merge, which needs cores, then runs beside the
     * other's sorting, which needs the store. It gets fewer slots, so that some of it is left while the other waits for its last pieces.
     */
    @Override
    public TaskGroup sortingGroup() {
        return TaskGroup.sharing(Lane.BUILD, 2);
    }

    @Override
    public TaskGroup mergingGroup() {
        return TaskGroup.sharing(Lane.BUILD, 1);
    }
}
