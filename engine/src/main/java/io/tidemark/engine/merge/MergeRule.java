package io.tidemark.engine.merge;

import io.tidemark.format.schema.Rank;

/**
 * Takes one key's writes in order, and says which of them take effect. On a table with no {@code latest_by} every rank is
 * {@link Rank#LEAST}, so all do.
 */
public final class MergeRule {
    private long row;
    private long marker;

    /** The ranks of the key's live row and of its greatest marker. */
    public MergeRule(long row, long marker) {
        this.row = row;
        this.marker = marker;
    }

    /** For a whole row or an update. */
    public boolean admitsRow(long rank) {
        if (rank < row || rank < marker) {
            return false;
        }
        row = rank;
        return true;
    }

    /** Its marker stays even if the row does. */
    public boolean admitsDelete(long rank) {
        marker = Math.max(marker, rank);
        if (rank < row) {
            return false;
        }
        row = Rank.LEAST;
        return true;
    }

    /** For a delete that has no rank. */
    public boolean admitsDelete() {
        row = Rank.LEAST;
        return true;
    }

    long row() {
        return row;
    }
}
