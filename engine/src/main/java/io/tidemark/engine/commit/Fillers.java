package io.tidemark.engine.commit;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.Storage;
import io.tidemark.engine.columns.InputProperties;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.OfferedPart;
import io.tidemark.format.part.Omissions;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.TableHeader;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Nulls that an engine wrote where its statement named no value.
 *
 * @param columns those in which any null may be one. Other clauses of the statement may have given them values.
 */
record Fillers(Storage node, TableHeader table, List<Column> columns) {
    private static final int PARALLEL_FILES = 8;

    /** Adds them to what the parts' rows leave out. */
    void noteIn(List<OfferedPart> parts) {
        if (!columns.isEmpty() && InputProperties.guardsValues(table, Omissions.Said.NOTHING)) {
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
        Map<Boolean, List<Column>> mayHaveValues = columns.stream()
                .collect(Collectors.partitioningBy(column -> column.type().nested()
                        || !node.parquet().filledFields(file, List.of(column)).isEmpty()));
        omissions.addToAllRows(mayHaveValues.getOrDefault(false, List.of()));
        List<Column> read = mayHaveValues.getOrDefault(true, List.of());
        if (!read.isEmpty()) {
            BitSet nulls = new BitSet();
            node.parquet().open(file).rows(read).forEachRemaining(row -> {
                for (int i = 0; i < row.length; i++) {
                    nulls.set(read.get(i).id(), row[i] == null);
                }
                omissions.addRow(nulls);
            });
        }
    }
}
