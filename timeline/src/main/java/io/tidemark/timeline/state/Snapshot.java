package io.tidemark.timeline.state;

import io.tidemark.core.Since;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An instant at which the table's rows or files changed. It stands for every instant until the next one.
 *
 * @param id the one in its record, or else the instant. Iceberg clients get what {@link SnapshotIds} makes of it.
 * @param parentId 0 for the first
 * @param timeMillis never before its parent's
 * @param lastWrite the latest commit up to here, which is this instant unless it is a compaction
 * @param summary what the writer said about it
 * @param named see {@link SnapshotInstants}
 * @param formerName an earlier instant that reads may have given it, or 0
 * @param furtherNames more of those, after several restarts; null for none
 * @param renumberedAt under its former names before this instant, reads may have given its files other ids; 0 for none
 * @param interim it was followed on the way to a later one, and its source may never have shown it as the current one
 * @param checksum that of its {@link Naming}, if a former name stands for it only by a stored claim; otherwise 0
 */
public record Snapshot(
        long instant,
        long id,
        long parentId,
        long timeMillis,
        long lastWrite,
        Map<String, String> summary,
        @Since(6) boolean named,
        @Since(6) long formerName,
        @Since(6) @Nullable List<Long> furtherNames,
        @Since(6) long renumberedAt,
        @Since(7) boolean interim,
        @Since(7) long checksum) {
    private static final Map<String, String> UNRECORDED = Map.of("recorded", "false");

    public Snapshot(
            long instant, long id, long parentId, long timeMillis, long lastWrite, Map<String, String> summary) {
        this(instant, id, parentId, timeMillis, lastWrite, summary, false, List.of(), 0, false, 0);
    }

    public Snapshot(
            long instant,
            long id,
            long parentId,
            long timeMillis,
            long lastWrite,
            Map<String, String> summary,
            boolean named,
            List<Long> formerNames,
            long renumberedAt,
            boolean interim,
            long checksum) {
        this(
                instant,
                id,
                parentId,
                timeMillis,
                lastWrite,
                summary,
                named,
                formerNames.isEmpty() ? 0 : formerNames.getFirst(),
                formerNames.size() < 2 ? null : List.copyOf(formerNames.subList(1, formerNames.size())),
                renumberedAt,
                interim,
                formerNames.isEmpty() ? 0 : checksum);
    }

    public Snapshot {
        // A decoded empty map is an object of its own, and a day has half a million snapshots.
        summary = summary.isEmpty() ? Map.of() : summary;
    }

    /** For a state that one server has worked out for its reads, and that is never stored. */
    Snapshot asUnrecorded() {
        return new Snapshot(
                instant,
                id,
                parentId,
                timeMillis,
                lastWrite,
                UNRECORDED,
                named,
                formerName,
                furtherNames,
                renumberedAt,
                interim,
                checksum);
    }

    /** Likewise. */
    Snapshot asInterim() {
        return new Snapshot(
                instant,
                id,
                parentId,
                timeMillis,
                lastWrite,
                summary,
                named,
                formerName,
                furtherNames,
                renumberedAt,
                true,
                checksum);
    }

    /** The latest first. */
    public List<Long> formerNames() {
        return formerName == 0
                ? List.of()
                : Stream.concat(
                                Stream.of(formerName),
                                Stream.ofNullable(furtherNames).flatMap(List::stream))
                        .toList();
    }

    /** Whether a read may have had it before its record. */
    public boolean mayHaveBeenNamed() {
        return named || formerName > 0;
    }

    @SuppressWarnings("ReferenceEquality")
    public boolean unrecorded() {
        return summary == UNRECORDED;
    }

    public boolean compaction() {
        return lastWrite != instant;
    }
}
