package io.tidemark.engine.imports;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.columns.InputProperties;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.PartLoader;
import io.tidemark.format.part.PartSeries;
import io.tidemark.format.part.PartToken;
import io.tidemark.format.schema.Column;
import io.tidemark.format.text.InputRules;
import io.tidemark.timeline.state.FileSet;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Refuses rows that leave out a column in which a row that they replace has a value. This is for the input that
 * {@link InputRules} cannot judge by its columns alone. Input that has all the columns costs no read.
 */
public record ReplacedValues(TableState table, TableReader reader) {
    private static final long MOST_KEY_BYTES = 16 << 20;
    private static final int BYTES_PER_KEY = 100;
    private static final FileSet.Totals MOST_SCANNED = new FileSet.Totals(1_000, 5_000_000, 256 << 20);

    public void requireNoneLostByParts(List<String> parts, Collection<Column> leftOut) {
        Storage node = reader.context();
        PartLoader loader = new PartLoader(node.store(), node.scheduler(), node.parquet());
        requireNoneLost(
                PartSeries.split(parts).stream()
                        .map(token -> loader.load(table.spec(), PartToken.parse(token))
                                .data())
                        .filter(Objects::nonNull),
                leftOut);
    }

    /** An Iceberg client writes all the columns that it knows, but the files that it only names may lack any. */
    public void requireNoneLostByAddedFiles(List<ParquetSource> files) {
        requireNoneLostByFiles(
                files.stream().filter(ParquetSource::outsideStore).toList(),
                file -> reader.context()
                        .parquet()
                        .open(file)
                        .lacking(table.schema().columns()));
    }

    /** @param leftOut the columns that each file lacks */
    public void requireNoneLostByFiles(List<ParquetSource> files, Function<ParquetSource, List<Column>> leftOut) {
        if (!InputProperties.guardedColumns(table).isEmpty()) {
            files.stream()
                    .collect(Collectors.groupingBy(leftOut, LinkedHashMap::new, Collectors.toList()))
                    .forEach((columns, alike) -> requireNoneLost(alike.stream(), columns));
        }
    }

    private void requireNoneLost(Stream<ParquetSource> files, Collection<Column> leftOut) {
        List<Column> atRisk = InputProperties.guardedColumns(table).stream()
                .filter(leftOut::contains)
                .toList();
        if (atRisk.isEmpty()) {
            return;
        }
        Index index = table.indexes().values().stream()
                .filter(one -> one.ready() && one.spec().terms().identifyRowsOf(table.schema()))
                .findFirst()
                .orElse(null);
        FileSet.Totals size = table.files().live();
        if (index == null
                && (size.files() > MOST_SCANNED.files()
                        || size.rows() > MOST_SCANNED.rows()
                        || size.bytes() > MOST_SCANNED.bytes())) {
            throw refuse(
                    atRisk, "with no index on its key the table is too large to look for values that would be lost");
        }
        List<Column> key = index == null
                ? table.schema().keyColumns()
                : index.spec().terms().values();
        NavigableSet<byte[]> keys = keysOf(files, key, atRisk);
        List<Column> read =
                Stream.concat(key.stream(), atRisk.stream()).distinct().toList();
        ReadOptions options =
                ReadOptions.LATEST.withColumns(read.stream().map(Column::name).toList());
        Condition replaced =
                new Condition.Encoded(keys.stream().map(KeyRange::exactly).toList());
        KeyEncoder encoder = new KeyEncoder(key);
        try (Answer rows = index == null ? reader.scan(options) : reader.lookup(index.name(), _ -> replaced, options)) {
            rows.forEachRemaining(row -> {
                List<Column> filled = IntStream.range(key.size(), row.length)
                        .filter(i -> row[i] != null)
                        .mapToObj(read::get)
                        .toList();
                if (!filled.isEmpty() && keys.contains(encoder.encode(Arrays.copyOf(row, key.size())))) {
                    throw refuse(filled, "one of those has values there, which would be lost");
                }
            });
        } catch (TidemarkException e) {
            // From a write, these codes would mean that it cannot be repeated.
            throw e.code() == ErrorCode.EXPIRED || e.code() == ErrorCode.NOT_FOUND || e.code() == ErrorCode.NOT_READY
                    ? ErrorCode.UNAVAILABLE.error(
                            "The table changed while the input was checked. Repeat the request.", e)
                    : e;
        }
    }

    private NavigableSet<byte[]> keysOf(Stream<ParquetSource> files, List<Column> key, List<Column> atRisk) {
        NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
        KeyEncoder encoder = new KeyEncoder(key);
        long bytes = 0;
        for (ParquetSource file : files.toList()) {
            for (Iterator<Object[]> rows = reader.context().parquet().open(file).rows(key); rows.hasNext(); ) {
                byte[] encoded = encoder.encode(rows.next());
                bytes += encoded.length + BYTES_PER_KEY;
                if (bytes > MOST_KEY_BYTES) {
                    throw refuse(atRisk, "there are too many rows to look for values that would be lost");
                }
                keys.add(encoded);
            }
        }
        return keys;
    }

    private TidemarkException refuse(List<Column> columns, String danger) {
        return InputRules.refuseMissing(table.name(), columns, "and " + danger);
    }
}
