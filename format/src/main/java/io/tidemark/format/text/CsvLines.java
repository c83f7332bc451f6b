package io.tidemark.format.text;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Lookahead;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.schema.Values;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The records of a CSV file, as text. The separator is the one that its header uses. */
final class CsvLines extends Lookahead<CsvLines.Line> {
    private static final String SEPARATORS = ",;\t|";
    private static final int HEADER_CHARACTERS = 16_384;
    private static final int MOST_FIELDS = 1 << 16;
    private static final int BYTE_ORDER_MARK = 0xFEFF;
    /** Stands for bytes that cannot be decoded, so that their cell can be named. No text has half a surrogate pair. */
    private static final char UNDECODED = Character.MAX_LOW_SURROGATE;

    /** @param spaced whether the header has a space after each separator. That space is then no part of a value. */
    private record Separator(char character, boolean spaced) {}

    /** A cell is null if it is empty and has no quotes. */
    record Line(long number, List<@Nullable String> cells, int quotedCells) {
        boolean allQuoted() {
            return quotedCells == cells.size();
        }

        boolean empty() {
            return cells.stream().allMatch(Objects::isNull);
        }

        boolean blank() {
            return cells.stream().allMatch(cell -> cell == null || cell.isBlank());
        }
    }

    private final Charset charset;
    private final Separator separator;
    private final Iterator<Line> records;
    private long lastLine;

    CsvLines(InputStream input, Charset charset) {
        this.charset = charset;
        BufferedReader text = new BufferedReader(new InputStreamReader(
                input,
                charset.newDecoder()
                        .onMalformedInput(CodingErrorAction.REPLACE)
                        .onUnmappableCharacter(CodingErrorAction.REPLACE)
                        .replaceWith(String.valueOf(UNDECODED))));
        try {
            this.separator = separatorOf(text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        this.records = CsvReader.builder()
                .fieldSeparator(separator.character())
                .trimWhitespacesAroundQuotes(separator.spaced())
                .skipEmptyLines(false)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .allowUnclosedQuote(false)
                .build(new Cells(), text)
                .iterator();
    }

    char separator() {
        return separator.character();
    }

    /** The first line that holds anything. */
    Line header() {
        while (hasNext()) {
            Line line = next();
            if (!line.blank()) {
                return line;
            }
        }
        throw InputErrors.atLine(1, "The file is empty. Its first line must name the columns.");
    }

    @Override
    protected @Nullable Line read() {
        try {
            return records.hasNext() ? records.next() : null;

        } catch (CsvParseException e) {
            if (e.getCause() instanceof TidemarkException fromInput) {
                throw fromInput;
            }
            throw InputErrors.atLine(
                    lastLine,
                    "Invalid CSV. "
                            + Objects.requireNonNullElse(e.getCause(), e).getMessage());
        }
    }

    private void requireDecoded(int index, String cell) {
        if (cell.indexOf(UNDECODED) >= 0 && cell.codePoints().anyMatch(point -> point == UNDECODED)) {
            throw InputErrors.atLine(
                    lastLine,
                    "Field " + (index + 1) + " has '"
                            + Values.abbreviate(cell.replace(UNDECODED, '?').replace("\0", "")) + "': it is not "
                            + charset
                            + ". Save the file as UTF-8, or name its charset, such as windows-1252 or utf-16.");
        }
    }

    private static Separator separatorOf(BufferedReader text) throws IOException {
        text.mark(1);
        if (text.read() != BYTE_ORDER_MARK) {
            text.reset();
        }
        text.mark(HEADER_CHARACTERS);
        int[] counts = new int[SEPARATORS.length()];
        int[] spaces = new int[SEPARATORS.length()];
        int before = -1;
        boolean quoted = false;
        boolean named = false;
        for (int i = 0; i < HEADER_CHARACTERS; i++) {
            int next = text.read();
            if (next < 0 || (named && !quoted && (next == '\n' || next == '\r'))) {
                break;
            }
            quoted ^= next == '"';
            named |= next != '"' && !Character.isWhitespace(next) && (quoted || SEPARATORS.indexOf(next) < 0);
            if (before >= 0 && next == ' ') {
                spaces[before]++;
            }
            before = quoted ? -1 : SEPARATORS.indexOf(next);
            if (before >= 0) {
                counts[before]++;
            } else if (!named && !quoted && (next == '\n' || next == '\r')) {
                Arrays.fill(counts, 0);
                Arrays.fill(spaces, 0);
            }
        }
        text.reset();
        int most = 0;
        for (int i = 1; i < counts.length; i++) {
            most = counts[i] > counts[most] ? i : most;
        }
        return new Separator(SEPARATORS.charAt(most), counts[most] > 0 && spaces[most] == counts[most]);
    }

    private final class Cells extends AbstractBaseCsvCallbackHandler<Line> {
        private List<@Nullable String> cells = List.of();
        private int quotedCells;

        @Override
        protected void handleBegin(long startingLineNumber) {
            lastLine = startingLineNumber;
            quotedCells = 0;
            cells = new ArrayList<>(cells.size());
        }

        @Override
        protected void handleField(int index, char[] text, int offset, int length, boolean quoted) {
            if (index == MOST_FIELDS) {
                throw ErrorCode.TOO_LARGE.error(
                        "Cannot read line " + lastLine + ": it has over " + MOST_FIELDS + " fields");
            }
            int skipped = separator.spaced() && index > 0 && !quoted && length > 0 && text[offset] == ' ' ? 1 : 0;
            String cell = new String(text, offset + skipped, length - skipped);
            requireDecoded(index, cell);
            cells.add(cell.isEmpty() && !quoted ? null : cell);
            quotedCells += quoted ? 1 : 0;
        }

        @Override
        protected void handleEmpty() {
            cells.add(null);
        }

        @Override
        protected Line buildRecord() {
            return new Line(getStartingLineNumber(), cells, quotedCells);
        }
    }
}
