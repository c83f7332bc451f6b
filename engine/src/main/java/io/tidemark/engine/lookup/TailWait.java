package io.tidemark.engine.lookup;

import io.tidemark.core.Deadline;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.Tail;
import io.tidemark.timeline.state.TailCommit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Holds a read that needs more unsettled keys than a server may have, until settling has made room. */
final class TailWait {
    /** For each round. It is enough for a takeover too, and for workers that started with this server to find it. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** The read must have some of its time left for its turn to search the store. */
    private static final Duration LONGEST_WAIT =
            Deadline.LONGEST_IN_LINE.multipliedBy(3).dividedBy(4);

    private static final Duration LOOK_INTERVAL = Duration.ofMillis(200);

    private final Scheduler scheduler;
    private final TableSource source;
    private final long mostKeys;
    private final long openedNanos;

    /** Where settling stood when a read last waited in vain. Until it has moved on, no other read waits. */
    private volatile long stalledAt = -1;

    /** All reads share one request, which may outlast them. */
    private CompletableFuture<Boolean> request = CompletableFuture.completedFuture(true);

    TailWait(Scheduler scheduler, TableSource source, long mostKeys) {
        this.scheduler = scheduler;
        this.source = source;
        this.mostKeys = mostKeys;
        this.openedNanos = scheduler.nanoTime();
    }

    /** The tail of the state that it returns is still too long if there is no worker, or if settling is not getting on. */
    TableState forRoom(TableState first, long instant) {
        if (!isTooLong(first, instant)) {
            return first;
        }
        if (first.tail().log().through() == stalledAt) {
            var unused = ask(instant);
            return first;
        }
        TableState last = scheduler.idle(() -> awaitRoom(first, instant));
        if (isTooLong(last, instant)) {
            stalledAt = last.tail().log().through();
        }
        return last;
    }

    private TableState awaitRoom(TableState first, long instant) {
        long startNanos = scheduler.nanoTime();
        TableState state = first;
        long advancedNanos = startNanos;
        while (isTooLong(state, instant) && isWithin(PATIENCE, advancedNanos) && isWithin(LONGEST_WAIT, startNanos)) {
            CompletableFuture<Boolean> settled = ask(instant);
            if (scheduler.awaitInLine(settled, LOOK_INTERVAL)
                    && !(settled.state() == Future.State.SUCCESS && settled.resultNow())) {
                if (!isWithin(PATIENCE, openedNanos)) {
                    return source.freshThrough(instant);
                }
                scheduler.backOff(LOOK_INTERVAL);
            }
            TableState later = source.freshThrough(instant);
            if (later.tail().log().through() > state.tail().log().through()) {
                advancedNanos = scheduler.nanoTime();
            }
            state = later;
        }
        return state;
    }

    private boolean isWithin(Duration time, long sinceNanos) {
        return scheduler.since(sinceNanos).compareTo(time) < 0;
    }

    private boolean isTooLong(TableState state, long instant) {
        return state.tail().unsettledBy(instant) && isTooLong(state.tail(), TableView.settledInstant(state), instant);
    }

    boolean isTooLong(Tail tail, long after, long through) {
        return tail.keyCount() > mostKeys
                && tail.between(after, through).stream()
                                .mapToLong(TailCommit::keyCount)
                                .sum()
                        > mostKeys;
    }

    private synchronized CompletableFuture<Boolean> ask(long instant) {
        if (request.isDone()) {
            request = scheduler.forAll(() -> scheduler.fork(() -> source.settle(instant, true)));
        }
        return request;
    }
}
