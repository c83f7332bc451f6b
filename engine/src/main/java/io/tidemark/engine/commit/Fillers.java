package io.tidemark.engine.commit;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.Storage;
import io.tidemark.engine.columns.InputProperties;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.OfferedPart;
import io.tidemark.format.part.Omissions;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.TableHeader;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Nulls in an Iceberg commit that may stand where its writer named no value.
 *
 * @param fields the ids of those, at any depth, in which any null may be one. Other rows may have values there.
 */
record Fillers(Storage node, TableHeader table, List<Integer> fields) {
    private static final int PARALLEL_FILES = 8;

    /**
     * An Iceberg client fills what its user left out with nulls, which look like nulls that were meant. If the table's owner
     * refuses missing columns, each of them is doubted, whatever the other rows have.
     *
     * @param known the ids of fields that are known to have been filled
     */
    static List<Integer> fieldsOf(TableHeader table, List<Integer> known) {
        boolean strict = HeaderNote.EXPECTS_COLUMNS_OF_PROGRAMS.in(table).orElse(false);
        return table.schema().columns().stream()
                .filter(column -> table.schema().keyed() && (column.type().nested() || !column.required()))
                .flatMap(OpenFields::idsIn)
                .filter(id -> strict || known.contains(id))
                .toList();
    }

    /** Adds them to what the parts' rows leave out. */
    void noteIn(List<OfferedPart> parts) {
        if (!fields.isEmpty() && InputProperties.guardsValues(table, Omissions.Said.NOTHING)) {
            try {
                node.scheduler().map(parts, PARALLEL_FILES, offer -> {
                    if (offer.part().data() instanceof ParquetSource file) {
                        note(file, offer.omissions());
                    }
                    return offer;
                });
            } catch (DamagedObjectException unreadable) {
                throw ErrorCode.INVALID.error(unreadable.getMessage(), unreadable);
            }
        }
    }

    private void note(ParquetSource file, Omissions omissions) {
        node.scheduler().betweenSteps();
        // No footer tells an empty list or map from a null one.
        Map<Boolean, List<Column>> mayHaveValues = table.schema().columns().stream()
                .filter(column -> OpenFields.idsIn(column).anyMatch(fields::contains))
                .collect(Collectors.partitioningBy(column -> column.type().nested()
                        || !node.parquet().filledFields(file, List.of(column)).isEmpty()));
        omissions.addToAllRows(mayHaveValues.getOrDefault(false, List.of()));
        List<Column> read = mayHaveValues.getOrDefault(true, List.of());
        if (!read.isEmpty()) {
            BitSet nulls = new BitSet();
            node.parquet().open(file).rows(read).forEachRemaining(row -> {
                nulls.clear();
                for (int i = 0; i < row.length; i++) {
                    (row[i] == null ? Stream.of(read.get(i).id()) : LostValues.lackedBy(read.get(i), List.of(row[i])))
                            .filter(fields::contains)
                            .forEach(nulls::set);
                }
                omissions.addRow(nulls);
            });
        }
    }
}
