package io.tidemark.migrate;

import io.tidemark.engine.columns.InputProperties;
import io.tidemark.engine.columns.PathColumns;
import io.tidemark.engine.job.Term;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.format.text.InputRules;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.List;

/**
 * Releases before 0.5.0 did not note which types they had taken from Parquet files, and the earliest noted no guess at all. So all numbers
 * of a table that ever took files count as guesses, and those of any unnoted key, where a wrong one replaces rows.
 */
final class UnnotedGuesses {
    private UnnotedGuesses() {}

    static boolean mayBeIn(TableState table) {
        return table.following() == null
                && (!InputProperties.notesAllGuesses(table.header())
                        || (InputProperties.hasUncheckedNote(table.header()) && mayLackSome(table)));
    }

    /**
     * A declaration under 0.5.0 called the note complete, but added the guesses only while an imported first file showed them. Nothing
     * tells such a table from one that 0.5.0 made.
     */
    private static boolean mayLackSome(TableState table) {
        return tookFiles(table)
                && (!InputProperties.notesAllGuesses(table.header())
                        || (table.header().properties().containsKey(PathColumns.DECLARED)
                                && !(table.file(0) instanceof DataFile first && first.imported())));
    }

    private static boolean tookFiles(TableState table) {
        return !table.ledger().takenIn().buckets().isEmpty()
                || !table.ledger().runs().isEmpty();
    }

    /** A sound note is marked as checked too, or it would come into doubt with the loss of the first file. */
    static void note(Term term) {
        TableState table = term.state();
        if (table.following() == null && InputProperties.hasUncheckedNote(table.header())) {
            term.record(new TableAltered(null, InputProperties.guessing(guessesOf(table)), List.of()));
        }
    }

    private static List<Column> guessesOf(TableState table) {
        TableHeader header = table.header();
        List<Column> noted = InputProperties.guessed(header).toList();
        List<Column> unnotedKey = HeaderNote.GUESSED_COLUMNS.isIn(header)
                ? List.of()
                : header.schema().keyColumns();
        boolean allNumbers = mayLackSome(table);
        return header.schema().columns().stream()
                .filter(column -> noted.contains(column)
                        || ((allNumbers || unnotedKey.contains(column)) && hasNumbers(column.type())))
                .toList();
    }

    private static boolean hasNumbers(Type type) {
        return InputRules.isNumber(type) || Types.children(type).stream().anyMatch(child -> hasNumbers(child.type()));
    }
}
