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
    private static final QuoteStrategy QUOTES = new QuoteStrategy() {
        @Override
        public boolean quoteEmpty(int line, int field) {
            return true;
        }

        // A reader may split on these, and the cell that it then sees could start a formula.
        @Override
        public boolean quoteValue(int line, int field, String value) {
            return value.indexOf(';') >= 0 || value.indexOf('\t') >= 0 || value.indexOf('|') >= 0;
        }
    };

    private final CsvWriter csv;
    private final List<Column> columns;
    private final boolean rawText;

    CsvOutput(OutputStream output, List<Column> columns, CsvOptions options) {
        this(output, columns, options.rawText());
        csv.writeRecord(columns.stream().map(column -> guarded(column.name())).toList());
    }

    private CsvOutput(OutputStream output, List<Column> columns, boolean rawText) {
        this.csv = CsvWriter.builder().quoteStrategy(QUOTES).build(output, StandardCharsets.UTF_8);
        this.columns = columns;
        this.rawText = rawText;
    }

    @Override
    public void write(Object[] row) {
        String[] cells = new String[columns.size()];
        for (int i = 0; i < cells.length; i++) {
            if (row[i] != null) {
                String text = JsonValues.cellText(columns.get(i).type(), row[i]);
                cells[i] = row[i] instanceof Number ? text : guarded(text);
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

    private String guarded(String text) {
        return rawText ? text : FormulaGuard.protect(text);
    }
}
