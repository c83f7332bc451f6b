package io.tidemark.cli.common;

import io.tidemark.format.text.CsvOptions;
import io.tidemark.format.text.MediaType;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how to read users' files. */
public final class InputOptions {
    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "csv, jsonl or parquet. Default: by the file's name.")
    private @Nullable FileFormat format;

    @Option(
            names = "--charset",
            paramLabel = "NAME",
            description = "Of CSV and JSON Lines, such as windows-1252 or utf-16. Default: utf-8.")
    private Charset charset = StandardCharsets.UTF_8;

    @Option(
            names = "--empty-rows",
            paramLabel = "skip|keep",
            description = "Whether a CSV row with no value is padding or a row of nulls.")
    private CsvOptions.EmptyRows emptyRows = CsvOptions.EmptyRows.AUTO;

    @Option(
            names = "--quoted-empty",
            paramLabel = "text|null",
            description = "What \"\" means in CSV that quotes every value.")
    private CsvOptions.QuotedEmpty quotedEmpty = CsvOptions.QuotedEmpty.AUTO;

    @Option(names = "--raw-text", description = "In CSV, keep every apostrophe before = + - or @.")
    private boolean rawText;

    @Option(
            names = "--guarded-text",
            description = "In CSV, remove one apostrophe before = + - or @, as rows that came from Tidemark need.")
    private boolean guardedText;

    public InputFile file(Terminal terminal, String name) {
        MediaType type = (format == null ? FileFormat.ofName(name) : format).type();
        return new InputFile(terminal, name, type, csv());
    }

    public @Nullable FileFormat format() {
        return format;
    }

    public CsvOptions csv() {
        return new CsvOptions(charset, emptyRows, quotedEmpty, CsvOptions.Apostrophes.of(rawText, guardedText));
    }
}
