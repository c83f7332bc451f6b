package io.tidemark.cli.read;

import io.tidemark.client.Index;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.SystemScheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.text.CsvOptions;
import io.tidemark.format.text.MediaType;
import io.tidemark.format.text.RowInput;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The values to look up: one a line, or CSV under the names of the index's columns, whose quotes are no part of them. */
final class ValuesFile {
    private static final Pattern GUARDED_CELL = Pattern.compile("\"'+[-=+@\t]");
    private static final CsvOptions OPTIONS = new CsvOptions(
            StandardCharsets.UTF_8,
            CsvOptions.EmptyRows.SKIP,
            CsvOptions.QuotedEmpty.AUTO,
            CsvOptions.Apostrophes.AUTO);

    private final Path path;
    private final String text;

    ValuesFile(Path path) {
        this.path = path;
        try {
            this.text = Files.readString(path).replaceFirst("^\uFEFF", "");
        } catch (IOException e) {
            throw ErrorCode.INVALID.error("Cannot read UTF-8 text from " + path + ": " + e, e);
        }
    }

    /** @param ofLine gives the value of a line that is no CSV */
    List<Object> values(Index index, Function<String, Object> ofLine) {
        List<String> lines = text.lines().filter(line -> !line.isEmpty()).toList();
        boolean namedCsv = path.toString().toLowerCase(Locale.ROOT).endsWith(".csv");
        boolean quotes = lines.stream().anyMatch(line -> line.startsWith("\""));
        if (lines.isEmpty() || !(namedCsv || quotes)) {
            return lines.stream().map(ofLine).toList();
        }
        String header = lines.getFirst();
        List<String> columns = index.status().columns();
        List<String> named =
                columns.stream().takeWhile(column -> names(header, column)).toList();
        // Tidemark's own CSV, under any name, ends its header so.
        if (!named.isEmpty() && (namedCsv || text.startsWith(header + "\r\n"))) {
            return quotes || !header.equalsIgnoreCase(named.getFirst())
                    ? cells(named)
                    : lines.stream().skip(1).map(ofLine).toList();
        }
        if ((namedCsv && quotes)
                || lines.stream().anyMatch(line -> GUARDED_CELL.matcher(line).lookingAt())) {
            throw ErrorCode.INVALID.error("Cannot tell whether the quotes in " + path + " belong to its values. If it"
                    + " is CSV, end its name in .csv and make its first line '" + String.join(",", columns)
                    + "'. Otherwise give such values as arguments.");
        }
        return lines.stream().map(ofLine).toList();
    }

    private static boolean names(String header, String column) {
        return ("," + header.replace("\"", "") + ",")
                .toLowerCase(Locale.ROOT)
                .contains("," + column.replace("\"", "").toLowerCase(Locale.ROOT) + ",");
    }

    private List<Object> cells(List<String> names) {
        List<Column> columns = IntStream.range(0, names.size())
                .mapToObj(i -> new Column(i + 1, names.get(i), Type.Primitive.STRING, false))
                .toList();
        List<Object> values = new ArrayList<>();
        try (SystemScheduler scheduler = new SystemScheduler()) {
            new RowInput(scheduler)
                    .read(
                            MediaType.CSV,
                            new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)),
                            columns,
                            OPTIONS)
                    .forEachRemaining(row -> values.add(row.length == 1 ? row[0] : Arrays.asList(row)));
        } catch (TidemarkException e) {
            throw ErrorCode.INVALID.error(
                    "Cannot read " + path + " as CSV of " + String.join(", ", names) + ". Write one plain value a line"
                            + " into a .txt file, which needs no options. The fault: " + e.getMessage(),
                    e);
        }
        return values.stream().filter(Objects::nonNull).toList();
    }
}
