package io.tidemark.format.text;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Lookahead;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Values;
import java.io.InputStream;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The rows of a CSV file. An empty cell is null, and {@code ""} is empty text. */
final class CsvRows extends Lookahead<Object[]> {
    private static final int UNNAMED = -1;
    private static final Pattern THOUSANDS_OR_FRACTION = Pattern.compile("[-+]?[1-9][0-9]{0,2}\\.[0-9]{3}");

    private final CsvLines lines;
    private final List<Column> columns;
    private final CsvOptions options;
    private final TextReading reading;
    private final int[] positions;

    private boolean allQuoted;

    CsvRows(InputStream input, List<Column> columns, CsvOptions options, InputRules rules, LongConsumer built) {
        this.reading = new TextReading(rules, built);
        this.lines = new CsvLines(input, options.charset());
        this.columns = columns;
        this.options = options;
        CsvLines.Line header = lines.header();
        this.positions = positionsOf(header, new ColumnNames(columns));
        rules.checkTextColumns(columns, column -> Arrays.stream(positions).anyMatch(given -> given == column));
        this.allQuoted = header.allQuoted();
    }

    private int[] positionsOf(CsvLines.Line header, ColumnNames names) {
        try {
            BitSet seen = new BitSet();
            int[] positions = header.cells().stream()
                    .mapToInt(name -> name == null || name.isBlank()
                            ? UNNAMED
                            : names.claim(names.has(name) ? name : FormulaGuard.restore(name), seen))
                    .toArray();
            names.requireAll(seen);
            return positions;
        } catch (TidemarkException e) {
            throw InputErrors.atLine(
                    header.number(), e.getMessage() + ". The first line must name the table's columns, and no others.");
        }
    }

    @Override
    protected Object @Nullable [] read() {
        while (lines.hasNext()) {
            CsvLines.Line line = lines.next();
            try {
                if (!isPadding(line)) {
                    allQuoted &= line.allQuoted();
                    return rowOf(line.cells());
                }
            } catch (TidemarkException e) {
                throw e.code() == ErrorCode.INVALID ? InputErrors.atLine(line.number(), e.getMessage()) : e;
            }
        }
        reading.endFile(columns);
        return null;
    }

    private boolean isPadding(CsvLines.Line line) {
        if (line.cells().size() < positions.length) {
            return line.blank();
        }
        if (line.cells().get(0) != null || !line.empty()) {
            return false;
        }
        if (options.emptyRows() == CsvOptions.EmptyRows.AUTO && columns.stream().noneMatch(Column::required)) {
            throw ErrorCode.INVALID.error("It is empty, which could be padding or a row of nulls. Say which with"
                    + " --empty-rows skip or keep (over HTTP, 'text/csv; empty-rows=skip').");
        }
        return options.emptyRows() != CsvOptions.EmptyRows.KEEP;
    }

    private Object[] rowOf(List<@Nullable String> cells) {
        if (cells.size() != positions.length) {
            throw ErrorCode.INVALID.error("It has " + cells.size() + " fields and the header has " + positions.length
                    + ". Put quotes around a value that holds '" + lines.separator() + "' or a line break.");
        }
        Object[] row = new Object[columns.size()];
        for (int i = 0; i < positions.length; i++) {
            String cell = cells.get(i);
            if (positions[i] != UNNAMED) {
                row[positions[i]] = valueOf(columns.get(positions[i]), cell);
            } else if (cell != null && !cell.isBlank()) {
                throw ErrorCode.INVALID.error(
                        "Field " + (i + 1) + " holds '" + Values.abbreviate(cell) + "' but has no name in the header");
            }
        }
        reading.endRow();
        return row;
    }

    private @Nullable Object valueOf(Column column, @Nullable String cell) {
        try {
            Object value = cell == null ? null : parse(column, unguarded(column, cell));
            if (value == null && column.required()) {
                throw ErrorCode.INVALID.error("A value is required");
            }
            return value;
        } catch (TidemarkException e) {
            throw InputErrors.inColumn(column, e);
        }
    }

    private String unguarded(Column column, String cell) {
        // Only text can have an apostrophe of its own.
        return column.type() == Type.Primitive.STRING ? options.apostrophes().read(cell) : FormulaGuard.restore(cell);
    }

    static boolean emptyIsNull(boolean allQuoted, CsvOptions options) {
        if (allQuoted && options.quotedEmpty() == CsvOptions.QuotedEmpty.AUTO) {
            throw ErrorCode.INVALID.error(
                    "The file quotes every value, so \"\" could be null or empty text. Say which with"
                            + " --quoted-empty null or text (over HTTP, 'text/csv; quoted-empty=null').");
        }
        return options.quotedEmpty() == CsvOptions.QuotedEmpty.NULL;
    }

    private @Nullable Object parse(Column column, String cell) {
        Type type = column.type();
        if (cell.isEmpty()
                && (type == Type.Primitive.STRING || type == Type.Primitive.BINARY)
                && emptyIsNull(allQuoted, options)) {
            return null;
        }
        if (type == Type.Primitive.STRING) {
            return cell;
        }
        String text = cell.strip();
        reading.enter(column);
        reading.checkSpelling(column, text);
        requireClearNumber(lines, text);
        return text.isEmpty() && type != Type.Primitive.BINARY ? null : JsonValues.parseCell(type, text, reading);
    }

    static void requireClearNumber(CsvLines lines, String text) {
        // Spreadsheets save with semicolons where the comma is the decimal mark, and there 1.234 is over a thousand.
        if (lines.separator() == ';' && THOUSANDS_OR_FRACTION.matcher(text).matches()) {
            throw ErrorCode.INVALID.error(
                    "In a file with semicolons, '" + text + "' could be thousands or a fraction. Write "
                            + text.replace(".", "") + " or " + text + "0, or save the file with commas.");
        }
    }
}
