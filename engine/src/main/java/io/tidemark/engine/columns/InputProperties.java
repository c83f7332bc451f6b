package io.tidemark.engine.columns;

import io.tidemark.format.part.Omissions;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.text.InputRules;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/** Keeps a table's {@link InputRules} in its header. */
public final class InputProperties {
    /** No column has this id. Among those of the guessed ones, it says that the numbers of Parquet files were counted too. */
    private static final String COMPLETE = "0";

    /** Nor this one. It says that the note is not from release 0.5.0, which could call one complete that was not. */
    private static final String CHECKED = "-1";

    private InputProperties() {}

    /** A table with no rows has none that a file could replace. Of one with no note, any column but the first may be an added one. */
    public static InputRules rulesOf(TableState table) {
        Stream<Column> guessed = table.following() == null ? guessed(table.header()) : Stream.empty();
        InputRules rules = new InputRules(
                table.name(),
                guessed.map(Column::name).collect(Collectors.toSet()),
                replacesRows(table) ? expectedColumns(table.header()).orElse(1) : 0);
        return isStrict(table) ? rules.requiring(expectedColumns(table.header()).orElse(0)) : rules;
    }

    /** Whether a write must lose no value by leaving its field out. */
    public static boolean guardsValues(TableHeader table, Omissions.Said said) {
        return table.schema().keyed()
                && switch (said) {
                    case NOTHING -> expectedColumns(table).orElse(1) > 0;
                    case REFUSE -> true;
                    case NULL -> false;
                };
    }

    private static boolean replacesRows(TableState table) {
        return table.schema().keyed() && table.files().live().rows() > 0;
    }

    /**
     * Unless the owner has said otherwise, a program's Parquet may lack the columns that the table's own files keep in their
     * paths, and any of a table that it may have been writing since an earlier release. It must still {@linkplain #guardsValues lose no value}.
     */
    public static InputRules rulesForParquetOfPrograms(TableState table) {
        if (isStrict(table)) {
            return rulesOf(table);
        }
        if (expectedColumns(table.header()).isEmpty()) {
            return rulesOf(table).allowingMissingColumns();
        }
        List<List<Integer>> inPaths = PathColumns.of(table.header().properties());
        return rulesOf(table).sparing(inPaths.stream().flatMap(List::stream).collect(Collectors.toSet()));
    }

    /** JSON writers leave out their nulls, so a column may be in none of a small part's rows by chance. */
    public static InputRules rulesForJsonOfPrograms(TableState table) {
        return isStrict(table) ? rulesOf(table) : rulesOf(table).allowingMissingColumns();
    }

    public static boolean isStrict(TableState table) {
        return HeaderNote.EXPECTS_COLUMNS_OF_PROGRAMS.in(table.header()).orElse(false);
    }

    /** Empty for a table of an earlier release, which kept no note of the columns that it began with. */
    public static Optional<Integer> expectedColumns(TableHeader table) {
        return HeaderNote.EXPECTED_COLUMNS.in(table);
    }

    public static TableHeader forNewTable(TableHeader table) {
        TableHeader noted =
                HeaderNote.GUESSED_COLUMNS.isIn(table) ? table : table.noting(HeaderNote.GUESSED_COLUMNS, COMPLETE);
        return table.schema().keyed()
                ? noted.noting(
                        HeaderNote.EXPECTED_COLUMNS, table.schema().columns().size())
                : noted;
    }

    /** False only for a table that has yet to be migrated. */
    public static boolean notesAllGuesses(TableHeader table) {
        return guessedIds(table).contains(COMPLETE);
    }

    /** Whether release 0.5.0 may have been the last to change its note. */
    public static boolean hasUncheckedNote(TableHeader table) {
        return !neverGuessed(table) && !guessedIds(table).contains(CHECKED);
    }

    /** Whether its note is still the one that a table with declared types begins with. */
    public static boolean neverGuessed(TableHeader table) {
        return HeaderNote.GUESSED_COLUMNS.in(table).equals(Optional.of(COMPLETE));
    }

    private static List<String> guessedIds(TableHeader table) {
        return List.of(HeaderNote.GUESSED_COLUMNS.in(table).orElse("").split(","));
    }

    public static Map<String, String> expecting(TableHeader table, boolean presentColumns) {
        int count = presentColumns && table.schema().keyed()
                ? table.schema().columns().size()
                : 0;
        return HeaderNote.EXPECTED_COLUMNS.of(count).plusAll(HeaderNote.EXPECTS_COLUMNS_OF_PROGRAMS.of(presentColumns));
    }

    /** Those that were guessed from a file's values or from the names of folders. */
    public static Stream<Column> guessed(TableHeader table) {
        List<String> ids = guessedIds(table);
        return table.schema().columns().stream()
                .filter(column -> ids.contains(Integer.toString(column.id()))
                        || (column.type() == Type.Primitive.LONG
                                && !PathColumns.isDeclared(table.properties(), column.id())));
    }

    public static TreePMap<String, String> guessing(Collection<Column> columns) {
        return HeaderNote.GUESSED_COLUMNS.of(COMPLETE + "," + CHECKED + "," + idsOf(columns.stream()));
    }

    public static Map<String, String> declaring(TableHeader table, Collection<Column> declared) {
        Stream<Column> noGuessFromPaths = table.schema().columns().stream()
                .filter(column -> declared.contains(column) || PathColumns.isDeclared(table.properties(), column.id()));
        return guessing(guessed(table)
                        .filter(column -> !declared.contains(column))
                        .toList())
                .plus(PathColumns.DECLARED, idsOf(noGuessFromPaths));
    }

    private static String idsOf(Stream<Column> columns) {
        return columns.map(column -> Integer.toString(column.id())).collect(Collectors.joining(","));
    }
}
