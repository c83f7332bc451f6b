package io.tidemark.engine.commit;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapGate;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.OfferedPart;
import io.tidemark.format.part.Part;
import io.tidemark.format.part.PartLoader;
import io.tidemark.format.part.PartSeries;
import io.tidemark.format.part.PartToken;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.schema.Column;
import io.tidemark.format.text.InputRules;
import io.tidemark.timeline.change.ColumnAdded;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Refuses rows that leave out a field in which a row that they replace has a value. Whole rows cost no read. */
public record ReplacedValues(TableState table, TableReader reader) {

    private static final long BYTES_PER_ID = 24;
    private static final int FILES_PER_STEP = 4096;
    private static final long MOST_SCANNED_ROWS = 100_000_000;
    private static final int PARALLEL_FOOTERS = 32;
    private static final int PARALLEL_SCANS = 8;

    /** File ids mean the same for as long as one sequencer lasts. */
    private record FilledKey(TablePaths origin, long epoch, List<Column> columns) implements CacheKey {}

    /** Those of the files below an id that may have values in some columns. It spares each commit a pass over all footers. */
    private record Filled(List<Long> ids, long below, long instant) {}

    /** @param leftOut columns that their input lacked, beyond those that the parts note themselves */
    public void requireNoneLostByParts(List<String> tokens, Collection<Column> leftOut) {
        Storage node = reader.context();
        PartLoader loader = new PartLoader(node.store(), node.scheduler(), node.parquet());
        List<OfferedPart> parts = PartSeries.split(tokens).stream()
                .map(token -> loader.loadOffer(table.spec(), PartToken.parse(token)))
                .toList();
        parts.forEach(part -> part.omissions().addToAllRows(leftOut));
        requireNoneLostBy(parts);
    }

    public void requireNoneLostBy(List<OfferedPart> parts) {
        if (OpenFields.sparseRows(table.header(), parts) > 0) {
            var unused = withOpenFields(reader.context(), table.header(), parts, open -> {
                search(open);
                return open;
            });
        }
    }

    static <T> T withOpenFields(Storage node, TableHeader table, List<OfferedPart> parts, Function<OpenFields, T> use) {
        return HeapGate.during(
                node.scheduler(),
                OpenFields.BYTES_PER_ROW * OpenFields.sparseRows(table, parts),
                "the keys of rows that lack columns",
                () -> use.apply(new OpenFields(node, table, parts)));
    }

    void search(OpenFields open) {
        if (open.columns().isEmpty() || table.files().live().rows() == 0) {
            return;
        }
        try {
            KeyLookups.in(table, reader).ifPresentOrElse(index -> lookUp(index, open), () -> scan(open));
        } catch (TidemarkException e) {
            // From a write, any other code would mean that it cannot be repeated.
            throw e.code() == ErrorCode.INVALID || e.code() == ErrorCode.UNAVAILABLE ? e : unchecked(e);
        }
    }

    static TidemarkException unchecked(TidemarkException cause) {
        return ErrorCode.UNAVAILABLE.error(
                "Cannot look for values that the input's missing columns would wipe. Repeat the request. "
                        + cause.getMessage(),
                cause);
    }

    private static void lookUp(KeyLookups index, OpenFields open) {
        List<Column> read = Stream.concat(index.table().schema().keyColumns().stream(), open.columns().stream())
                .distinct()
                .toList();
        index.lookUp(open::forEachOpenKey, read, rows -> open.requireNoneIn(read, rows));
    }

    private void scan(OpenFields open) {
        reader.context().scheduler().map(filledFiles(open.columns()), PARALLEL_SCANS, file -> {
            open.requireNoneIn(
                    new Part(file.source(), null, Map.of()),
                    () -> Objects.requireNonNull(
                            reader.deadPositions(List.of(file), table.instant()).get(file.id())));
            return file;
        });
    }

    private List<DataFile> filledFiles(List<Column> columns) {
        Storage node = reader.context();
        FilledKey key = new FilledKey(table.paths(), table.leader().epoch(), columns);
        long firstId = columns.stream()
                .mapToLong(column -> ColumnAdded.firstFileWith(table.header(), column))
                .min()
                .orElseThrow();
        Filled cached = node.cache().ifPresent(key);
        // One of a later state lacks the files that have been removed since this one.
        Filled known = cached == null || cached.instant > table.instant() ? new Filled(List.of(), firstId, 0) : cached;
        List<DataFile> filled = known.ids.stream()
                .flatMap(id -> Stream.ofNullable(table.file(id)))
                .filter(file -> !file.removed())
                .collect(Collectors.toCollection(ArrayList::new));
        for (long from = known.below; ; from += FILES_PER_STEP) {
            if (filled.stream().mapToLong(DataFile::rows).sum() > MOST_SCANNED_ROWS) {
                throw InputRules.refuseMissing(
                        table.name(),
                        columns,
                        "and with no index on its key the table is too large to look for values that would be lost");
            }
            long to = Math.min(from + FILES_PER_STEP, table.files().nextId());
            if (from >= to) {
                return filled;
            }
            node.scheduler()
                    .map(
                            table.retainedFiles(from, to)
                                    .filter(file -> !file.removed())
                                    .toList(),
                            PARALLEL_FOOTERS,
                            file -> Optional.of(file).filter(_ -> mayHaveValues(file.source(), columns)))
                    .forEach(file -> file.ifPresent(filled::add));
            node.cache()
                    .put(
                            key,
                            new Filled(filled.stream().map(DataFile::id).toList(), to, table.instant()),
                            BYTES_PER_ID * filled.size());
        }
    }

    /** No footer tells an empty list or map from a null one. */
    private boolean mayHaveValues(ParquetSource file, List<Column> columns) {
        ParquetFiles parquet = reader.context().parquet();
        List<Column> held = new ArrayList<>(columns);
        held.removeAll(parquet.open(file).lacking(columns));
        return held.stream().anyMatch(column -> column.type().nested())
                || (!held.isEmpty() && !parquet.filledFields(file, held).isEmpty());
    }
}
