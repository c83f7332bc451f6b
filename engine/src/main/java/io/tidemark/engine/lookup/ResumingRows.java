package io.tidemark.engine.lookup;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Deadline;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.NoRoomException;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.liveness.Address;
import io.tidemark.format.schema.RowSize;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Iterator;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of an answer. If cleanup takes an object from under it, it goes on after its last row with a fresh state. If memory
 * is short, it gives back all that it holds before it waits, and then goes on with as little as it can. Between two
 * rows it does the same for another read that is short, so a slow client keeps no memory from others.
 */
final class ResumingRows extends RowStream {
    /** Each attempt needs a new cleanup to have hit it, so this many in a row mean something else is wrong. */
    static final int MAX_ATTEMPTS = 32;

    /** Before the first row, another server may do better. After it, giving up would cut the reply. */
    private static final Duration PATIENCE_AT_FIRST = Duration.ofSeconds(2);

    private static final int LONGEST_PAUSE_MILLIS = 200;

    /** A read that already takes as little as it can makes way once nobody has asked for a row for this long. */
    private static final Duration STALLED_AFTER = Duration.ofMillis(100);

    /** The last row stays in memory until it is sent, with its encoding. */
    private static final long COPIES_OF_A_ROW = 4;

    private static final long LARGE_ROW_BYTES = 8 << 20;

    private record Sighting(long rowsRead, long nanos) {}

    interface Query {
        Iterator<Row> rowsAfter(TableState state, PageToken place, ReadRoom room);

        /** Whether the next attempt can do without what this one has failed on. */
        default boolean avoidsFromNowOn(TidemarkException failure) {
            return false;
        }

        /** From now on it reads only what its state names. Returns whether its last rows came otherwise. */
        default boolean givesUpShortcuts() {
            return false;
        }
    }

    private final Scheduler scheduler;
    private final Recovery recovery;
    private final Query query;
    private final PageToken start;

    /** Held while a row is read. Other reads only try it. */
    private final Lock reading = new ReentrantLock();

    private LongConsumer checkOfFiles = _ -> {};
    private long rowsRead;
    private @Nullable Sighting sighting;
    private TableState state;
    private @Nullable Row last;
    private @Nullable Iterator<Row> rows;
    private volatile ReadRoom room;
    private volatile @Nullable ReadRoom rowInUse;
    private volatile Runnable stuck = () -> {};

    ResumingRows(Scheduler scheduler, Recovery recovery, Query query, TableState state, PageToken start) {
        this.scheduler = scheduler;
        this.room = newRoom(false);
        this.recovery = recovery;
        this.query = query;
        this.state = state;
        this.start = start;
    }

    /** Before the first row. The check gets the id of each row's file. */
    ResumingRows checking(LongConsumer check) {
        checkOfFiles = check;
        return this;
    }

    @Override
    protected @Nullable Row read() {
        Row row = null;
        reading.lock();
        try {
            rowsRead++;
            releaseRow();
            Row found = readPatiently();
            if (found != null) {
                checkOfFiles.accept(Address.fileId(found.address()));
            }
            row = found;
            return row;
        } finally {
            if (row == null) {
                close();
            }
            reading.unlock();
        }
    }

    @Override
    public void close() {
        rows = null;
        room.close();
        releaseRow();
    }

    private void releaseRow() {
        if (rowInUse instanceof ReadRoom held) {
            held.close();
            rowInUse = null;
        }
    }

    private void startAgain(boolean frugally) {
        close();
        room = newRoom(frugally);
    }

    private ReadRoom newRoom(boolean frugal) {
        return (frugal ? ReadRoom.frugalIn(scheduler.heap()) : ReadRoom.eagerIn(scheduler.heap()))
                .whenAskedToMakeWay(this::makeWay);
    }

    /** @param action is run if others need what a row holds that its taker is stuck on */
    void whenStuckOnALargeRow(Runnable action) {
        stuck = action;
    }

    private void makeWay() {
        if (!reading.tryLock()) {
            return;
        }
        boolean holdsMuch;
        try {
            long rowBytes = last == null ? 0 : COPIES_OF_A_ROW * RowSize.of(last.values());
            boolean stalled = stalled();
            if (rows != null && rowBytes < room.bytesWithParts() && (stalled || !room.frugal())) {
                ReadRoom ofRow = ReadRoom.holding(scheduler.heap(), rowBytes).whenAskedToMakeWay(this::makeWay);
                startAgain(true);
                rowInUse = ofRow;
            }
            holdsMuch = stalled && rowBytes > LARGE_ROW_BYTES;
        } finally {
            reading.unlock();
        }
        if (holdsMuch) {
            stuck.run();
        }
    }

    /** It is timed only from when others ask, which spares each row a look at the clock. */
    private boolean stalled() {
        if (sighting == null || sighting.rowsRead() != rowsRead) {
            sighting = new Sighting(rowsRead, scheduler.nanoTime());
        }
        return scheduler.since(sighting.nanos()).compareTo(STALLED_AFTER) >= 0;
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
                Duration patience = last == null ? PATIENCE_AT_FIRST : Deadline.LONGEST_IN_LINE;
                if (refusal.code() != ErrorCode.UNAVAILABLE
                        || scheduler.since(firstRefusalNanos).compareTo(patience) > 0) {
                    throw refusal;
                }
                boolean wasFrugal = room.frugal();
                startAgain(true);
                if (wasFrugal) {
                    ReadRoom.askAllToMakeWay();
                    // Answers that ran out together must not come back together.
                    scheduler.backOff(Duration.ofMillis(1 + scheduler.random().nextInt(LONGEST_PAUSE_MILLIS)));
                }
            }
        }
    }

    private void recover(DamagedObjectException damage) {
        try {
            state = recovery.forRowsAfter(damage, state, start.instant());
        } catch (Recovery.Rebuilding shard) {
            if (!query.avoidsFromNowOn(shard)) {
                throw shard;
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
                if (!query.givesUpShortcuts()) {
                    recover(damage);
                }
                startAgain(room.frugal());
            } catch (Deadline.Passed noFaultOfTheTable) {
                throw noFaultOfTheTable;
            } catch (TidemarkException e) {
                recovery.noteFailure(e);
                if (!query.avoidsFromNowOn(e)) {
                    throw e;
                }
                startAgain(room.frugal());
            }
        }
    }
}
