package io.tidemark.format.text;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Type;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Proposes a table's columns from all the rows of a text file. When in doubt, a column is text. */
public final class ColumnGuesser {
    private ColumnGuesser() {}

    /** A key with a fraction is text, since a later file's 1.10 must not replace this one's 1.1. */
    public static List<ColumnDefinition> ofCsv(InputStream input, CsvOptions options, List<String> key) {
        CsvLines lines = new CsvLines(input, options.charset());
        CsvLines.Line header = lines.header();
        List<@Nullable TypeGuess> guesses = new ArrayList<>();
        header.cells()
                .forEach(name -> guesses.add(
                        name == null || name.isBlank()
                                ? null
                                : TypeGuess.ofCells(
                                        options.apostrophes().read(name).strip())));
        while (lines.hasNext()) {
            CsvLines.Line line = lines.next();
            if (line.blank()) {
                continue;
            }
            if (line.cells().size() != guesses.size()) {
                throw InputErrors.atLine(
                        line.number(),
                        "It has " + line.cells().size() + " fields, and the header in line " + header.number() + " has "
                                + guesses.size() + ". The first line must name the columns.");
            }
            for (int i = 0; i < guesses.size(); i++) {
                TypeGuess guess = guesses.get(i);
                String cell = line.cells().get(i);
                if (guess != null && cell != null) {
                    guess.addCell(cell);
                }
            }
        }
        return guesses.stream()
                .filter(Objects::nonNull)
                .map(TypeGuess::column)
                .map(column ->
                        column.type() == Type.Primitive.DOUBLE && key.stream().anyMatch(column.name()::equalsIgnoreCase)
                                ? new Column(0, column.name(), Type.Primitive.STRING, false)
                                : column)
                .map(ColumnDefinition::of)
                .toList();
    }

    public static List<ColumnDefinition> ofJsonLines(InputStream input, Charset charset, List<String> key) {
        TypeGuess row = new TypeGuess("row");
        new JsonLines<>(input, charset, json -> {
                    row.addJson(json);
                    return row;
                })
                .forEachRemaining(same -> {});
        key.forEach(row::useAsKey);
        List<ColumnDefinition> columns =
                row.fields().stream().map(ColumnDefinition::of).toList();
        if (columns.stream().map(ColumnDefinition::name).toList().containsAll(List.of("instant", "columns", "rows"))) {
            throw ErrorCode.INVALID.error(
                    "An object with an instant, columns and rows may be the document of a scan, or a row."
                            + " If it is a document, give only its rows, as `--format jsonl` writes them."
                            + " If it is a row, create the table by naming its columns, with no --from.");
        }
        return columns;
    }
}
