package io.tidemark.format.text;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.text.CsvOptions.Apostrophes;

/**
 * Tells the apostrophes of the {@link FormulaGuard} from those of a user's text. {@link CsvOutput} quotes every value of
 * a line that it guards, and elsewhere only those that need it. Other programs quote all their lines by one rule.
 */
final class GuardedLines {
    private final Apostrophes choice;
    private boolean foreign;
    private boolean restoredBefore;

    GuardedLines(Apostrophes choice, CsvLines.Line header, char separator) {
        this.choice = choice;
        this.foreign = separator != ',' || header.spareQuotes();
    }

    /** Must see every line of values, in order. */
    boolean isGuarded(CsvLines.Line line) {
        if (choice != Apostrophes.AUTO) {
            return choice == Apostrophes.REMOVE;
        }
        boolean suspect = line.cells().stream().anyMatch(FormulaGuard::looksProtected);
        foreign |= suspect ? !line.valuesQuoted() : line.spareQuotes();
        if (foreign ? restoredBefore : suspect && !line.spareQuotes() && !restoredBefore) {
            throw unclear();
        }
        restoredBefore |= suspect && !foreign;
        return suspect && !foreign;
    }

    private static TidemarkException unclear() {
        return ErrorCode.INVALID.error("An apostrophe before = + - or @, here or in an earlier line, could be part of"
                + " the text or Tidemark's guard against formulas. Say which with --raw-text to keep it, or"
                + " --guarded-text to remove it (over HTTP, 'text/csv; raw-text=true').");
    }
}
