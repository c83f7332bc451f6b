package io.tidemark.engine.columns;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.CoarseNumbers;
import io.tidemark.format.part.OfferedPart;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.format.schema.Values;
import io.tidemark.format.text.RowInput;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps timestamps that become nanoseconds apart from numbers that count seconds, milliseconds or microseconds. A commit's
 * rows, updates and deletes are held to each other, and to the table's files and markers.
 */
public record EpochNumbers(Storage node, TableState table) {
    private static final int FILES_ASKED_AT_EACH_END = 32;
    private static final int PARALLEL_FOOTERS = 32;

    /** @param gained the properties that the parts' commit sets */
    public void requireOneUnit(List<OfferedPart> parts, Map<String, String> gained) {
        List<Column> known = columnsIn(table.header().properties());
        List<Column> fresh = columnsIn(gained);
        List<Column> all = Stream.concat(known.stream(), fresh.stream()).toList();
        requireFine(
                parts.stream().flatMap(offer -> Stream.ofNullable(offer.part().data())), all);
        for (Column column : all) {
            if (parts.stream().anyMatch(offer -> offer.coarse().contains(column.id()))) {
                throw refuse(column, "the deletes");
            }
        }
        for (Column column : fresh) {
            if (column.id() == table.schema().latestBy()
                    && table.tail().ranks().markers().values().stream()
                            .anyMatch(run -> CoarseNumbers.endAt(run.greatest()))) {
                throw refuse(column, "earlier deletes");
            }
        }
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
                        .flatMap(column -> withInnerFields(column, column.name()))
                        .filter(column -> column.type() == Type.Primitive.LONG
                                && RowInput.EPOCH_NANOSECONDS.equals(properties.get(
                                        DurationUnits.PREFIX + column.name().toLowerCase(Locale.ROOT))))
                        .toList();
    }

    /** Each is named by its path. */
    private static Stream<Column> withInnerFields(Column field, String path) {
        return Stream.concat(
                Stream.of(new Column(field.id(), path, field.type(), false)),
                Types.children(field.type()).stream()
                        .flatMap(child -> withInnerFields(child, path + "." + child.name())));
    }

    private void requireFine(Stream<ParquetSource> files, List<Column> columns) {
        if (columns.isEmpty()) {
            return;
        }
        Set<Integer> ids = columns.stream().map(Column::id).collect(Collectors.toSet());
        node.scheduler().map(files.toList(), PARALLEL_FOOTERS, file -> {
            Map<Integer, Long> stored = node.parquet()
                    .greatestIntegers(file, table.schema().columns(), ids, CoarseNumbers.MICROSECONDS_TO_2286);
            for (Column column : columns) {
                long greatest = file.binding().constants().get(column.id()) instanceof String inPath
                        ? (Long) Values.parse(column.type(), inPath)
                        : stored.getOrDefault(column.id(), 0L);
                if (CoarseNumbers.endAt(greatest)) {
                    throw refuse(column, file.location());
                }
            }
            return file;
        });
    }

    private static TidemarkException refuse(Column column, String holder) {
        return ErrorCode.INVALID.error("Cannot commit: timestamps become nanoseconds in '" + column.name()
                + "', and the numbers of " + holder + " seem to count a coarser unit. Write them alike.");
    }
}
