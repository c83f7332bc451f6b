package io.tidemark.engine.lookup;

import io.tidemark.core.Lookahead;
import io.tidemark.core.Scheduler;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Joins the rows of a series of reads, and runs the next few while the caller takes rows from one. The first runs on
 * the caller's thread, so a point lookup starts no other.
 */
final class ReadAhead extends Lookahead<Row> {
    interface Reads {
        /** The next read, or null if there is none. With {@code early}, null may also mean "not worth starting yet". */
        @Nullable
        Supplier<Iterator<Row>> next(boolean early);
    }

    private static final int ROWS_PER_STEP = 256;

    private final Scheduler scheduler;
    private final int depth;
    private final Reads reads;
    private final Deque<CompletableFuture<Iterator<Row>>> running = new ArrayDeque<>();
    private Iterator<Row> current = Collections.emptyIterator();
    private long rows;

    ReadAhead(Scheduler scheduler, int depth, Reads reads) {
        this.scheduler = scheduler;
        this.depth = depth;
        this.reads = reads;
    }

    @Override
    protected @Nullable Row read() {
        while (!current.hasNext()) {
            // The read that has ended no longer counts its pages, so they must not outlast the next one's start.
            current = Collections.emptyIterator();
            if (running.isEmpty()) {
                Supplier<Iterator<Row>> read = reads.next(false);
                if (read == null) {
                    return null;
                }
                current = read.get();
            } else {
                current = scheduler.awaitWhileWanted(running.removeFirst());
            }
            if (!current.hasNext()) {
                startMore();
            }
        }
        // Not before the second row is wanted, because a head start takes one and may then be dropped.
        if (rows > 0) {
            startMore();
        }
        if (++rows % ROWS_PER_STEP == 0) {
            scheduler.betweenSteps();
        }
        return current.next();
    }

    private void startMore() {
        while (running.size() < depth) {
            Supplier<Iterator<Row>> read = reads.next(true);
            if (read == null) {
                return;
            }
            running.addLast(scheduler.fork(() -> {
                scheduler.betweenSteps();
                return read.get();
            }));
        }
    }
}
