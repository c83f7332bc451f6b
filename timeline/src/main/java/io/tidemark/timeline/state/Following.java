package io.tidemark.timeline.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * How far a table has followed the table that it mirrors.
 *
 * @param uuid tells the source from a later table of the same name
 * @param position the last snapshot followed; null before the first
 * @param provenances by id, of the live files whose page does not have it. Ask {@link TableState#provenanceOf}.
 * @param problem why the last attempt to catch up failed, if it did
 * @param spelled whether the provenances have their spellings
 * @param comparedAt the instant of the last comparison with the source, or 0 while the earlier snapshots are in doubt
 * @param reusedNames the columns whose name, or that of a field in them, meant another one in some snapshots
 * @param unappliedKey while the table has its first files and not yet their deletes, the ids of the equality deletes' columns
 * @param lost in order, the instants of the snapshots that have expired while an earlier one is still whole
 * @param doubtedThrough the earlier snapshots up to this instant may differ from the source, and have yet to be compared
 */
public record Following(
        SourceName source,
        String uuid,
        @Nullable SourceSnapshot position,
        TreePMap<Long, Provenance> provenances,
        @Nullable String problem,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean spelled,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long comparedAt,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<String, Reuse> reusedNames,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Notes notes,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Integer> unappliedKey,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Long> lost,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long doubtedThrough) {
    /** In a {@link Reuse}, until the table has caught up and the instant is known. */
    public static final long PENDING = Long.MAX_VALUE;

    /** The key of a note on all columns: before its {@code noticedAt}, they may be newer than the table's files. */
    public static final String NEW_COLUMNS = "\0new";

    /** The key of a note on all columns: through its {@code lastSnapshot} they give other values now, so those must expire. */
    public static final String OTHER_VALUES = "\0other";

    /** An earlier follower could lose some, so such a table is compared with its source again. */
    public static final int LEVEL_OF_SOUND_FIRST_DELETES = 5;

    private static final int WIDEST_PRECISION = 38;

    /**
     * @param noticedAt from this instant on, the name has always given the present column
     * @param lastSnapshot the instant of the last snapshot in which it meant another
     */
    public record Reuse(int columnId, long noticedAt, long lastSnapshot) {}

    /**
     * @param memory only the source's reader understands it
     * @param unreadable why the table lacks some of the source's columns or fields, by their paths
     */
    public record Notes(String memory, Map<String, String> unreadable) {
        static final Notes NONE = new Notes("", Map.of());

        /** Throws {@code invalid} if a read of these columns, or with null of all, needs one that the table lacks. */
        public void requireReadable(@Nullable List<String> columns) {
            unreadable.forEach((path, why) -> {
                if (columns == null || columns.stream().anyMatch(name -> (path + ".").startsWith(name + "."))) {
                    throw ErrorCode.INVALID.error(
                            "Cannot read the source's column '" + path + "': " + why + ". Name only other columns.");
                }
            });
        }
    }

    public Following(SourceName source, String uuid) {
        this(source, uuid, null, TreePMap.empty(), null, false, 0, null, null, null, null, 0);
    }

    public void checkSameSource(String foundUuid) {
        if (!foundUuid.equals(uuid)) {
            throw replaced();
        }
    }

    public TidemarkException replaced() {
        return ErrorCode.INVALID.error(
                source.delta()
                        ? source + " was dropped, and another table has its place. Drop this table and follow that one."
                        : source
                                + " was dropped or renamed, and another table has its name. If it was renamed, give the new"
                                + " name with 'tidemark table alter --source', which keeps the indexes."
                                + " Otherwise drop this table and follow that one.");
    }

    public Notes noted() {
        return Objects.requireNonNullElse(notes, Notes.NONE);
    }

    public Following withSource(SourceName renamed) {
        return new Following(
                renamed,
                uuid,
                position,
                provenances,
                problem,
                spelled,
                comparedAt,
                reusedNames,
                notes,
                unappliedKey,
                lost,
                doubtedThrough);
    }

    public Following withNotes(Notes changed) {
        return new Following(
                source,
                uuid,
                position,
                provenances,
                problem,
                spelled,
                comparedAt,
                reusedNames,
                changed,
                unappliedKey,
                lost,
                doubtedThrough);
    }

    public Following withUnappliedKey(@Nullable List<Integer> key) {
        return new Following(
                source,
                uuid,
                position,
                provenances,
                problem,
                spelled,
                comparedAt,
                reusedNames,
                notes,
                key,
                lost,
                doubtedThrough);
    }

    public Following withLost(List<Long> instants) {
        return new Following(
                source,
                uuid,
                position,
                provenances,
                problem,
                spelled,
                comparedAt,
                reusedNames,
                notes,
                unappliedKey,
                instants,
                doubtedThrough);
    }

    public Following withDoubtedThrough(long instant) {
        return new Following(
                source,
                uuid,
                position,
                provenances,
                problem,
                spelled,
                comparedAt,
                reusedNames,
                notes,
                unappliedKey,
                lost,
                instant);
    }

    /** The latest snapshot never is, since reads wait for its mending. */
    public static boolean isInDoubt(TableState state, long instant) {
        return state.following() instanceof Following following
                && following.doubtedThrough > 0
                && instant < state.snapshots().lastKey()
                && state.snapshots().floorKey(instant) instanceof Long snapshot
                && snapshot <= following.doubtedThrough;
    }

    /** Whether its snapshot gives other values now, and is about to expire. */
    public static boolean isOutdated(TableState state, long instant) {
        return state.following() instanceof Following following
                && following.reuses().get(OTHER_VALUES) instanceof Reuse outdated
                && Objects.requireNonNullElse(state.snapshots().floorKey(instant), 0L) <= outdated.lastSnapshot();
    }

    /** Whether an instant has expired with its snapshot, though the horizon has not passed it. */
    public static boolean hasLost(TableState state, long instant) {
        return state.following() instanceof Following following
                && following.lost != null
                && state.snapshots().floorKey(instant) instanceof Long snapshot
                && Collections.binarySearch(following.lost, snapshot) >= 0;
    }

    /** Whether nothing rules out that an earlier release has lost some of its first snapshot's deletes, if it logged any. */
    public static boolean hasUnprovenFirstDeletes(TableState state) {
        return state.following() instanceof Following following
                && (state.header().level() < LEVEL_OF_SOUND_FIRST_DELETES || following.comparedAt == 0)
                && !HeaderNote.SOUND_FIRST_DELETES.isIn(state.header());
    }

    /** Such a table can be indexed, but not read. */
    public static boolean lacksDeletes(TableState state) {
        return state.following() instanceof Following following && following.unappliedKey != null;
    }

    public Following withProblem(@Nullable String changed) {
        return new Following(
                source,
                uuid,
                position,
                provenances,
                changed,
                spelled,
                comparedAt,
                reusedNames,
                notes,
                unappliedKey,
                lost,
                doubtedThrough);
    }

    public Following at(SourceSnapshot reached, TreePMap<Long, Provenance> live) {
        return new Following(
                source,
                uuid,
                reached,
                live,
                problem,
                spelled,
                comparedAt,
                reusedNames,
                notes,
                unappliedKey,
                lost,
                doubtedThrough);
    }

    public Following withSpellings(Map<Long, Long> spellings, TableState state) {
        TreePMap<Long, Provenance> all = provenances;
        for (Map.Entry<Long, Long> file : spellings.entrySet()) {
            all = all.plus(
                    file.getKey(),
                    Objects.requireNonNull(state.provenanceOf(file.getKey())).withSpelling(file.getValue()));
        }
        return new Following(
                source,
                uuid,
                position,
                all,
                problem,
                true,
                comparedAt,
                reusedNames,
                notes,
                unappliedKey,
                lost,
                doubtedThrough);
    }

    /** Lets go of the provenances in a range of ids that a page now has. */
    public Following withoutPacked(FileSet files, long fromId, long toId) {
        List<Long> packed = provenances.subMap(fromId, toId).entrySet().stream()
                .filter(file -> file.getValue().equals(files.packedProvenance(file.getKey())))
                .map(Map.Entry::getKey)
                .toList();
        return new Following(
                source,
                uuid,
                position,
                provenances.minusAll(packed),
                problem,
                spelled,
                comparedAt,
                reusedNames,
                notes,
                unappliedKey,
                lost,
                doubtedThrough);
    }

    public Following withComparedAt(long instant) {
        return new Following(
                source,
                uuid,
                position,
                provenances,
                problem,
                spelled,
                instant,
                reusedNames,
                notes,
                unappliedKey,
                lost,
                doubtedThrough);
    }

    public Following withReusedNames(Map<String, Reuse> names) {
        return new Following(
                source,
                uuid,
                position,
                provenances,
                problem,
                spelled,
                comparedAt,
                names,
                notes,
                unappliedKey,
                lost,
                doubtedThrough);
    }

    public @Nullable Reuse reuseOf(Column column) {
        return reuses().get(column.name()) instanceof Reuse reuse && reuse.columnId == column.id()
                ? reuse
                : reuses().get(keyOfDisplaced(column.id()));
    }

    /** Where a column's note is kept while its name has one about the column that is to come. */
    public static String keyOfDisplaced(int columnId) {
        return "\0" + columnId;
    }

    public Map<String, Reuse> reuses() {
        return Objects.requireNonNullElse(reusedNames, Map.of());
    }

    /**
     * A column as a followed table's indexes hold it, so that its keys stay the same when the source widens it. A float
     * stays one, because a question about it must be rounded to a float.
     */
    public static Column indexed(Column column) {
        Type widest = column.type() instanceof Type.Decimal decimal
                ? new Type.Decimal(WIDEST_PRECISION, decimal.scale())
                : column.type() == Type.Primitive.INT ? Type.Primitive.LONG : column.type();
        return column.asOptional(widest);
    }

    /** Throws {@code refused} if the table is a followed one. */
    public static void refuseWrite(TableState state) {
        if (state.following() instanceof Following following) {
            throw ErrorCode.REFUSED.error("Cannot change table '" + state.name() + "': it follows " + following.source
                    + ". Write to that table, in its own catalog.");
        }
    }
}
