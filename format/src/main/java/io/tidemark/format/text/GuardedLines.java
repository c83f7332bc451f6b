package io.tidemark.format.text;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.text.CsvOptions.Apostrophes;

/**
 * Tells the apostrophes of the {@link FormulaGuard} from those of a user's text. {@link CsvOutput} quotes every value of
 * a line that it guards, and elsewhere only those that need it. Other programs quote all their lines by one rule.
 * Where its first guarded line would not show that difference, it sets the {@link HeaderMark}, or else the {@link LineMark}.
 */
final class GuardedLines {
    private final Apostrophes choice;
    private final CsvLines lines;
    private final boolean marked;
    private boolean foreign;
    private boolean restoredBefore;

    /** Whether the file may come from a program that quotes every value, though not its header. */
    private boolean mayQuoteAll = true;

    GuardedLines(Apostrophes choice, CsvLines.Line header, CsvLines lines) {
        this.choice = choice;
        this.lines = lines;
        this.marked = HeaderMark.isIn(header) || (lines.hasLineMark() && !header.spareQuotes());
        this.foreign = lines.separator() != ',' || (header.spareQuotes() && !marked);
    }

    /** Must see every line of values, in order. */
    boolean isGuarded(CsvLines.Line line) {
        if (choice != Apostrophes.AUTO) {
            return choice == Apostrophes.REMOVE;
        }
        boolean suspect = isSuspect(line);
        foreign |= isForeign(line);
        mayQuoteAll = mayQuoteAll && line.valuesQuoted();
        boolean surelyOwn = marked || restoredBefore || (line.spareQuotes() && !mayQuoteAll);
        if (foreign ? restoredBefore : suspect && !surelyOwn && !laterLineIsOwn()) {
            throw unclear();
        }
        restoredBefore |= suspect && !foreign;
        return suspect && !foreign;
    }

    private boolean laterLineIsOwn() {
        boolean quotesAll = mayQuoteAll;
        for (CsvLines.Line line : lines.upcoming()) {
            quotesAll = quotesAll && line.valuesQuoted();
            if (isForeign(line)) {
                return false;
            }
            if (line.spareQuotes() && !quotesAll) {
                return true;
            }
        }
        return false;
    }

    private static boolean isSuspect(CsvLines.Line line) {
        return line.cells().stream().anyMatch(FormulaGuard::looksProtected);
    }

    private static boolean isForeign(CsvLines.Line line) {
        return isSuspect(line) ? !line.valuesQuoted() : line.spareQuotes();
    }

    private static TidemarkException unclear() {
        return ErrorCode.INVALID.error("An apostrophe before = + - or @, here or in an earlier line, could be part of"
                + " the text or Tidemark's guard against formulas. Say which with --raw-text to keep it, or"
                + " --guarded-text to remove it (over HTTP, 'text/csv; raw-text=true').");
    }
}
