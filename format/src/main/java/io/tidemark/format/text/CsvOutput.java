package io.tidemark.format.text;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import io.tidemark.format.schema.Column;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/** Rows as RFC 4180 CSV under a header. Null is an empty cell, and empty text is {@code ""}. */
final class CsvOutput implements TextOutput {
    private final QuoteStrategy quotes = new QuoteStrategy() {
        @Override
        public boolean quoteEmpty(int line, int field) {
            return true;
        }

        @Override
        public boolean quoteValue(int line, int field, String value) {
            return guardedLine || needsQuotes(value);
        }
    };

    private final CsvWriter csv;
    private final List<Column> columns;
    private final boolean rawText;

    /** Such a line has all its values in quotes. Release 0.4.0 would otherwise read its apostrophes as text, in silence. */
    private boolean guardedLine;

    CsvOutput(OutputStream output, List<Column> columns, CsvOptions options) {
        this(output, columns, options.apostrophes() == CsvOptions.Apostrophes.KEEP);
        csv.writeRecord(columns.stream().map(column -> guarded(column.name())).toList());
    }

    private CsvOutput(OutputStream output, List<Column> columns, boolean rawText) {
        this.csv = CsvWriter.builder().quoteStrategy(quotes).build(output, StandardCharsets.UTF_8);
        this.columns = columns;
        this.rawText = rawText;
    }

    @Override
    public void write(Object[] row) {
        String[] cells = new String[columns.size()];
        guardedLine = false;
        for (int i = 0; i < cells.length; i++) {
            if (row[i] != null) {
                String text = JsonValues.cellText(columns.get(i).type(), row[i]);
                cells[i] = row[i] instanceof Number ? text : guarded(text);
                guardedLine |= cells[i].length() > text.length();
            }
        }
        csv.writeRecord(cells);
    }

    @Override
    public void writeLater(List<Object[]> rows, OutputStream target) {
        CsvOutput later = new CsvOutput(target, columns, rawText);
        rows.forEach(later::write);
        later.flush();
    }

    @Override
    public void flush() {
        try {
            csv.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void finishWith(Map<String, ?> fields) {
        flush();
    }

    /**
     * Beyond what RFC 4180 asks: a reader may split on other separators, and the cell that it then sees could start a
     * formula. It may also take a first space for part of the separator, and {@code #} for a comment.
     */
    private static boolean needsQuotes(String value) {
        for (int i = 0; i < value.length(); i++) {
            if (",\"\r\n;\t|".indexOf(value.charAt(i)) >= 0) {
                return true;
            }
        }
        return value.isEmpty() || value.startsWith(" ") || value.startsWith("#");
    }

    private String guarded(String text) {
        return rawText ? text : FormulaGuard.protect(text);
    }
}
