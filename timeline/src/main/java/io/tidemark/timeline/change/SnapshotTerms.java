package io.tidemark.timeline.change;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.ErrorCode;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.Writers;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a commit asks of the table beyond its rows. Most of it comes from Iceberg clients.
 *
 * @param id the snapshot's id, or 0 for the commit's instant
 * @param unchangedSince if set, the commit is refused when another came after this instant
 * @param writer if set, the snapshot is kept among the table's {@link Writers}
 * @param keysComparedThrough if set, the commit is refused unless the tail has the keys of all writes after this instant. Those writes passed the queue in which it compared them with its own.
 */
public record SnapshotTerms(
        long id,
        Map<String, String> summary,
        @Nullable Long unchangedSince,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Writer writer,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable PropertyChanges properties,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long keysComparedThrough) {
    public static final SnapshotTerms NONE = new SnapshotTerms(0, Map.of(), null);

    /** @param seen the instant that the writer began from. A later commit of the same writer refuses this one. */
    public record Writer(String name, long seen) {}

    public SnapshotTerms(long id, Map<String, String> summary, @Nullable Long unchangedSince) {
        this(id, summary, unchangedSince, null);
    }

    public SnapshotTerms(long id, Map<String, String> summary, @Nullable Long unchangedSince, @Nullable Writer writer) {
        this(id, summary, unchangedSince, writer, null, null);
    }

    public SnapshotTerms with(PropertyChanges changes) {
        return new SnapshotTerms(id, summary, unchangedSince, writer, changes, keysComparedThrough);
    }

    public SnapshotTerms withKeysComparedThrough(long instant) {
        return new SnapshotTerms(id, summary, unchangedSince, writer, properties, instant);
    }

    /** It is refused by any write after the instant, or after the earlier one that it has. */
    public SnapshotTerms withNoWriteAfter(long instant) {
        return new SnapshotTerms(
                id,
                summary,
                unchangedSince == null ? instant : Math.min(instant, unchangedSince),
                writer,
                properties,
                keysComparedThrough);
    }

    SnapshotTerms withId(long chosen) {
        return new SnapshotTerms(chosen, summary, unchangedSince, writer, properties, keysComparedThrough);
    }

    /** Those that are settled, and those that never had keys: deletions by condition, first imports and repairs. */
    public static List<Snapshot> writesOutsideTheTail(TableState state, long after) {
        return state.snapshots().tailMap(after, false).values().stream()
                .filter(write -> !write.compaction() && !state.tail().commits().containsKey(write.instant()))
                .toList();
    }

    /** Throws if the commit cannot follow this state. */
    public void check(TableState state) {
        if (properties != null && !properties.fit(state.header())) {
            throw ErrorCode.UNAVAILABLE.error("The table's properties changed meanwhile. Repeat the request.");
        }
        if (unchangedSince != null && !state.snapshots().isEmpty()) {
            long lastWrite = state.snapshots().lastEntry().getValue().lastWrite();
            Checks.require(lastWrite <= unchangedSince, "Another commit came first, at instant " + lastWrite);
        }
        if (keysComparedThrough != null) {
            Checks.require(
                    state.horizon() <= keysComparedThrough
                            && writesOutsideTheTail(state, keysComparedThrough).isEmpty(),
                    "Another commit came first, by instant " + state.instant());
        }
        if (writer != null) {
            long own = state.ledger()
                    .writers()
                    .lastOf(writer.name)
                    .map(Snapshot::instant)
                    .orElse(0L);
            Checks.require(own <= writer.seen, "Another commit of the same job came first, at instant " + own);
        }
    }
}
