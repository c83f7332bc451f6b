package io.tidemark.format.part;

import io.tidemark.core.TidemarkException;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyBatchBuilder;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.schema.Column;
import java.util.List;

/** Encodes some columns of a writer's rows as keys, a batch at a time. */
final class RowKeys {
    private final List<Column> columns;
    private final int[] positions;
    private final KeyBatchBuilder keys;

    RowKeys(List<Column> input, List<Column> columns, KeyBuffer buffer) {
        List<Integer> inputIds = input.stream().map(Column::id).toList();
        this.positions = columns.stream()
                .mapToInt(column -> inputIds.indexOf(column.id()))
                .toArray();
        this.columns = columns;
        this.keys = new KeyBatchBuilder(columns, columns, buffer);
    }

    /** The result lasts until the next call. */
    KeyBatch encode(List<Object[]> batch) {
        Object[] values = new Object[positions.length];
        keys.clear();
        for (Object[] row : batch) {
            for (int i = 0; i < positions.length; i++) {
                // A column that was added after the writer began is null in its files.
                values[i] = positions[i] < 0 ? null : row[positions[i]];
            }
            try {
                keys.add(values);
            } catch (TidemarkException e) {
                throw e.code().error("In " + columns.stream().map(Column::name).toList() + ": " + e.getMessage(), e);
            }
        }
        return keys.batch();
    }
}
