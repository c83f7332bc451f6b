package io.tidemark.engine.query;

import io.tidemark.engine.lookup.PinnedRead;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.Row;
import io.tidemark.engine.lookup.RowStream;
import io.tidemark.format.schema.Column;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The simple steps of a query. */
final class Streams {
    private static final int FIRST_FETCH = 256;
    private static final int MOST_FETCHED = 1 << 15;
    private static final int GROWTH = 8;

    /** Gives the stream that goes on after the last row so far, or null at the end. */
    interface Sequel {
        @Nullable
        RowStream after(@Nullable Row last);
    }

    private Streams() {}

    /** @param step gives null for a row that it drops */
    static RowStream map(RowStream rows, Function<Row, @Nullable Row> step) {
        return new RowStream() {
            @Override
            protected @Nullable Row read() {
                while (rows.hasNext()) {
                    if (step.apply(rows.next()) instanceof Row row) {
                        return row;
                    }
                }
                return null;
            }

            @Override
            public void close() {
                rows.close();
            }
        };
    }

    /** @param closing is run when it is closed, and when it ends or fails */
    static RowStream closing(RowStream rows, Runnable closing) {
        return new RowStream() {
            @Override
            protected @Nullable Row read() {
                Row row = null;
                try {
                    row = rows.hasNext() ? rows.next() : null;
                    return row;
                } finally {
                    if (row == null) {
                        closing.run();
                    }
                }
            }

            @Override
            public void close() {
                rows.close();
                closing.run();
            }
        };
    }

    static RowStream filter(RowStream rows, Predicate<Row> test) {
        return map(rows, row -> test.test(row) ? row : null);
    }

    static RowStream of(List<Row> rows) {
        Iterator<Row> each = rows.iterator();
        return new RowStream() {
            @Override
            protected @Nullable Row read() {
                return each.hasNext() ? each.next() : null;
            }

            @Override
            public void close() {}
        };
    }

    /** @param closing is run when it is closed */
    static RowStream chain(Sequel sequel, Runnable closing) {
        return new RowStream() {
            private @Nullable RowStream current;
            private @Nullable Row last;

            @Override
            protected @Nullable Row read() {
                while (current == null || !current.hasNext()) {
                    closeCurrent();
                    current = sequel.after(last);
                    if (current == null) {
                        return null;
                    }
                }
                last = current.next();
                return last;
            }

            @Override
            public void close() {
                closeCurrent();
                closing.run();
            }

            private void closeCurrent() {
                if (current != null) {
                    current.close();
                }
            }
        };
    }

    /** The same rows with other columns, which are fetched in batches that start small. */
    static RowStream fetching(RowStream rows, PinnedRead read, List<Column> columns) {
        return chain(
                new Sequel() {
                    private int size = FIRST_FETCH;
                    private long taken;

                    @Override
                    public @Nullable RowStream after(@Nullable Row last) {
                        // One row more than the limit tells whether another page follows.
                        long most = read.limit() == ReadOptions.NO_LIMIT
                                ? size
                                : Math.clamp(read.limit() - taken, 0, MOST_FETCHED) + 1;
                        List<Long> addresses = new ArrayList<>();
                        while (addresses.size() < most && rows.hasNext()) {
                            addresses.add(rows.next().address());
                        }
                        taken += addresses.size();
                        size = Math.min(MOST_FETCHED, size * GROWTH);
                        return addresses.isEmpty()
                                ? null
                                : map(read.fetch(addresses, columns), row -> new Row(row.address(), row.values()));
                    }
                },
                rows::close);
    }
}
