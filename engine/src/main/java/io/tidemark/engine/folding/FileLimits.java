package io.tidemark.engine.folding;

import io.tidemark.timeline.state.DataFile;
import java.util.List;

/**
 * Which deletes a merge keeps, for the retained files in id order.
 *
 * @param after a file's vector has the deletes up to this instant
 * @param before the file left the table then
 * @param worthFolding so many deletes are worth reading the file's keys and writing its vector anew
 */
@SuppressWarnings("ArrayRecordComponent")
record FileLimits(long[] ids, long[] after, long[] before, int[] worthFolding) {
    /** Readers then find at most this share of a file's rows in doubt. */
    private static final int ROWS_PER_DOUBT = 256;

    private static final int VECTOR_PER_NEWS = 8;

    static FileLimits of(List<DataFile> files) {
        return new FileLimits(
                files.stream().mapToLong(DataFile::id).toArray(),
                files.stream().mapToLong(DataFile::foldedThrough).toArray(),
                files.stream().mapToLong(DataFile::removedAt).toArray(),
                files.stream()
                        .mapToInt(file -> Math.max(file.rows() / ROWS_PER_DOUBT, file.deadRows() / VECTOR_PER_NEWS))
                        .toArray());
    }
}
