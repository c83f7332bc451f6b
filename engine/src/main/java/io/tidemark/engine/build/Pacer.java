package io.tidemark.engine.build;

import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** Holds a build to its rate limit, which may change at any time. */
final class Pacer {
    private static final Duration LONGEST_SLEEP = Duration.ofMillis(200);

    private final Term term;
    private final long indexId;
    private double owedRows;
    private long paidNanos;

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
            term.scheduler().sleep(Collections.min(List.of(wait, LONGEST_SLEEP)));
            job.check();
        }
    }

    private synchronized Duration settle(double moreRows) {
        long rate = rowsPerSecond();
        long now = term.scheduler().nanoTime();
        owedRows = rate == 0 ? 0 : Math.max(0, owedRows - rate * ((now - paidNanos) / 1e9)) + moreRows;
        paidNanos = now;
        return owedRows == 0 ? Duration.ZERO : Duration.ofNanos((long) Math.ceil(owedRows / rate * 1e9));
    }
}
