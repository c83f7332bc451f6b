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
        Iterator<Row> rowsAfter(TableState state, PageToken place);
    }

    private final Recovery recovery;
    private final Query query;
    private final PageToken start;
    private TableState state;
    private @Nullable Row last;
    private @Nullable Iterator<Row> rows;

    ResumingRows(Recovery recovery, Query query, TableState state, PageToken start) {
        this.recovery = recovery;
        this.query = query;
        this.state = state;
        this.start = start;
    }

    @Override
    protected @Nullable Row read() {
        for (int attempt = 1; ; attempt++) {
            try {
                if (rows == null) {
                    rows = query.rowsAfter(state, start.after(last));
                }
                if (!rows.hasNext()) {
                    return null;
                }
                last = rows.next();
                return last;
            } catch (DamagedObjectException damage) {
                if (attempt == MAX_ATTEMPTS) {
                    throw damage;
                }
                state = recovery.after(damage, state, start.instant());
                rows = null;
            }
        }
    }
}
