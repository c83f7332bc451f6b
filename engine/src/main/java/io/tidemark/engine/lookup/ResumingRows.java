package io.tidemark.engine.lookup;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Lookahead;
import io.tidemark.timeline.state.TableState;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The rows of an answer. If cleanup takes an object from under it, it goes on after its last row with a fresh state. */
final class ResumingRows extends Lookahead<Row> {
    /** Each attempt needs a new cleanup to have hit it, so this many in a row mean something else is wrong. */
    static final int MAX_ATTEMPTS = 32;

    interface Query {
        Iterator<Row> rowsAfter(TableState state, long address);
    }

    private final Recovery recovery;
    private final Query query;
    private final long instant;
    private TableState state;
    private long lastAddress;
    private @Nullable Iterator<Row> rows;

    ResumingRows(Recovery recovery, Query query, TableState state, PageToken start) {
        this.recovery = recovery;
        this.query = query;
        this.state = state;
        this.instant = start.instant();
        this.lastAddress = start.lastAddress();
    }

    @Override
    protected @Nullable Row read() {
        for (int attempt = 1; ; attempt++) {
            try {
                if (rows == null) {
                    rows = query.rowsAfter(state, lastAddress);
                }
                if (!rows.hasNext()) {
                    return null;
                }
                Row row = rows.next();
                lastAddress = row.address();
                return row;
            } catch (DamagedObjectException damage) {
                if (attempt == MAX_ATTEMPTS) {
                    throw damage;
                }
                state = recovery.after(damage, state, instant);
                rows = null;
            }
        }
    }
}
