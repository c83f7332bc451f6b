package io.tidemark.engine.plan;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.lookup.TableSource;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.SnapshotIds;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.roaringbitmap.RoaringBitmap;

/**
 * The objects that plans leave on the store. They hold users' values and no record names them, so each one's own name says
 * when it must go.
 */
public final class PlanObjects {
    /** A table that is never written would otherwise keep a copy of every answer. */
    private static final Duration LIFE_OF_ROWS = Duration.ofHours(6);

    private static final Pattern ROWS = Pattern.compile("rows-([0-9]{1,18})-([0-9]{1,18})-(?:of([0-9]+)-)?.*");
    private static final Pattern BOUNDS = Pattern.compile("bounds-([0-9]{1,18})-([0-9]{1,18})-([0-9]{1,9})-.*");

    private static final Pattern COPY = Pattern.compile("copy-([0-9]{1,18})-([0-9a-f]+)-([0-9]{1,10})-.*");

    private static final String CONFIRMED = "-confirmed-";

    private PlanObjects() {}

    /** The fingerprint tells it from a copy of that instant in a history that was lost. */
    static String rows(TableState state, long instant, long nowMillis, String unique) {
        return state.paths().plans() + "rows-" + instant + "-" + nowMillis + "-of"
                + SnapshotIds.fingerprintAt(state, instant) + "-" + unique + ".parquet";
    }

    /** For all the files in a range of ids. Their footers tell them from those that had these ids in a history that was lost. */
    static String bounds(TableState state, List<DataFile> files) {
        byte[] identities = files.stream()
                .map(DataFile::source)
                .map(source -> source.location() + " " + source.size() + " " + source.footerChecksum())
                .collect(Collectors.joining("\n"))
                .getBytes(StandardCharsets.UTF_8);
        return state.paths().plans() + "bounds-" + files.getFirst().id() + "-"
                + files.getLast().id() + "-" + files.size() + "-" + UUID.nameUUIDFromBytes(identities);
    }

    /** Of the bounds of one field in those files. Its name is of the same kind, so it goes when theirs does. */
    static String confirmations(TableState state, List<DataFile> files, Column field) {
        return bounds(state, files) + CONFIRMED + field.id();
    }

    static boolean isOfConfirmations(String location) {
        return location.contains(CONFIRMED);
    }

    /** Of a file's live rows, in today's columns. */
    static String copy(TableState state, DataFile file, RoaringBitmap dead) {
        CRC32C positions = new CRC32C();
        ByteBuffer position = ByteBuffer.allocate(Integer.BYTES);
        dead.forEach((int row) -> positions.update(position.putInt(0, row).array()));
        return state.paths().plans() + "copy-" + file.id() + "-" + identityOf(file) + "-" + dead.getCardinality() + "-"
                + Long.toHexString(positions.getValue()) + "-" + versionOfColumns(state, file) + ".parquet";
    }

    /** An own table only gains columns. A source can also change their types, and which of a file's fields they mean. */
    private static String versionOfColumns(TableState state, DataFile file) {
        return state.following() == null
                ? String.valueOf(state.schema().lastColumnId())
                : UUID.nameUUIDFromBytes(
                                (state.schema().columns() + " " + file.source().binding())
                                        .getBytes(StandardCharsets.UTF_8))
                        .toString();
    }

    static String inAStoreInUse(Storage context, String copy) {
        return context.store().health().inAStoreInUse(copy, copy.lastIndexOf('-') + 1);
    }

    /** After a restore its id may be another file's, and a repair may accept other rows under its location. */
    private static String identityOf(DataFile file) {
        return Integer.toHexString(
                List.of(file.source().location(), file.source().footerChecksum())
                        .hashCode());
    }

    private static boolean isOutdatedCopy(TableState state, Matcher copy) {
        long id = Long.parseLong(copy.group(1));
        return state.file(id) instanceof DataFile file
                ? !identityOf(file).equals(copy.group(2))
                        || (Math.max(file.foldedThrough(), VectorRef.deletedAt(file)) <= state.horizon()
                                && file.deadRows() > Long.parseLong(copy.group(3)))
                : id < state.files().nextId();
    }

    /** Whether it is a file's copy with a row that no retained instant has. While the file keeps losing rows, only its vector tells. */
    public static boolean isCopyOfExpiredRows(Storage context, TableState state, String location) {
        Matcher copy = named(COPY, state, location);
        if (!copy.matches() || !(state.file(Long.parseLong(copy.group(1))) instanceof DataFile file)) {
            return false;
        }
        long leftOut = Long.parseLong(copy.group(3));
        try {
            return file.deadRows() > leftOut
                    && Readers.of(context)
                                    .vectorsOf(List.of(file))
                                    .getFirst()
                                    .deadAt(state.horizon())
                                    .getCardinality()
                            > leftOut;
        } catch (DamagedObjectException awaitsRepair) {
            return false;
        }
    }

    /** Whether the state alone shows that it has values from an instant or a file that has expired or was lost. */
    public static boolean outdated(TableState state, String location) {
        Matcher rows = named(ROWS, state, location);
        if (rows.matches()) {
            return Long.parseLong(rows.group(1)) < state.horizon() || isOfAnotherHistory(state, rows);
        }
        Matcher copy = named(COPY, state, location);
        if (copy.matches()) {
            return isOutdatedCopy(state, copy);
        }
        Matcher bounds = named(BOUNDS, state, location);
        if (!bounds.matches()) {
            return false;
        }
        long last = Long.parseLong(bounds.group(2));
        return last < state.files().nextId()
                && state.files()
                                .between(Long.parseLong(bounds.group(1)), last + 1)
                                .count()
                        < Integer.parseInt(bounds.group(3));
    }

    private static boolean isOfAnotherHistory(TableState state, Matcher rows) {
        long instant = Long.parseLong(rows.group(1));
        return rows.group(3) instanceof String fingerprint
                && state.horizon() <= instant
                && instant <= state.instant()
                && !fingerprint.equals(Long.toString(SnapshotIds.fingerprintAt(state, instant)));
    }

    /** Whether it names an instant or a file that is yet to come. If it is older than the state, its history was lost. */
    public static boolean isAhead(TableState state, String location) {
        Matcher rows = named(ROWS, state, location);
        Matcher bounds = named(BOUNDS, state, location);
        Matcher copy = named(COPY, state, location);
        return (rows.matches() && Long.parseLong(rows.group(1)) > state.instant())
                || (copy.matches()
                        && Long.parseLong(copy.group(1)) >= state.files().nextId())
                || (bounds.matches()
                        && Long.parseLong(bounds.group(2)) >= state.files().nextId());
    }

    /** Whether it has rows that a later commit may have deleted. */
    public static boolean predatesACommit(TableState state, String location) {
        Matcher rows = named(ROWS, state, location);
        return rows.matches() && state.snapshots().higherKey(Long.parseLong(rows.group(1))) != null;
    }

    public static boolean tooOld(TableState state, String location, long nowMillis) {
        Matcher rows = named(ROWS, state, location);
        return rows.matches() && nowMillis - Long.parseLong(rows.group(2)) > LIFE_OF_ROWS.toMillis();
    }

    /**
     * Call it after writing. An erasure may have come and gone meanwhile, and would have missed these objects.
     * Returns false if it has deleted them.
     */
    static boolean keepIfCurrent(Storage context, TableSource source, List<String> written) {
        boolean current = false;
        try {
            TableState fresh = source.fresh();
            current = written.stream().noneMatch(location -> outdated(fresh, location));
            return current;
        } finally {
            if (!current) {
                context.store().delete(written);
            }
        }
    }

    private static Matcher named(Pattern pattern, TableState state, String location) {
        String folder = state.paths().plans();
        return pattern.matcher(location.startsWith(folder) ? location.substring(folder.length()) : "");
    }
}
