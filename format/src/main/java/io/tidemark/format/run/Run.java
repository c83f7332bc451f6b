package io.tidemark.format.run;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Immutable index entries for the files that it covers. An entry names a row by its ordinal: its position plus the
 * rows of the files listed before its own. A run has at most {@link #MAX_ROWS} rows.
 *
 * @param fileIds the covered files; entries of a {@link #DROPPED} one are to be ignored
 * @param shards in entry order, except in a piece that is only to be merged
 */
public record Run(long[] fileIds, int[] fileRows, List<Shard> shards) {
    public static final long DROPPED = -1;
    public static final long MAX_ROWS = (1L << 48) - 1;

    /** Of a run that one task sorts. Larger ones come from merges. */
    public static final int MAX_SORTED_ROWS = Integer.MAX_VALUE;

    /** The run that merging {@code inputs} in this order gives: their files, less the dropped ones. */
    public static Run merged(List<Run> inputs, List<Shard> shards) {
        long[] ids = inputs.stream()
                .flatMapToLong(run -> Arrays.stream(run.fileIds))
                .filter(id -> id != DROPPED)
                .toArray();
        int[] rows = inputs.stream().flatMapToInt(Run::coveredRows).toArray();
        return new Run(ids, rows, shards);
    }

    /** The same entries, covering only the files that pass the test. */
    public Run retaining(LongPredicate keep) {
        return new Run(
                Arrays.stream(fileIds)
                        .map(id -> id != DROPPED && keep.test(id) ? id : DROPPED)
                        .toArray(),
                fileRows,
                shards);
    }

    public long rows() {
        return Arrays.stream(fileRows).asLongStream().sum();
    }

    /** The row count of each file that is not dropped. */
    public IntStream coveredRows() {
        return IntStream.range(0, fileIds.length)
                .filter(i -> fileIds[i] != DROPPED)
                .map(i -> fileRows[i]);
    }

    /** The rows of the files that are not dropped. */
    public long coveredRowCount() {
        return coveredRows().asLongStream().sum();
    }

    public long bytes() {
        return shards.stream().mapToLong(shard -> shard.slice().length()).sum();
    }
}
