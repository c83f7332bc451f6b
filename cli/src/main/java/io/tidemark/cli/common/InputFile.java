package io.tidemark.cli.common;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Lookahead;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.columns.PathValues;
import io.tidemark.format.parquet.FileOutline;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.text.ColumnGuesser;
import io.tidemark.format.text.CsvOptions;
import io.tidemark.format.text.InputRules;
import io.tidemark.format.text.MediaType;
import io.tidemark.format.text.RowInput;
import io.tidemark.store.FolderStore;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectStore;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** A user's file of rows, or standard input. Errors name it. */
public record InputFile(Terminal terminal, String name, MediaType type, CsvOptions csv) {
    public static final String STANDARD_INPUT = "-";

    public Stream<Object[]> rows(
            List<Column> columns, Scheduler scheduler, InputRules rules, Consumer<Map<String, String>> onDurations) {
        Schema schema = new Schema(columns, List.of());
        List<PathValues> paths = locations().stream().map(PathValues::of).toList();
        Set<Integer> inPaths =
                paths.stream().flatMap(path -> path.columnsIn(schema).stream()).collect(Collectors.toSet());
        RowInput reader = new RowInput(scheduler, rules.withPathColumns(inPaths), onDurations);
        InputStream input = open();
        Iterator<Object[]> rows = liveNames(() -> type == MediaType.PARQUET && !paths.isEmpty()
                ? reader.readParquet(
                        localFiles(),
                        paths.getFirst().location(),
                        columns,
                        (FileOutline file) -> paths.getFirst().bindThroughLink(paths.getLast(), schema, file))
                : reader.read(type, input, columns, csv));
        Iterable<Object[]> named = () -> new Lookahead<>() {
            @Override
            protected Object @Nullable [] read() {
                return liveNames(rows::hasNext) ? liveNames(rows::next) : null;
            }
        };
        return StreamSupport.stream(named.spliterator(), false).onClose(() -> close(input));
    }

    public List<ColumnDefinition> columns(List<String> key, Scheduler scheduler) {
        InputStream input = open();
        try {
            return liveNames(() -> switch (type) {
                case CSV -> ColumnGuesser.ofCsv(input, csv, key);
                case JSON, JSON_LINES -> ColumnGuesser.ofJsonLines(input, csv.charset(), key);
                case ARROW -> throw MediaType.arrowAsInput();
                case PARQUET ->
                    new ParquetFiles(localFiles(), scheduler, new ReadCache(scheduler, 0))
                            .columnsOf(path().toUri().toString());
            });
        } finally {
            close(input);
        }
    }

    /** The URI by which it was named, and then its own if a link leads there. A pipe has none. */
    public List<String> locations() {
        try {
            return isRegularFile()
                    ? Stream.of(path(), path().toRealPath())
                            .map(path -> path.toUri().toString())
                            .distinct()
                            .toList()
                    : List.of();
        } catch (NoSuchFileException unlinked) {
            // A shell's here-document is a file that is open but has no name.
            return List.of(path().toUri().toString());
        } catch (IOException e) {
            throw ErrorCode.INVALID.error("Cannot open " + e.getMessage(), e);
        }
    }

    private Path path() {
        return Locations.withoutDots(terminal.folder().resolve(name));
    }

    private boolean isRegularFile() {
        return !name.equals(STANDARD_INPUT) && Files.isRegularFile(path());
    }

    private InputStream open() {
        if (name.equals(STANDARD_INPUT)) {
            return terminal.in();
        }
        try {
            return new FileInputStream(path().toFile());
        } catch (IOException e) {
            throw ErrorCode.INVALID.error("Cannot open " + e.getMessage(), e);
        }
    }

    private <T> T liveNames(Supplier<T> read) {
        try {
            return read.get();
        } catch (TidemarkException e) {
            throw e.code().error((name.equals(STANDARD_INPUT) ? "standard input" : name) + ": " + e.getMessage(), e);
        }
    }

    private static ObjectStore localFiles() {
        return new FolderStore(Path.of("/"));
    }

    private static void close(InputStream input) {
        try {
            input.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
