package io.tidemark.format.text;

/**
 * Keeps a spreadsheet from running a user's text as a formula, by the apostrophe that spreadsheets themselves use. Text
 * that already has such apostrophes gets one more, so restoring undoes protecting exactly.
 */
final class FormulaGuard {
    private FormulaGuard() {}

    static String protect(String text) {
        return startsFormula(text) ? "'" + text : text;
    }

    static boolean looksProtected(String cell) {
        return cell.startsWith("'") && startsFormula(cell);
    }

    static String restore(String cell) {
        return looksProtected(cell) ? cell.substring(1) : cell;
    }

    private static boolean startsFormula(String text) {
        int start = 0;
        while (start < text.length() && text.charAt(start) == '\'') {
            start++;
        }
        return start < text.length() && "=+-@\t\r".indexOf(text.charAt(start)) >= 0;
    }
}
