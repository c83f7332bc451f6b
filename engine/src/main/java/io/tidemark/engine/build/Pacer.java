package io.tidemark.engine.build;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Signal;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import io.tidemark.timeline.state.Index;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Holds a build to its rate limit, which may change at any time. */
final class Pacer {

    private final Term term;
    private final long indexId;
    private double owedRows;
    private long paidNanos;
    private volatile long paidRate;
    private long seenRate;

    Pacer(Term term, long indexId) {
        this.term = term;
        this.indexId = indexId;
        this.paidNanos = term.scheduler().nanoTime();
        this.seenRate = rowsPerSecond();
    }

    long rowsPerSecond() {
        return term.state().index(indexId).maxRowsPerSecond();
    }

    /**
     * Tasks pay as they are queued, so those that wait for a slot have escaped a limit that falls afterwards. Failing the job
     * withdraws them, and the next attempt goes on from the recorded progress.
     */
    Signal.Watch failIfLimitFalls(Job job) {
        return term.changes().watch(() -> {
            if (limitHasFallen() && term.board().queued(Lane.BUILD) > 0) {
                job.vital(CompletableFuture.failedFuture(
                        ErrorCode.REFUSED.error("The build goes on under its lower limit")));
            }
        });
    }

    private synchronized boolean limitHasFallen() {
        long before = seenRate;
        seenRate = term.state().indexes().get(indexId) instanceof Index index ? index.maxRowsPerSecond() : 0;
        return seenRate != 0 && (before == 0 || seenRate < before);
    }

    /** Returns when the time for these rows has passed. */
    void pay(Job job, double rows) {
        for (Duration wait = settle(rows); wait.isPositive(); wait = settle(0)) {
            term.awaitCondition(wait, () -> job.failed() || rowsPerSecond() != paidRate);
            job.check();
        }
    }

    private synchronized Duration settle(double moreRows) {
        long rate = rowsPerSecond();
        long now = term.scheduler().nanoTime();
        owedRows = rate == 0 ? 0 : Math.max(0, owedRows - rate * ((now - paidNanos) / 1e9)) + moreRows;
        paidNanos = now;
        paidRate = rate;
        return owedRows == 0 ? Duration.ZERO : Duration.ofNanos((long) Math.ceil(owedRows / rate * 1e9));
    }
}
