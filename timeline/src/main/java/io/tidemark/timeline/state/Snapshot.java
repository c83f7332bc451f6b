package io.tidemark.timeline.state;

import java.util.Map;

/**
 * An instant at which the table's rows or files changed. It stands for every instant until the next one.
 *
 * @param id the one in its record, or else the instant. Iceberg clients get what {@link SnapshotIds} makes of it.
 * @param parentId 0 for the first
 * @param timeMillis never before its parent's
 * @param lastWrite the latest commit up to here, which is this instant unless it is a compaction
 * @param summary what the writer said about it
 */
public record Snapshot(
        long instant, long id, long parentId, long timeMillis, long lastWrite, Map<String, String> summary) {
    public Snapshot {
        // A decoded empty map is an object of its own, and a day has half a million snapshots.
        summary = summary.isEmpty() ? Map.of() : summary;
    }

    public boolean compaction() {
        return lastWrite != instant;
    }
}
