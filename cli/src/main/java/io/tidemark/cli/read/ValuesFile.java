package io.tidemark.cli.read;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.text.CsvOptions;
import io.tidemark.format.text.CsvOptions.Apostrophes;
import io.tidemark.format.text.RowInput;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The values to look up: one a line, or CSV or JSON under the names of the index's columns. */
final class ValuesFile {
    enum Format {
        LINES,
        CSV,
        JSON
    }

    private static final Pattern AROUND_A_PATH = Pattern.compile("\\w+\\(|\\)|\\[]");
    private static final Pattern NAME_OF_JSON = Pattern.compile("(?i).*\\.(jsonl?|ndjson)");
    private static final Pattern NAME_OF_CSV = Pattern.compile("(?i).*\\.[ct]sv");

    private final Path path;
    private final Format format;
    private final CsvOptions options;
    private final Apostrophes apostrophes;
    private final String text;

    /** @param format null to go by its name */
    ValuesFile(Path path, @Nullable Format format, CsvOptions options) {
        this.path = path;
        this.format = format == null ? formatByName(path) : format;
        this.options = options;
        this.apostrophes = options.apostrophes();
        try {
            this.text = Files.readString(path, options.charset()).replaceFirst("^\uFEFF", "");
        } catch (IOException e) {
            throw ErrorCode.INVALID.error("Cannot read " + options.charset() + " text from " + path + ": " + e, e);
        }
        if (text.startsWith(new String("\uFEFF".getBytes(StandardCharsets.UTF_8), options.charset()))) {
            throw ErrorCode.INVALID.error(path + " is marked as UTF-8. Leave --charset out.");
        }
    }

    /** A name in {@code .txt} says nothing: a list of values and a CSV of one column differ only in their first line. */
    private static Format formatByName(Path path) {
        if (NAME_OF_JSON.matcher(path.toString()).matches()) {
            return Format.JSON;
        }
        if (NAME_OF_CSV.matcher(path.toString()).matches()) {
            return Format.CSV;
        }
        throw ErrorCode.INVALID.error("Cannot tell the format of " + path
                + " from its name. Add --values-format lines if each line is one value, or else csv or json.");
    }

    /**
     * @param columnNames the index's
     * @param tableColumns the names that the file may have beside a part of those
     * @param ofLine gives the value of a line that is no CSV
     */
    List<Object> values(
            Supplier<List<String>> columnNames, Supplier<List<String>> tableColumns, Function<String, Object> ofLine) {
        try {
            return read(columnNames, tableColumns, ofLine);
        } catch (TidemarkException e) {
            throw e.code() == ErrorCode.INVALID ? e.code().error(path + ": " + e.getMessage(), e) : e;
        }
    }

    private List<Object> read(
            Supplier<List<String>> columnNames, Supplier<List<String>> tableColumns, Function<String, Object> ofLine) {
        if (format == Format.JSON) {
            return new ValuesInJson(columnNames.get()).read(text);
        }
        List<String> lines = text.lines().filter(line -> !line.isEmpty()).toList();
        if (format == Format.LINES) {
            // A list is no CSV, so nothing has put a guard there unless the user says so.
            return apostrophes == Apostrophes.AUTO ? lines.stream().map(ofLine).toList() : plain(lines, ofLine);
        }
        return lines.isEmpty() ? List.of() : ofCsv(lines, columnNames.get(), tableColumns, ofLine);
    }

    private List<Object> ofCsv(
            List<String> lines,
            List<String> columns,
            Supplier<List<String>> tableColumns,
            Function<String, Object> ofLine) {
        List<String> header = namesIn(lines.getFirst());
        List<Integer> fields = columns.stream()
                .map(column -> fieldOf(column, header))
                .takeWhile(field -> field >= 0)
                .toList();
        if (columns.stream().skip(Math.max(1, fields.size())).anyMatch(column -> mayName(column, header, fields))) {
            throw ErrorCode.INVALID.error(
                    "Its first line names later columns of the index, but not '" + columns.get(fields.size()) + "'");
        }
        if (!fields.isEmpty()) {
            if (fields.size() < columns.size() && fields.size() < header.size()) {
                requireKnownNames(header, fields, tableColumns.get(), columns.get(fields.size()));
            }
            return columns.size() > 1 && header.size() == 1 && lines.getLast().startsWith("[")
                    ? plain(lines.subList(1, lines.size()), ofLine)
                    : cells(fields, header.size());
        }
        throw ErrorCode.INVALID.error("Its first line does not name '" + columns.getFirst()
                + "'. If it is CSV, make its first line '" + String.join(",", columns)
                + "'. Otherwise add --values-format lines or json.");
    }

    /** Any other name may be meant for the index's next column, and passing it over would give too many rows. */
    private static void requireKnownNames(List<String> header, List<Integer> used, List<String> known, String next) {
        for (int field = 0; field < header.size(); field++) {
            String name = header.get(field);
            if (!used.contains(field) && !name.isEmpty() && known.stream().noneMatch(name::equalsIgnoreCase)) {
                throw ErrorCode.INVALID.error(
                        "Its first line has '" + name + "', which is no column of the table, and lacks the index's '"
                                + next + "'. Correct that name, or remove its column.");
            }
        }
    }

    /** A term such as {@code upper(barcodes[])} may go by its path. */
    private static int fieldOf(String term, List<String> header) {
        String name = term.strip().toLowerCase(Locale.ROOT);
        return header.indexOf(header.contains(name) ? name : pathOf(term));
    }

    private static String pathOf(String term) {
        return AROUND_A_PATH.matcher(term.strip().toLowerCase(Locale.ROOT)).replaceAll("");
    }

    /** A field's bare name could also be another column's, so it is never taken for that field. */
    private static boolean mayName(String term, List<String> header, List<Integer> taken) {
        String path = pathOf(term);
        return IntStream.of(fieldOf(term, header), header.indexOf(path.substring(path.lastIndexOf('.') + 1)))
                .anyMatch(field -> field >= 0 && !taken.contains(field));
    }

    private List<Object> plain(List<String> lines, Function<String, Object> ofLine) {
        return lines.stream().map(apostrophes::read).map(ofLine).toList();
    }

    /** None if the line is no CSV. */
    private List<String> namesIn(String line) {
        try {
            return records(line, List.of()).stream()
                    .flatMap(List::stream)
                    .map(name -> Objects.requireNonNullElse(name, "").strip().toLowerCase(Locale.ROOT))
                    .toList();
        } catch (TidemarkException noCsv) {
            return List.of();
        }
    }

    private List<List<@Nullable String>> records(String csv, List<Integer> used) {
        return RowInput.cellsOf(new ByteArrayInputStream(csv.getBytes(options.charset())), options, used);
    }

    private List<Object> cells(List<Integer> fields, int width) {
        List<Object> values = new ArrayList<>();
        records(text, fields).stream().skip(1).forEach(cells -> {
            if (cells.size() != width) {
                throw ErrorCode.INVALID.error(
                        "The row " + cells + " has " + cells.size() + " fields, and the header has " + width
                                + ". Put quotes around a value that holds the separator.");
            }
            List<@Nullable String> tuple = new ArrayList<>();
            fields.forEach(field -> tuple.add(cells.get(field) instanceof String cell ? apostrophes.read(cell) : null));
            Object value = tuple.size() == 1 ? tuple.getFirst() : tuple;
            if (value != null) {
                values.add(value);
            }
        });
        return values;
    }
}
