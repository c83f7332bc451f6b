package io.tidemark.cli.read;

import io.tidemark.cli.common.Durations;
import io.tidemark.cli.common.FileFormat;
import io.tidemark.cli.common.ListedName;
import io.tidemark.cli.common.TableBoundCommand;
import io.tidemark.cli.common.Terminal;
import io.tidemark.client.Count;
import io.tidemark.client.Download;
import io.tidemark.client.Read;
import io.tidemark.client.Rows;
import io.tidemark.client.http.Json;
import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that prints rows. */
abstract class ReadingCommand extends TableBoundCommand {
    @Option(
            names = "--at",
            paramLabel = "WHEN",
            description = "An instant, or a time such as 2027-01-05T10:00:00Z. Default: the latest.")
    private @Nullable String at;

    @Option(
            names = "--snapshot",
            paramLabel = "ID",
            description = "For a followed table: one of its source's snapshots.")
    private @Nullable Long snapshot;

    @Option(
            names = "--max-lag",
            paramLabel = "TIME",
            converter = Durations.class,
            description = "May lack the commits of this last while, such as 2s, and so seldom waits for the store.")
    private @Nullable Duration maxLag;

    @Option(
            names = "--columns",
            paramLabel = "COLUMN",
            split = ",",
            converter = ListedName.class,
            description = "Only these columns.")
    private List<String> columns = new ArrayList<>();

    @Option(names = "--limit", paramLabel = "N", description = "At most this many rows.")
    private @Nullable Long limit;

    @Option(
            names = "--after",
            paramLabel = "PAGE",
            description = "Go on from where --limit stopped, at the same instant.")
    private @Nullable String after;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "csv, jsonl, json, parquet or arrow. Default: by the name of --output, or else a table.")
    private @Nullable FileFormat format;

    @Option(
            names = {"-o", "--output"},
            paramLabel = "FILE",
            description = "Write to this file, which appears only when it is complete.")
    private @Nullable Path output;

    @Option(names = "--raw-text", description = "In CSV, put no apostrophe before text that a spreadsheet would run.")
    private boolean rawText;

    final boolean rawText() {
        return rawText;
    }

    final Read read() {
        Read read = at == null ? Read.latest() : readAt(at);
        read = snapshot == null ? read : read.atSnapshot(snapshot);
        read = maxLag == null ? read : read.maxLag(maxLag);
        read = columns.isEmpty() ? read : read.columns(columns);
        read = after == null ? read : read.after(after);
        return limit == null ? read : read.limit(limit);
    }

    /** Files come ready-made from the server; the rest is made here from rows. */
    final void print(Supplier<Rows> rows, Function<String, Download> download) throws IOException {
        FileFormat chosen = chosenFormat();
        try (Destination destination = destination()) {
            if (chosen == null || chosen == FileFormat.JSONL) {
                try (Rows answer = rows.get()) {
                    RowPrinter.print(
                            answer,
                            chosen != null,
                            destination.stream(),
                            terminal().err());
                }
            } else {
                try (Download answer =
                        download.apply(chosen.type().contentType() + (rawText ? "; raw-text=true" : ""))) {
                    answer.transferTo(destination.stream());
                }
            }
            destination.finish();
        }
    }

    final void print(Count counted) throws IOException {
        try (Destination destination = destination()) {
            Terminal.println(
                    destination.stream(),
                    json() ? Json.MAPPER.writeValueAsString(counted) : Long.toString(counted.count()));
            destination.finish();
        }
        if (!json()) {
            RowPrinter.explain(
                    Objects.requireNonNullElse(counted.explain(), List.of()),
                    counted.stats(),
                    terminal().err());
        }
    }

    final Read explained(Read read) {
        if (chosenFormat() instanceof FileFormat chosen && chosen != FileFormat.JSON && chosen != FileFormat.JSONL) {
            throw ErrorCode.INVALID.error(
                    "Arrow, CSV and Parquet have no place for --explain. Use a table, json or jsonl.");
        }
        return read.explain();
    }

    private Destination destination() {
        return Destination.open(terminal(), output);
    }

    final @Nullable FileFormat chosenFormat() {
        if (json() && format != null && format != FileFormat.JSON) {
            throw ErrorCode.INVALID.error("Give --json or --format, not both");
        }
        if (json()) {
            return FileFormat.JSON;
        }
        return format == null && output != null ? FileFormat.ofOutput(output.toString()) : format;
    }

    private static Read readAt(String when) {
        try {
            return when.matches("[0-9]{1,18}")
                    ? Read.latest().at(Long.parseLong(when))
                    : Read.latest()
                            .atTime(OffsetDateTime.parse(when.replaceFirst(" ", "T"))
                                    .toInstant());
        } catch (DateTimeParseException e) {
            throw ErrorCode.INVALID.error(
                    "Invalid --at '" + when
                            + "'. Give an instant from 'tidemark timeline', or a time with its zone, such as 2027-01-05T10:00:00Z.",
                    e);
        }
    }
}
