package io.tidemark.format.part;

import io.tidemark.core.TidemarkException;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyBatchBuilder;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.schema.Column;
import java.util.List;
import java.util.stream.IntStream;

/** Encodes some terms of a writer's rows as keys, a batch at a time. */
final class RowKeys {
    private final IndexTerms terms;
    private final int[] positions;
    private final KeyBatchBuilder keys;

    RowKeys(List<Column> input, IndexTerms terms, KeyBuffer buffer) {
        List<Integer> inputIds = input.stream().map(Column::id).toList();
        this.positions = terms.fields().stream()
                .mapToInt(field -> inputIds.indexOf(field.rootId()))
                .toArray();
        this.terms = terms;
        this.keys = terms.keysOfRows(
                IntStream.range(0, positions.length)
                        .mapToObj(i -> positions[i] < 0 ? terms.fields().get(i) : input.get(positions[i]))
                        .toList(),
                buffer);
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
                throw e.code().error("In " + terms.texts() + ": " + e.getMessage(), e);
            }
        }
        return keys.batch();
    }
}
