package io.tidemark.engine.cluster.server;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.source.Sources;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Translates between a followed table's instants and its source's snapshots, and tells which columns a read of one may use. */
public final class SourceHistory {
    private final Sources sources;
    private final HostedTable table;
    private final SourceView view;
    private final SourceAudit audit;
    private volatile boolean foundUnguessed;

    SourceHistory(Sources sources, HostedTable table, SourceView view, SourceAudit audit) {
        this.sources = sources;
        this.table = table;
        this.view = view;
        this.audit = audit;
    }

    /** For a read that has just begun. Throws {@code not_found} if the table has been dropped since, and so no longer tells. */
    public boolean wasFollowedWhenRead() {
        boolean followed = view.followed();
        TableState known = table.known();
        if (!followed && known.header().dropped()) {
            throw ErrorCode.NOT_FOUND.error("Table '" + known.name() + "' has been dropped");
        }
        return followed;
    }

    /** A retained instant that holds the rows of one of the source's snapshots. */
    public long instantOf(long snapshotId) {
        return instantOf(snapshotId, false);
    }

    /** The same for a lookup or a scan, which need not wait until the log has it. */
    public long instantToRead(long snapshotId) {
        return instantOf(snapshotId, true);
    }

    private long instantOf(long snapshotId, boolean mayBeUnrecorded) {
        if (!view.followed()) {
            throw ErrorCode.INVALID.error(
                    "Invalid snapshot_id: table '" + table.fresh().name() + "' follows no other table. Give at.");
        }
        long instant = findInstant(snapshotId, mayBeUnrecorded)
                .orElseThrow(
                        () -> ErrorCode.EXPIRED.error(
                                "Table '" + table.known().name() + "' has no snapshot " + snapshotId
                                        + ". It has expired, is from before the table was followed, or was never on the main branch."));
        audit.doubts().requireNoDifference(table.known(), instant);
        return instant;
    }

    /** Only a look at the source outdates what an earlier release has guessed, and a read of the past makes none. */
    private void awaitLookIfMisread() {
        if (!view.hasCaughtUp() && !foundUnguessed) {
            if (sources.mayHaveMisread(table.known())) {
                view.catchUp();
            }
            foundUnguessed = true;
        }
    }

    private Optional<Long> findInstant(long snapshotId, boolean mayBeUnrecorded) {
        awaitLookIfMisread();
        Predicate<Snapshot> wanted = snapshot -> snapshot.id() == snapshotId && snapshotId != SourceSnapshot.NO_ID;
        return lastInstant(table.fresh(), wanted)
                .filter(_ -> !Following.lacksDeletes(table.known()))
                .or(() -> {
                    if (mayBeUnrecorded) {
                        return lastInstant(view.awaitIdly(view.beginLatest()), wanted);
                    }
                    view.catchUp();
                    return lastInstant(table.fresh(), wanted);
                });
    }

    /** A retained instant that holds what was current at a time, by the source's clocks. */
    public OptionalLong instantAt(long timeMillis) {
        view.catchUp();
        TableState state = table.fresh();
        Snapshot next = null;
        for (Snapshot snapshot : state.snapshots().descendingMap().values()) {
            if (snapshot.timeMillis() <= timeMillis) {
                if (next != null
                        && next.parentId() != snapshot.id()
                        && (snapshot.timeMillis() < timeMillis || snapshot.interim())) {
                    throw ErrorCode.EXPIRED.error(
                            "Table '" + state.name() + "' cannot tell which snapshot its source had at "
                                    + Instant.ofEpochMilli(timeMillis) + ": those before "
                                    + Instant.ofEpochMilli(next.timeMillis())
                                    + " had expired, or could not be read, when it came to them. Give a later time, or a snapshot_id.");
                }
                return OptionalLong.of(next == null ? state.instant() : next.instant() - 1);
            }
            next = snapshot;
        }
        return OptionalLong.empty();
    }

    /** The source's snapshot at an instant that has just been read. Empty while the source has none. */
    public Optional<Long> snapshotAt(long instant) {
        if (!wasFollowedWhenRead()) {
            return Optional.empty();
        }
        TableState state = view.stateWith(instant);
        long recorded = SnapshotInstants.resolveRows(state, instant);
        state.checkReadable(recorded);
        audit.doubts().requireNoDifference(state, recorded);
        return Optional.ofNullable(state.snapshots().floorEntry(recorded))
                .map(entry -> entry.getValue().id())
                .filter(id -> id != SourceSnapshot.NO_ID);
    }

    /** See {@link Following.Notes#requireReadable}. */
    public void requireReadable(@Nullable List<String> columns) {
        awaitLookIfMisread();
        if (table.known().following() instanceof Following following) {
            following.noted().requireReadable(columns);
        }
    }

    /**
     * Throws {@code invalid} if a read that has begun would give today's column where its snapshot had another of that name.
     *
     * @param bySnapshot it named a snapshot or a time, and not an instant
     * @param columns null for all
     * @param index null for a scan
     */
    public void requireSameColumns(
            long instant, boolean bySnapshot, @Nullable List<String> columns, @Nullable String index) {
        TableState state = view.stateWith(instant);
        if (!(state.following() instanceof Following following)
                || following.reuses().isEmpty()) {
            return;
        }
        List<Column> searched =
                index == null ? List.of() : state.index(index).spec().terms().sources();
        long snapshot = Objects.requireNonNullElse(
                state.snapshots().floorKey(SnapshotInstants.resolveRows(state, instant)), 0L);
        if (following.reuses().get(Following.OTHER_VALUES) instanceof Following.Reuse outdated
                && snapshot <= outdated.lastSnapshot()) {
            throw ErrorCode.EXPIRED.error("Instant " + instant + " has expired: the source of table '" + state.name()
                    + "' has since changed the type or the mapping of a column");
        }
        for (Column column : state.schema().columns()) {
            boolean used = columns == null
                    || columns.stream()
                            .anyMatch(name -> name.equals(column.name()) || name.startsWith(column.name() + "."))
                    || searched.stream().anyMatch(source -> source.rootId() == column.id());
            if (used
                    && following.reuseOf(column) instanceof Following.Reuse reuse
                    && snapshot <= reuse.lastSnapshot()
                    && (bySnapshot || instant < reuse.noticedAt())) {
                throw ErrorCode.INVALID.error(
                        "Cannot read the column '" + column.name()
                                + "' at that snapshot: its name, or that of a field in it, meant another one then. Name only other columns, or read the snapshot through /iceberg.");
            }
        }
    }

    /** Whether the table's columns may be of a later commit of the source than its files at this instant. */
    public boolean hasNewerColumnsThan(long instant) {
        return table.known().following() instanceof Following following
                && Stream.of(Following.NEW_COLUMNS, Following.OTHER_VALUES)
                        .map(following.reuses()::get)
                        .anyMatch(change -> change != null && instant < change.noticedAt());
    }

    /** Whether the table has other rows at a snapshot than the source has now, and will be mended. Empty if either lacks it. */
    public Optional<Boolean> differsFrom(long snapshotId) {
        view.catchUp();
        return lastInstant(table.fresh(), snapshot -> snapshot.id() == snapshotId)
                .flatMap(audit::differsAt);
    }

    private static Optional<Long> lastInstant(TableState state, Predicate<Snapshot> wanted) {
        return state.snapshots().descendingMap().values().stream()
                .filter(wanted)
                .filter(snapshot -> !Following.hasLost(state, snapshot.instant()))
                .findFirst()
                .map(snapshot -> SnapshotInstants.toRead(state, snapshot.instant()));
    }
}
