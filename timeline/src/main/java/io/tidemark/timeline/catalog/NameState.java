package io.tidemark.timeline.catalog;

import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * What the catalog knows of one name.
 *
 * @param generation how many tables have had it
 * @param tableId the latest of them
 * @param nextInstant above every instant of those that are known to be dropped
 * @param makers the endings of the earlier tables' ids, which stand for the requests that made them
 * @param missed a drop once found no table of this name
 * @param kept until when the rows of dropped tables stay at least, by id
 * @param bare what the first copy of each request with no {@code Tidemark-Seen} reached, by its digest
 * @param droppedIndexes {@code INDEX/REQUEST} for each index of the latest table that a drop has meant
 */
public record NameState(
        int generation,
        @Nullable String tableId,
        Status status,
        long nextInstant,
        TreePMap<String, Boolean> makers,
        boolean missed,
        TreePMap<String, Long> kept,
        TreePMap<String, String> bare,
        TreePMap<String, Boolean> droppedIndexes) {
    /** The digits of an id before its ending. */
    public static final int RANDOM_DIGITS = 16;

    public static final NameState UNUSED = new NameState(
            0, null, Status.FREE, 0, TreePMap.empty(), false, TreePMap.empty(), TreePMap.empty(), TreePMap.empty());

    public enum Status {
        /** As far as the catalog knows. A drop is first recorded in the table's own log. */
        LIVE,
        /** By an earlier release, which may not have saved the table's request ids yet. */
        DROPPED,
        FREE
    }

    public boolean isOf(String id) {
        return id.equals(tableId);
    }

    public boolean isLive() {
        return status == Status.LIVE;
    }

    /** Whether the id of any of its tables ends so. */
    public boolean hadIdEnding(String ending) {
        return makers.containsKey(ending) || (tableId != null && tableId.endsWith(ending));
    }

    NameState givenTo(int itsGeneration, String id) {
        return new NameState(
                itsGeneration + 1,
                id,
                Status.LIVE,
                nextInstant,
                tableId == null ? makers : makers.plus(tableId.substring(RANDOM_DIGITS), true),
                missed,
                kept,
                bare,
                TreePMap.empty());
    }

    NameState freedAfter(long instant) {
        return new NameState(
                generation,
                tableId,
                Status.FREE,
                Math.max(nextInstant, instant + 1),
                makers,
                missed,
                kept,
                bare,
                TreePMap.empty());
    }

    NameState noting(
            boolean miss,
            TreePMap<String, Long> rows,
            TreePMap<String, String> requests,
            TreePMap<String, Boolean> indexes) {
        return new NameState(generation, tableId, status, nextInstant, makers, miss, rows, requests, indexes);
    }
}
