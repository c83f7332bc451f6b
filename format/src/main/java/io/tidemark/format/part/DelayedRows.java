package io.tidemark.format.part;

import io.tidemark.format.schema.RowSize;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/** Passes rows on late, by as many as fit a little memory. */
final class DelayedRows {
    /** Encoding this much takes longer than sorting a usual part's entries. */
    static final long MOST_BYTES = 2 << 20;

    private final Consumer<Object[]> target;
    private final Deque<Object[]> rows = new ArrayDeque<>();
    private long bytes;

    DelayedRows(Consumer<Object[]> target) {
        this.target = target;
    }

    /** Keeps the row, so it must not change. */
    void add(Object[] row) {
        rows.add(row);
        bytes += RowSize.of(row);
        while (bytes > MOST_BYTES) {
            bytes -= RowSize.of(rows.element());
            target.accept(rows.remove());
        }
    }

    void end() {
        while (!rows.isEmpty()) {
            target.accept(rows.remove());
        }
    }
}
