package io.tidemark.timeline.state;

import java.util.Objects;
import java.util.function.Function;

/**
 * The files that an index owes, measured against what a ready index may start with.
 *
 * @param since the instant that added the oldest
 * @param weight 1 at that bound
 */
public record Debt(int files, long since, double weight) {
    private static final long SMALL_FILES = 1024;
    private static final long SMALL_ROWS = 1 << 25;

    /** The bound grows with a huge table, whose writers may add more than that during one payment. */
    private static final int SMALL_PART_OF_TABLE = 100;

    public static Debt of(TableState state, Index index) {
        IdSet owed = index.coverage().debt();
        Function<Long, DataFile> fileOf = id -> Objects.requireNonNull(state.file(id));
        FileSet.Totals table = state.files().live();
        double rows = owed.stream().map(fileOf).mapToLong(DataFile::rows).sum();
        return new Debt(
                owed.size(),
                owed.isEmpty()
                        ? Long.MAX_VALUE
                        : fileOf.apply(owed.iterator().next()).addedAt(),
                Math.max(
                        (double) owed.size() / Math.max(SMALL_FILES, table.files() / SMALL_PART_OF_TABLE),
                        rows / Math.max(SMALL_ROWS, table.rows() / SMALL_PART_OF_TABLE)));
    }

    public boolean isEmpty() {
        return files == 0;
    }

    public boolean isSmall() {
        return weight <= 1;
    }
}
