package io.tidemark.iceberg.write;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.iceberg.read.Dialect;
import io.tidemark.iceberg.read.OldHandles;
import io.tidemark.iceberg.read.OldHandles.Others;
import io.tidemark.iceberg.read.PythonMetadata;
import io.tidemark.iceberg.read.ScanPlanner;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The newest snapshot of a table that a client's session has loaded, which the plans mean that name none. It is the
 * name of a cookie, so that of two replies which cross, the older cannot replace the newer.
 */
public record LoadedSnapshot(Cookies cookies) {
    /** An older server gives Iceberg Java no such cookie, so its load would leave one behind its handle. */
    public static final int LEVEL_FOR_JAVA = 6;

    private static final String PREFIX = Cookies.PREFIX + "loaded.";
    private static final Pattern FORM = Pattern.compile(Pattern.quote(PREFIX) + "([0-9]{1,18})\\.([0-9a-f]{1,16})");

    private static final String SEVERAL_HANDLES = Cookies.PREFIX + "handles";
    /** Each load that came with no cookie leaves one, since threads may load their first handles at once. */
    private static final String FIRST_HANDLE = Cookies.PREFIX + "first-handle.";
    /** A commit has brought other rows. */
    private static final String MOVED = Cookies.PREFIX + "moved";
    /** It has loaded two tables of this name. */
    private static final String SEVERAL_TABLES = Cookies.PREFIX + "remade";
    /** Its value is the first rows that the session saw, if it had loaded the table only empty before. */
    private static final String AFTER_EMPTY = Cookies.PREFIX + "after-empty";
    /** The table, its last write, and whether a handle may have another. */
    private static final Pattern VALUE = Pattern.compile("([0-9a-f]+)\\.([0-9a-f]{1,16})(\\.mixed)?");

    /** Notes in a request for a plan which snapshot it means if it names none, and who may mean another. */
    public void noteIn(ObjectNode request, Dialect dialect) {
        newest().ifPresent(name -> {
            request.put(ScanPlanner.LOADED_SNAPSHOT, Long.parseUnsignedLong(name.group(2), 16));
            valueOf(name)
                    .ifPresent(value -> othersThan(value, dialect)
                            .ifPresent(others -> OldHandles.doubtWrite(
                                    request, Long.parseUnsignedLong(value.group(2), 16), others)));
        });
        if (isOfSeveralTables()) {
            OldHandles.doubtTable(request);
        }
    }

    private Optional<Others> othersThan(Matcher newest, Dialect dialect) {
        if (dialect == Dialect.JAVA) {
            // Its scans follow their handle, and a table that is still empty has had no other rows.
            boolean hasRows = Long.parseUnsignedLong(newest.group(2), 16) != -1;
            return Optional.of(Others.HANDLES).filter(_ -> (hasSeveralHandles() && hasRows) || isOfSeveralTables());
        }
        if (newest.group(3) != null || isOfSeveralTables() || (hasSeveralHandles() && !allHold(newest.group()))) {
            return Optional.of(othersAreEmpty() ? Others.EMPTY_HANDLES : Others.HANDLES);
        }
        return cookies.get(MOVED).map(_ -> Others.SCANS);
    }

    private boolean hasSeveralHandles() {
        return cookies.get(SEVERAL_HANDLES).isPresent() || firstHandles().count() > 1;
    }

    private Stream<String> firstHandles() {
        return cookies.names().filter(name -> name.startsWith(FIRST_HANDLE));
    }

    /** Whether every handle with other rows than the newest has no snapshot at all. */
    private boolean othersAreEmpty() {
        return !isOfSeveralTables()
                && cookies.get(AFTER_EMPTY)
                        .filter(rows -> allHold(rows + ".mixed"))
                        .isPresent();
    }

    private boolean allHold(String value) {
        return received().allMatch(name -> cookies.get(name.group()).equals(Optional.of(value)));
    }

    /** Whether the session may also have a handle of an earlier table of this name. */
    private boolean isOfSeveralTables() {
        return cookies.get(SEVERAL_TABLES).isPresent() || tables().distinct().count() > 1;
    }

    /** The same, once it has loaded this metadata. */
    public boolean isOfSeveralTablesWith(JsonNode metadata) {
        return isOfSeveralTables() || !tables().allMatch(tagOf(Handle.of(metadata))::equals);
    }

    private Stream<String> tables() {
        return received().flatMap(name -> valueOf(name).stream()).map(value -> value.group(1));
    }

    private Optional<Matcher> newest() {
        // A creation is not sent the cookies of a dropped table of its name, so it cannot remove them.
        Optional<String> table = Handle.in(cookies).map(LoadedSnapshot::tagOf);
        return received()
                .max(Comparator.comparing((Matcher name) ->
                                valueOf(name).map(value -> value.group(1)).equals(table))
                        .thenComparingLong(name -> Long.parseLong(name.group(1))));
    }

    private Optional<Matcher> valueOf(Matcher name) {
        return cookies.get(name.group()).map(VALUE::matcher).filter(Matcher::matches);
    }

    /** @param unique differs for each reply */
    public List<String> cookiesAfter(JsonNode metadata, boolean mayBeNewHandle, String unique, String tablePath) {
        String rows = tagOf(Handle.of(metadata)) + "." + Long.toHexString(PythonMetadata.lastWriteIn(metadata));
        boolean several = hasSeveralHandles() || (mayBeNewHandle && newest().isPresent());
        boolean mixed = several && !allHold(rows);
        boolean afterEmpty = mixed && allHold(tagOf(Handle.of(metadata)) + "." + Long.toHexString(-1));
        // An empty table has no time, and its cookie must not replace that of an earlier empty table.
        long updated = metadata.path("last-updated-ms").asLong();
        String name = PREFIX + (updated == 0 ? Long.parseLong(tagOf(Handle.of(metadata)), 16) : updated) + "."
                + Long.toHexString(metadata.path("current-snapshot-id").asLong(-1));
        return Stream.of(
                        Stream.of(name + "=" + rows + (mixed ? ".mixed" : "")),
                        Stream.of(SEVERAL_HANDLES + "=1").filter(_ -> several),
                        Stream.of(FIRST_HANDLE + unique + "=1").filter(_ -> !several && newest().isEmpty()),
                        Stream.of(MOVED + "=1").filter(_ -> !mixed && !allHold(rows)),
                        firstHandles().filter(_ -> several).map(old -> old + "=; Max-Age=0"),
                        Stream.of(AFTER_EMPTY + "=" + rows).filter(_ -> afterEmpty),
                        Stream.of(SEVERAL_TABLES + "=1").filter(_ -> isOfSeveralTablesWith(metadata)),
                        received()
                                .map(Matcher::group)
                                .filter(old -> !old.equals(name))
                                .map(old -> old + "=; Max-Age=0"))
                .flatMap(Function.identity())
                .map(cookie -> cookie + "; Path=" + tablePath)
                .toList();
    }

    /** A followed table's UUID may be any text, which a cookie cannot hold. */
    private static String tagOf(Handle table) {
        return Integer.toHexString(table.uuid().hashCode());
    }

    private Stream<Matcher> received() {
        return cookies.names().map(FORM::matcher).filter(Matcher::matches);
    }
}
