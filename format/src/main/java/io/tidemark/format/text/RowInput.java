package io.tidemark.format.text;

import io.tidemark.core.Allowance;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.Lookahead;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.FileOutline;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetReader;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.TimesOfDay;
import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.format.part.Omissions;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads users' files. Bad input throws {@code invalid} with the line and the cause, when the iterator reaches it. */
public final class RowInput {
    /** The unit of timestamps in a column of numbers. */
    public static final String EPOCH_NANOSECONDS = "nanoseconds since 1970";

    private static final String UPLOAD = "upload.parquet";
    private static final long FOOTER_CACHE_BYTES = 16 << 20;

    private final Scheduler scheduler;
    private final InputRules rules;
    private final Consumer<Map<String, String>> onDurations;

    public RowInput(Scheduler scheduler) {
        this(scheduler, InputRules.NONE, units -> {});
    }

    /** @param onDurations gets the units of a Parquet file that has durations or times of day before any row is read, and may refuse it */
    public RowInput(Scheduler scheduler, InputRules rules, Consumer<Map<String, String>> onDurations) {
        this.rules = rules;
        this.scheduler = scheduler;
        this.onDurations = onDurations;
    }

    public Iterator<Object[]> read(MediaType type, InputStream input, List<Column> columns) {
        return read(type, input, columns, CsvOptions.DEFAULT);
    }

    /** Text streams through. Parquet, whose footer comes last, is held in memory. */
    public Iterator<Object[]> read(MediaType type, InputStream input, List<Column> columns, CsvOptions options) {
        return read(type, input, columns, options, JsonValues.UNMETERED);
    }

    /** Charges the allowance for the largest row while it is being read. */
    public Iterator<Object[]> readText(
            MediaType type, InputStream input, List<Column> columns, CsvOptions options, Allowance memory) {
        MeteredText text = new MeteredText(input, memory);
        return text.rows(read(type, text, columns, options, text::charge));
    }

    private Iterator<Object[]> read(
            MediaType type, InputStream input, List<Column> columns, CsvOptions options, LongConsumer built) {
        return switch (type) {
            case CSV -> new CsvRows(input, columns, options, rules, built);
            case JSON, JSON_LINES ->
                new JsonLines<>(input, options.charset(), new JsonRowReader(columns, rules, built));
            case ARROW -> throw MediaType.arrowAsInput();
            case PARQUET -> readParquet(buffered(input), UPLOAD, columns);
        };
    }

    /** Reads a stored Parquet file a page at a time. */
    public Iterator<Object[]> readParquet(ObjectStore store, String location, List<Column> columns) {
        return readParquet(store, location, columns, (FileOutline outline) -> Binding.BY_NAME);
    }

    /** The same for a file whose path gives some of its values. */
    public Iterator<Object[]> readParquet(
            ObjectStore store, String location, List<Column> columns, Function<FileOutline, Binding> bind) {
        return readParquet(store, location, columns, bind, null);
    }

    public Iterator<Object[]> readParquet(ObjectStore store, String location, List<Column> columns, Allowance memory) {
        return readParquet(store, location, columns, outline -> Binding.BY_NAME, memory);
    }

    private Iterator<Object[]> readParquet(
            ObjectStore store,
            String location,
            List<Column> columns,
            Function<FileOutline, Binding> bind,
            @Nullable Allowance memory) {
        ParquetFiles files = new ParquetFiles(store, scheduler, new ReadCache(scheduler, FOOTER_CACHE_BYTES));
        Schema schema = new Schema(columns, rules.deciding());
        Omissions omissions = Objects.requireNonNullElseGet(rules.omissions(), Omissions::new);
        FileOutline outline = blamingInput(() -> files.outlineOf(location, Omissions.NOTE, omissions::addNote));
        Binding binding = bind.apply(outline).fittedTo(outline, columns, FeatureLevel.NEWEST);
        binding.constants().forEach((id, text) -> rules.checkSpelling(schema.column(id), text));
        ParquetSource file = blamingInput(() -> files.inspectValues(location, schema, fields -> binding));
        // Some faults show only in whole rows.
        Iterator<Object[]> rows = blamingInput(() -> {
            ParquetReader reader = files.open(file.withBinding(file.binding().withUnchecked(true)));
            return memory == null ? reader.rows(columns) : reader.rows(columns, memory);
        });
        rules.checkParquet(columns, outline);
        Map<String, String> units = unitsIn(outline, columns);
        omissions.units().forEach(units::putIfAbsent);
        if (!units.isEmpty()) {
            onDurations.accept(units);
        }
        return new Lookahead<>() {
            @Override
            protected Object @Nullable [] read() {
                return blamingInput(rows::hasNext) ? blamingInput(rows::next) : null;
            }
        };
    }

    /** By field, the unit of the file's durations, or {@link TimesOfDay#IN_UPLOAD} for its times of day. */
    public static Map<String, String> unitsIn(FileOutline file) {
        Map<String, String> units = new TreeMap<>(file.durationUnits());
        TimesOfDay.unitsIn(file).keySet().forEach(field -> units.putIfAbsent(field, TimesOfDay.IN_UPLOAD));
        return units;
    }

    /** The same, and also those of the fields in which its timestamps become numbers. */
    public static Map<String, String> unitsIn(FileOutline file, List<Column> columns) {
        Map<String, String> units = unitsIn(file);
        file.filledFields()
                .filter(RowInput::hasTimestamps)
                .flatMap(
                        field -> columns.stream().filter(column -> column.name().equalsIgnoreCase(field.name())))
                .flatMap(file::matches)
                .filter(match -> match.field().type() == Type.Primitive.LONG
                        && match.stored() != null
                        && InputRules.isTime(match.stored().type()))
                .map(match -> match.field().name().toLowerCase(Locale.ROOT))
                .forEach(field -> units.put(field, EPOCH_NANOSECONDS));
        return units;
    }

    private static boolean hasTimestamps(FileField field) {
        return InputRules.isTime(field.firstLeaf().meaning().type())
                || field.children().stream().anyMatch(RowInput::hasTimestamps);
    }

    /** The cells of a CSV file's records, its header first, as they stand. An empty one with no quotes is null. */
    public static List<List<@Nullable String>> cellsOf(InputStream input, CsvOptions options, List<Integer> used) {
        CsvLines lines = new CsvLines(input, options.charset());
        List<List<@Nullable String>> records = new ArrayList<>();
        boolean allQuoted = true;
        while (lines.hasNext()) {
            CsvLines.Line line = lines.next();
            if (line.empty()) {
                continue;
            }
            allQuoted &= line.allQuoted();
            List<@Nullable String> cells = line.cells();
            for (int field : used) {
                String cell = field < cells.size() ? cells.get(field) : null;
                if (cell != null) {
                    CsvRows.requireClearNumber(lines, cell.strip());
                    cells.set(field, cell.isEmpty() && CsvRows.emptyIsNull(allQuoted, options) ? null : cell);
                }
            }
            records.add(cells);
        }
        return records;
    }

    /** The location is left out of errors, since it is often that of a scratch copy. */
    private static <T> T blamingInput(Supplier<T> read) {
        try {
            return read.get();
        } catch (TidemarkException e) {
            if ((e instanceof DamagedObjectException ? e : e.getCause()) instanceof DamagedObjectException flaw) {
                throw ErrorCode.INVALID.error("Invalid Parquet: " + flaw.problem(), e);
            }
            throw e;
        }
    }

    private static ObjectStore buffered(InputStream input) {
        try {
            MemoryStore store = new MemoryStore();
            store.put(UPLOAD, input.readAllBytes());
            return store;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
