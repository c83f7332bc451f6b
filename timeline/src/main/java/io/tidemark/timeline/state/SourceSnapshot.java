package io.tidemark.timeline.state;

/**
 * A snapshot of a followed table, as its source describes it.
 *
 * @param listing tells the source's reader where its manifests are listed
 */
public record SourceSnapshot(long id, long parentId, long timeMillis, String operation, String listing) {
    public static final long NO_ID = -1;

    /** Stands in for the snapshot of a table that has none. */
    public static SourceSnapshot none(long sinceMillis) {
        return new SourceSnapshot(NO_ID, NO_ID, sinceMillis, "empty", "");
    }
}
