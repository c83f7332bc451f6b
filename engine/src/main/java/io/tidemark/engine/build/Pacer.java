package io.tidemark.engine.build;

import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import java.time.Duration;

/** Holds a build to its rate limit, which may change at any time. */
final class Pacer {

    private final Term term;
    private final long indexId;
    private double owedRows;
    private long paidNanos;
    private volatile long paidRate;

    Pacer(Term term, long indexId) {
        this.term = term;
        this.indexId = indexId;
        this.paidNanos = term.scheduler().nanoTime();
    }

    long rowsPerSecond() {
        return term.state().index(indexId).maxRowsPerSecond();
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
