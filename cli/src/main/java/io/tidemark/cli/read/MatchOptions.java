package io.tidemark.cli.read;

import io.tidemark.cli.common.FileFormat;
import io.tidemark.cli.common.Terminal;
import io.tidemark.cli.common.Tuples;
import io.tidemark.client.Match;
import io.tidemark.client.Table;
import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.text.CsvOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say what a lookup asks for. */
public final class MatchOptions {

    @Option(
            names = "--values-from",
            paramLabel = "FILE",
            description =
                    "The values: a .csv, .json or .jsonl file of the index's columns, or as --values-format says.")
    private @Nullable Path valuesFile;

    @Option(
            names = "--values-format",
            paramLabel = "lines|csv|json",
            description = "Of --values-from. With lines, each line is one value. Default: by the file's ending.")
    private ValuesFile.@Nullable Format valuesFormat;

    @Option(names = "--prefix", paramLabel = "VALUE", description = "Rows that start so.")
    private @Nullable String prefix;

    @Option(names = "--from", paramLabel = "VALUE", description = "Rows from this value on.")
    private @Nullable String from;

    @Option(names = "--to", paramLabel = "VALUE", description = "Rows before this value.")
    private @Nullable String to;

    @Option(
            names = "--contains",
            paramLabel = "TEXT",
            description = "Rows that have this anywhere, in an index on trigrams.")
    private @Nullable String contains;

    @Option(names = "--null", description = "Rows with no value.")
    private boolean isNull;

    private @Nullable Boolean severalColumns;

    public boolean anyGiven() {
        return valuesFile != null || prefix != null || contains != null || from != null || to != null || isNull;
    }

    public Match match(
            List<String> values,
            Terminal terminal,
            Table table,
            Supplier<List<String>> columnNames,
            @Nullable FileFormat format,
            CsvOptions options) {
        List<Match> given = new ArrayList<>();
        if (!values.isEmpty() || valuesFile != null) {
            given.add(Match.in(allValues(values, terminal, table, columnNames, format, options)));
        }
        if (prefix != null) {
            given.add(Match.prefix(value(prefix, columnNames)));
        }
        if (from != null && to != null) {
            given.add(Match.range(value(from, columnNames), value(to, columnNames)));
        } else if (from != null) {
            given.add(Match.atLeast(value(from, columnNames)));
        } else if (to != null) {
            given.add(Match.below(value(to, columnNames)));
        }
        if (contains != null) {
            given.add(Match.contains(value(contains, columnNames)));
        }
        if (isNull) {
            given.add(Match.isNull());
        }
        if (given.size() != 1) {
            throw ErrorCode.INVALID.error(
                    "Give one condition: values, --prefix, --contains, --from and --to, or --null");
        }
        return given.getFirst();
    }

    private List<Object> allValues(
            List<String> values,
            Terminal terminal,
            Table table,
            Supplier<List<String>> columnNames,
            @Nullable FileFormat format,
            CsvOptions options) {
        Function<String, Object> parse = text -> value(text, columnNames);
        List<Object> inFile = valuesFile == null
                ? List.of()
                : new ValuesFile(
                                terminal.folder().resolve(valuesFile),
                                valuesFormat == null ? asValues(format) : valuesFormat,
                                options)
                        .values(
                                columnNames,
                                () -> table.info().columns().stream()
                                        .map(ColumnDefinition::name)
                                        .toList(),
                                parse);
        return Stream.concat(values.stream().map(parse), inFile.stream()).toList();
    }

    /** @param format that of the command's input files, if it names one */
    private static ValuesFile.@Nullable Format asValues(@Nullable FileFormat format) {
        return switch (format) {
            case null -> null;
            case CSV -> ValuesFile.Format.CSV;
            case JSON, JSONL -> ValuesFile.Format.JSON;
            case PARQUET, ARROW ->
                throw ErrorCode.INVALID.error("Cannot read such values: give them as lines, CSV or JSON");
        };
    }

    /** Only text that looks like an array costs a request, to learn whether it is one. */
    private Object value(String text, Supplier<List<String>> columnNames) {
        if (!text.startsWith("[")) {
            return text;
        }
        if (severalColumns == null) {
            severalColumns = columnNames.get().size() > 1;
        }
        return severalColumns ? Tuples.parse(text) : text;
    }
}
