package io.tidemark.format.text;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import io.tidemark.format.schema.Column;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Rows as RFC 4180 CSV under a header. Null is an empty cell, and empty text is {@code ""}. */
final class CsvOutput implements TextOutput {
    /** The header waits for this much text, which may show that it needs the {@link HeaderMark}. */
    private static final int MOST_HELD_CHARACTERS = 64 << 10;

    private static final int MOST_HELD_LINES = 1000;

    private final QuoteStrategy quotes = new QuoteStrategy() {
        @Override
        public boolean quoteEmpty(int line, int field) {
            return true;
        }

        @Override
        public boolean quoteValue(int line, int field, String value) {
            return guardedLine || field == markedField || needsQuotes(value);
        }
    };

    private final OutputStream output;
    private final CsvWriter csv;
    private final List<Column> columns;
    private final boolean rawText;

    /** Such a line has all its values in quotes, by which {@link GuardedLines} knows it. */
    private boolean guardedLine;

    private int markedField = HeaderMark.NOWHERE;

    /** The header and the lines after it, until they are written. None of those is guarded. */
    private final List<String[]> held = new ArrayList<>();

    private long heldCharacters;

    CsvOutput(OutputStream output, List<Column> columns, CsvOptions options) {
        this(output, columns, options.apostrophes() == CsvOptions.Apostrophes.KEEP);
        held.add(columns.stream().map(column -> guarded(column.name())).toArray(String[]::new));
    }

    private CsvOutput(OutputStream output, List<Column> columns, boolean rawText) {
        this.output = output;
        this.csv = writerWith(LineDelimiter.CRLF);
        this.columns = columns;
        this.rawText = rawText;
    }

    private CsvWriter writerWith(LineDelimiter end) {
        return CsvWriter.builder().quoteStrategy(quotes).lineDelimiter(end).build(output, StandardCharsets.UTF_8);
    }

    @Override
    public void write(Object[] row) {
        String[] cells = new String[columns.size()];
        boolean hasGuard = false;
        for (int i = 0; i < cells.length; i++) {
            if (row[i] != null) {
                String text = JsonValues.cellText(columns.get(i).type(), row[i]);
                cells[i] = row[i] instanceof Number ? text : guarded(text);
                hasGuard |= !rawText && FormulaGuard.looksProtected(cells[i]);
            }
        }
        if (!held.isEmpty()) {
            if (!hasGuard && held.size() < MOST_HELD_LINES) {
                hold(cells);
                return;
            }
            boolean marked = !rawText && (hasGuard ? heldQuoteAll() || !hasBareValue(cells) : laterLineMayQuoteAll());
            if (marked && hasGuard && HeaderMark.placeIn(Arrays.asList(held.get(0))) == HeaderMark.NOWHERE) {
                releaseWithLineMark(cells);
                return;
            }
            release(marked);
        }
        guardedLine = hasGuard;
        csv.writeRecord(cells);
    }

    private void hold(String[] cells) {
        held.add(cells);
        for (String cell : cells) {
            heldCharacters += cell == null ? 0 : cell.length();
        }
        // A large row is counted against the heap only until its answer has moved on.
        if (heldCharacters >= MOST_HELD_CHARACTERS) {
            release(!rawText && laterLineMayQuoteAll());
        }
    }

    private boolean heldQuoteAll() {
        return held.stream().skip(1).noneMatch(CsvOutput::hasBareValue);
    }

    private boolean laterLineMayQuoteAll() {
        return !held.stream().skip(1).allMatch(CsvOutput::hasBareValue);
    }

    private static boolean hasBareValue(String[] cells) {
        return Arrays.stream(cells).anyMatch(cell -> cell != null && !needsQuotes(cell));
    }

    private void release(boolean marked) {
        markedField = marked ? HeaderMark.placeIn(Arrays.asList(held.get(0))) : HeaderMark.NOWHERE;
        for (String[] line : held) {
            csv.writeRecord(line);
            markedField = HeaderMark.NOWHERE;
        }
        held.clear();
    }

    private void releaseWithLineMark(String[] guardedCells) {
        held.add(guardedCells);
        for (int i = 0; i < held.size(); i++) {
            guardedLine = i == held.size() - 1;
            if (i == 1) {
                flush(csv);
                flush(writerWith(LineDelimiter.LF).writeRecord(held.get(i)));
            } else {
                csv.writeRecord(held.get(i));
            }
        }
        held.clear();
    }

    @Override
    public void writeLater(List<Object[]> rows, OutputStream target) {
        CsvOutput later = new CsvOutput(target, columns, rawText);
        rows.forEach(later::write);
        later.flush();
    }

    @Override
    public void flush() {
        release(false);
        flush(csv);
    }

    private static void flush(CsvWriter writer) {
        try {
            writer.flush();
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
    static boolean needsQuotes(String value) {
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
