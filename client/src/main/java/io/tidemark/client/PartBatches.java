package io.tidemark.client;

import io.tidemark.core.Lookahead;
import io.tidemark.format.part.RowCheck;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.RowSize;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts a long input into the rows of one part after another, each small enough to hold in memory. */
final class PartBatches extends Lookahead<List<Object[]>> {
    static final int MAX_ROWS = 1 << 17;

    private static final long MAX_BYTES = 32 << 20;

    private final Iterator<Object[]> input;
    private final RowCheck check;
    private long rows;

    PartBatches(Iterator<Object[]> input, List<Column> columns) {
        this.input = input;
        this.check = new RowCheck(columns);
    }

    @Override
    protected @Nullable List<Object[]> read() {
        List<Object[]> batch = new ArrayList<>();
        long bytes = 0;
        while (batch.size() < MAX_ROWS && bytes < MAX_BYTES && input.hasNext()) {
            Object[] row = check.copyOf(input.next(), ++rows);
            batch.add(row);
            bytes += RowSize.of(row);
        }
        return batch.isEmpty() ? null : batch;
    }
}
