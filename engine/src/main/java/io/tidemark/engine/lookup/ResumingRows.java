package io.tidemark.engine.lookup;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Lookahead;
import io.tidemark.core.NoRoomException;
import io.tidemark.core.ReadBudget;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The rows of an answer. If cleanup takes an object from under it, it goes on after its last row with a fresh state. If memory
 * is short, it gives back all that it holds before it waits, and then goes on with as little as it can.
 */
final class ResumingRows extends Lookahead<Row> {
    /** Each attempt needs a new cleanup to have hit it, so this many in a row mean something else is wrong. */
    static final int MAX_ATTEMPTS = 32;

    /** Before the first row, another server may do better. After it, giving up would cut the reply. */
    private static final Duration PATIENCE_AT_FIRST = Duration.ofSeconds(2);

    private static final Duration PATIENCE_ONCE_BEGUN = Duration.ofSeconds(60);
    private static final int LONGEST_PAUSE_MILLIS = 200;

    interface Query {
        Iterator<Row> rowsAfter(TableState state, PageToken place, ReadRoom room);
    }

    private final Scheduler scheduler;
    private final Recovery recovery;
    private final Query query;
    private final PageToken start;
    private TableState state;
    private @Nullable Row last;
    private @Nullable Iterator<Row> rows;
    private ReadRoom room = ReadBudget.OF_PROCESS.eager();

    ResumingRows(Scheduler scheduler, Recovery recovery, Query query, TableState state, PageToken start) {
        this.scheduler = scheduler;
        this.recovery = recovery;
        this.query = query;
        this.state = state;
        this.start = start;
    }

    @Override
    protected @Nullable Row read() {
        Row row = null;
        try {
            row = readPatiently();
            return row;
        } finally {
            if (row == null) {
                close();
            }
        }
    }

    void close() {
        rows = null;
        room.close();
    }

    private void startAgain(boolean frugally) {
        close();
        room = frugally ? ReadBudget.OF_PROCESS.frugal() : ReadBudget.OF_PROCESS.eager();
    }

    private @Nullable Row readPatiently() {
        Long firstRefusalNanos = null;
        while (true) {
            try {
                return readRecovering();
            } catch (NoRoomException refusal) {
                if (firstRefusalNanos == null) {
                    firstRefusalNanos = scheduler.nanoTime();
                }
                Duration patience = last == null ? PATIENCE_AT_FIRST : PATIENCE_ONCE_BEGUN;
                if (refusal.code() != ErrorCode.UNAVAILABLE
                        || scheduler.since(firstRefusalNanos).compareTo(patience) > 0) {
                    throw refusal;
                }
                boolean wasFrugal = room.frugal();
                startAgain(true);
                if (wasFrugal) {
                    // Answers that ran out together must not come back together.
                    scheduler.sleep(Duration.ofMillis(1 + scheduler.random().nextInt(LONGEST_PAUSE_MILLIS)));
                    scheduler.betweenSteps();
                }
            }
        }
    }

    private @Nullable Row readRecovering() {
        for (int attempt = 1; ; attempt++) {
            try {
                if (rows == null) {
                    rows = query.rowsAfter(state, start.after(last), room);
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
                startAgain(room.frugal());
            } catch (TidemarkException e) {
                recovery.noteFailure(e);
                throw e;
            }
        }
    }
}
