package io.tidemark.format.part;

import io.tidemark.core.TidemarkException;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyBatchBuilder;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.schema.Column;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Encodes some terms of a writer's rows as keys, a batch at a time. */
final class RowKeys {
    private final IndexTerms terms;
    private final int[] positions;
    private final KeyBatchBuilder keys;

    RowKeys(List<Column> input, IndexTerms terms, KeyBuffer buffer) {
        this.positions = positionsIn(input, terms.fields());
        this.terms = terms;
        this.keys = terms.keysOfRows(
                IntStream.range(0, positions.length)
                        .mapToObj(i -> positions[i] < 0 ? terms.fields().get(i) : input.get(positions[i]))
                        .toList(),
                buffer);
    }

    /** Where the rows have the column around each field, or -1. */
    static int[] positionsIn(List<Column> input, List<Column> fields) {
        List<Integer> inputIds = input.stream().map(Column::id).toList();
        return fields.stream()
                .mapToInt(field -> inputIds.indexOf(field.rootId()))
                .toArray();
    }

    /** Adds the terms to an error about their values. */
    <T> T naming(Supplier<T> work) {
        try {
            return work.get();
        } catch (TidemarkException e) {
            throw e.code().error("In " + terms.texts() + ": " + e.getMessage(), e);
        }
    }

    /** The result lasts until the next call. */
    KeyBatch encode(List<Object[]> batch) {
        return naming(() -> keysOf(batch));
    }

    private KeyBatch keysOf(List<Object[]> batch) {
        Object[] values = new Object[positions.length];
        keys.clear();
        for (Object[] row : batch) {
            for (int i = 0; i < positions.length; i++) {
                // A column that was added after the writer began is null in its files.
                values[i] = positions[i] < 0 ? null : row[positions[i]];
            }
            keys.add(values);
        }
        return keys.batch();
    }
}
