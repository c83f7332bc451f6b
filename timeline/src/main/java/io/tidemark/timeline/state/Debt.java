package io.tidemark.timeline.state;

import java.util.List;
import java.util.Objects;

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
        List<DataFile> owed = index.coverage().debt().stream()
                .map(id -> Objects.requireNonNull(state.file(id)))
                .toList();
        FileSet.Totals table = state.files().live();
        double rows = owed.stream().mapToLong(DataFile::rows).sum();
        return new Debt(
                owed.size(),
                owed.isEmpty() ? Long.MAX_VALUE : owed.getFirst().addedAt(),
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
