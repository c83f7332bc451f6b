package io.tidemark.cli.read;

import io.tidemark.cli.common.Terminal;
import io.tidemark.cli.common.TextTable;
import io.tidemark.cli.common.Words;
import io.tidemark.client.ReadStats;
import io.tidemark.client.Rows;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.text.JsonValues;
import io.tidemark.format.text.MediaType;
import io.tidemark.format.text.RowOutput;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Prints an answer's rows, and notes about it apart from them. */
final class RowPrinter {
    private RowPrinter() {}

    static void print(Rows rows, boolean jsonLines, OutputStream out, PrintStream notes) throws IOException {
        long count = jsonLines ? printJsonLines(rows, out) : printTable(rows, out);
        out.flush();
        if (!jsonLines) {
            notes.println(Words.count(count, "row") + " at instant " + rows.instant() + ".");
        }
        rows.nextPage().ifPresent(page -> notes.println("More may match. Add --after " + page + " for the next page."));
        explain(rows.explanation(), rows.stats(), notes);
    }

    static void explain(List<String> lines, ReadStats stats, PrintStream notes) {
        if (!lines.isEmpty()) {
            lines.forEach(line -> notes.println(Words.printable(line)));
            notes.println(
                    Words.count(stats.indexReads(), "index read") + ", " + Words.count(stats.dataReads(), "data read")
                            + ", " + Words.count(stats.filesScanned(), "file") + " scanned.");
        }
    }

    private static long printJsonLines(Rows rows, OutputStream out) {
        RowOutput output = RowOutput.open(MediaType.JSON_LINES, out, rows.columns(), rows.instant());
        long count = 0;
        for (Object[] row : rows) {
            output.write(row);
            count++;
        }
        output.finishWith(Map.of());
        return count;
    }

    private static long printTable(Rows rows, OutputStream out) {
        List<Column> columns = rows.columns();
        TextTable table = new TextTable(
                line -> Terminal.println(out, line),
                columns.stream().map(Column::name).toList());
        long count = 0;
        for (Object[] row : rows) {
            table.add(IntStream.range(0, row.length)
                    .mapToObj(i -> cell(columns.get(i).type(), row[i]))
                    .toList());
            count++;
        }
        table.flush();
        return count;
    }

    /** Quotes only the text that could be mistaken for null or for padding. */
    private static String cell(Type type, @Nullable Object value) {
        if (value == null) {
            return "null";
        }
        String text = JsonValues.cellText(type, value);
        return text.isEmpty() || text.equals("null") || !text.equals(text.strip()) ? '"' + text + '"' : text;
    }
}
