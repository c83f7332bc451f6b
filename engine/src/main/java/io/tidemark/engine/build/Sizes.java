package io.tidemark.engine.build;

import io.tidemark.engine.Settings;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Term;
import io.tidemark.format.run.Cut;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.Run;
import java.util.List;

/** How a backfill divides the work of one segment. */
sealed interface Sizes permits BackfillSizes, LargeSizes {
    /** By default a large segment has over 2^31 rows. */
    int SHARE_OF_A_FULL_SEGMENT_THAT_IS_LARGE = 32;

    /** @param workers those that the build is worth */
    static Sizes of(long segmentRows, Term term, int workers, long rowsPerSecond) {
        Settings settings = term.settings();
        int slots = term.board().slotsOf(workers);
        boolean distant = !term.node().store().distance().near();
        return isLarge(segmentRows, settings)
                ? new LargeSizes(settings.taskRows(), slots, term.board().heapBytesPerSlot(), rowsPerSecond)
                : new BackfillSizes(settings.taskRows(), slots, rowsPerSecond, distant);
    }

    static boolean isLarge(long segmentRows, Settings settings) {
        return segmentRows > settings.segmentRows() / SHARE_OF_A_FULL_SEGMENT_THAT_IS_LARGE;
    }

    /** @param rowsLeft those of this piece and all after it, later segments included */
    long pieceRows(long segmentRows, long rowsLeft);

    /** A file of over twice this many rows is shared among tasks of about this size. */
    long stepRows(long segmentRows, long rowsLeft);

    /** For one piece, of this many that are to be sorted. */
    int mostFiles(int files);

    List<Cut> cuts(Layout layout, List<Run> pieces, long segmentRows);

    IndexFiles.Purpose purpose(boolean wholeSegment, long rows);

    TaskGroup sortingGroup();

    TaskGroup mergingGroup();
}
