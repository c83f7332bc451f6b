package io.tidemark.engine.columns;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.Storage;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.text.RowInput;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Keeps timestamps that become nanoseconds apart from numbers that count seconds, milliseconds or microseconds. A plain number
 * has no unit, but as nanoseconds all of those would lie in the first months of 1970.
 */
public record EpochNumbers(Storage node, TableState table) {
    private static final long SECONDS_TO_1973 = 100_000_000L;
    private static final long MICROSECONDS_TO_2286 = 10_000_000_000_000_000L;
    private static final int FILES_ASKED_AT_EACH_END = 32;
    private static final int PARALLEL_FOOTERS = 32;

    /** @param gained the properties that the files' commit sets */
    public void requireOneUnit(Stream<ParquetSource> files, Map<String, String> gained) {
        List<Column> known = columnsIn(table.header().properties());
        List<Column> fresh = columnsIn(gained);
        requireFine(files, Stream.concat(known.stream(), fresh.stream()).toList());
        if (!fresh.isEmpty()) {
            requireFine(
                    Stream.concat(some(table.files().all()), some(table.files().newestFirst()))
                            .distinct(),
                    fresh);
        }
    }

    private static Stream<ParquetSource> some(Stream<DataFile> files) {
        return files.filter(file -> !file.removed())
                .limit(FILES_ASKED_AT_EACH_END)
                .map(DataFile::source);
    }

    private List<Column> columnsIn(Map<String, String> properties) {
        return !properties.containsValue(RowInput.EPOCH_NANOSECONDS)
                ? List.of()
                : table.schema().columns().stream()
                        .filter(column -> column.type() == Type.Primitive.LONG
                                && RowInput.EPOCH_NANOSECONDS.equals(properties.get(
                                        DurationUnits.PREFIX + column.name().toLowerCase(Locale.ROOT))))
                        .toList();
    }

    private void requireFine(Stream<ParquetSource> files, List<Column> columns) {
        if (columns.isEmpty()) {
            return;
        }
        node.scheduler().map(files.toList(), PARALLEL_FOOTERS, file -> {
            Map<Integer, KeyRange> bounds = node.parquet().bounds(file, columns);
            for (Column column : columns) {
                if (bounds.get(column.id()) instanceof KeyRange range
                        && reaches(range, column, SECONDS_TO_1973)
                        && !reaches(range, column, MICROSECONDS_TO_2286)) {
                    throw ErrorCode.INVALID.error("Cannot commit: timestamps become nanoseconds in '" + column.name()
                            + "', and the numbers of " + file.location()
                            + " seem to count a coarser unit. Write them alike.");
                }
            }
            return file;
        });
    }

    private static boolean reaches(KeyRange range, Column column, long value) {
        return !(range.to() instanceof byte[] end)
                || Arrays.compareUnsigned(end, new KeyEncoder(List.of(column)).encode(new Object[] {value})) > 0;
    }
}
