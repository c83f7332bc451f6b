package io.tidemark.engine.lookup;

import io.tidemark.core.NoRoomException;
import io.tidemark.core.ReadRoom;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Fetches one answer's batches in portions that fit in memory. Nothing tells a row's size before it is decoded, so a portion
 * that proves too large is dropped, and a smaller one is tried.
 */
final class Portions {
    interface Fetch {
        /** The live rows among a batch's candidates from one index up to another. */
        List<Row> rows(int from, int to, ReadRoom room);
    }

    static final long MOST_BYTES = 16 << 20;
    private static final long MOST_FRUGAL_BYTES = 1 << 20;
    private static final int SHRINKING = 4;

    private final ReadRoom answer;
    private final long mostBytes;

    /** Only a guess, so batches that run together may overwrite each other's. */
    private volatile long mostRows = Integer.MAX_VALUE;

    Portions(ReadRoom answer) {
        this.answer = answer;
        this.mostBytes = answer.frugal() ? MOST_FRUGAL_BYTES : MOST_BYTES;
    }

    /** The first portion is fetched now, and each later one when the one before has been taken. */
    Iterator<Row> of(int candidates, Fetch fetch) {
        Batch batch = new Batch(candidates, fetch);
        var unused = batch.hasNext();
        return batch;
    }

    /** Empty if the rows do not fit in one portion. They count until the answer ends. */
    Optional<List<Row>> atOnce(Function<ReadRoom, List<Row>> fetch) {
        ReadRoom room = answer.part(mostBytes);
        try {
            return Optional.of(fetch.apply(room));
        } catch (NoRoomException tooMuch) {
            room.close();
            return Optional.empty();
        }
    }

    private final class Batch implements Iterator<Row> {
        private final int candidates;
        private final Fetch fetch;
        private int next;
        private Iterator<Row> rows = Collections.emptyIterator();
        private ReadRoom room = answer.part();

        Batch(int candidates, Fetch fetch) {
            this.candidates = candidates;
            this.fetch = fetch;
        }

        @Override
        public boolean hasNext() {
            while (!rows.hasNext()) {
                rows = Collections.emptyIterator();
                room.close();
                if (next == candidates) {
                    return false;
                }
                tryPortion((int) Math.min(mostRows, candidates - next));
            }
            return true;
        }

        @Override
        public Row next() {
            var unused = hasNext();
            return rows.next();
        }

        private void tryPortion(int count) {
            room = count == 1 ? answer.part() : answer.part(mostBytes);
            try {
                rows = fetch.rows(next, next + count, room).iterator();
            } catch (NoRoomException tooMuch) {
                if (count == 1) {
                    throw tooMuch;
                }
                mostRows = Math.max(1, count / SHRINKING);
                return;
            }
            next += count;
            long fitting = mostBytes / 4 * 3 * count / Math.max(1, room.ownBytes());
            mostRows = Math.clamp(fitting, 1, Math.max(mostRows, count + count / 2 + 1));
        }
    }
}
