package io.tidemark.cli.read;

import io.tidemark.cli.common.FileFormat;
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
    private static final Pattern GUARDED_CELL = Pattern.compile("^\"'+[-=+@\t]");
    private static final Pattern AROUND_A_PATH = Pattern.compile("\\w+\\(|\\)|\\[]");
    /** An array of bare values on one line is left out, since it is a tuple or a text. */
    private static final Pattern START_OF_JSON = Pattern.compile("\\{|\\[\\h*[{\r\n]");

    private static final Pattern NAME_OF_JSON = Pattern.compile("(?i).*\\.(jsonl?|ndjson)");
    private static final Pattern NAME_OF_CSV = Pattern.compile("(?i).*\\.[ct]sv");

    private final Path path;
    private final boolean isJson;
    private final boolean namedCsv;
    private final CsvOptions options;
    private final Apostrophes apostrophes;
    private final String text;

    /** @param format null to go by its name */
    ValuesFile(Path path, @Nullable FileFormat format, CsvOptions options) {
        if (format == FileFormat.PARQUET || format == FileFormat.ARROW) {
            throw ErrorCode.INVALID.error("Cannot read values from " + path + ": give them as text, CSV or JSON");
        }
        this.path = path;
        this.isJson = format == null ? NAME_OF_JSON.matcher(path.toString()).matches() : format != FileFormat.CSV;
        this.namedCsv = format == null ? NAME_OF_CSV.matcher(path.toString()).matches() : format == FileFormat.CSV;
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
        if (isJson) {
            return new ValuesInJson(columnNames.get()).read(text);
        }
        if (START_OF_JSON.matcher(text.stripLeading()).lookingAt() && hasValuesInJson(columnNames.get())) {
            throw ErrorCode.INVALID.error(
                    "Cannot tell whether its braces or brackets belong to its values. If it is JSON, end its"
                            + " name in .json or .jsonl. Otherwise give such values as arguments.");
        }
        List<String> lines = text.lines().filter(line -> !line.isEmpty()).toList();
        // Tidemark's own CSV, under any name, ends its header so.
        if (!lines.isEmpty() && (namedCsv || text.startsWith(lines.getFirst() + "\r\n"))) {
            List<String> columns = columnNames.get();
            List<String> header = namesIn(lines.getFirst());
            List<Integer> fields = columns.stream()
                    .map(column -> fieldOf(column, header))
                    .takeWhile(field -> field >= 0)
                    .toList();
            if (columns.stream().skip(Math.max(1, fields.size())).anyMatch(column -> mayName(column, header, fields))) {
                throw ErrorCode.INVALID.error("Its first line names later columns of the index, but not '"
                        + columns.get(fields.size()) + "'");
            }
            if (!fields.isEmpty()) {
                if (fields.size() < columns.size() && fields.size() < header.size()) {
                    requireKnownNames(header, fields, tableColumns.get(), columns.get(fields.size()));
                }
                return columns.size() > 1
                                && header.size() == 1
                                && lines.getLast().startsWith("[")
                        ? plain(lines.subList(1, lines.size()), ofLine)
                        : cells(fields, header.size());
            }
            if (namedCsv
                    && lines.stream()
                            .anyMatch(line -> !line.startsWith("[")
                                    && (line.startsWith("\"") || namesIn(line).size() != 1))) {
                throw ErrorCode.INVALID.error(
                        "Cannot tell whether its quotes and separators belong to its values. If it"
                                + " is CSV, make its first line '" + String.join(",", columns)
                                + "'. Otherwise end its name in .txt.");
            }
        }
        if (lines.stream().anyMatch(GUARDED_CELL.asPredicate())) {
            throw ErrorCode.INVALID.error(
                    "Cannot tell whether its quotes belong to its values. If it is CSV, end its"
                            + " name in .csv and name the index's columns in its first line. Otherwise give such values as arguments.");
        }
        // A list is no CSV, so nothing has put a guard there unless the user says so.
        boolean literal = !namedCsv && apostrophes == Apostrophes.AUTO;
        return literal ? lines.stream().map(ofLine).toList() : plain(lines, ofLine);
    }

    private boolean hasValuesInJson(List<String> terms) {
        return new ValuesInJson(terms)
                .areIn(text, terms.stream().map(ValuesFile::pathOf).toList());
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
