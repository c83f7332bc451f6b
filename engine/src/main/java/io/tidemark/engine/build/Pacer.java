package io.tidemark.engine.build;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Holds a build to its rate limit, which may change at any time. */
final class Pacer {
    /** What a task paid as it was queued. */
    interface Payment {
        /** Call it once the task's record is submitted, since it may end the job. */
        void taskEnded();
    }

    private final Term term;
    private final long indexId;
    private double owedRows;
    private long paidNanos;
    private volatile long paidRate;
    private double escapedRows;
    private long escapedNanos;

    Pacer(Term term, long indexId) {
        this.term = term;
        this.indexId = indexId;
        this.paidNanos = term.scheduler().nanoTime();
        this.escapedNanos = paidNanos;
    }

    long rowsPerSecond() {
        return term.state().index(indexId).maxRowsPerSecond();
    }

    /** Returns when the time for these rows has passed. */
    Payment pay(Job job, double rows) {
        for (Duration wait = settle(rows); wait.isPositive(); wait = settle(0)) {
            term.awaitCondition(wait, () -> job.failed() || rowsPerSecond() != paidRate);
            job.check();
        }
        long rateThen = paidRate;
        return () -> failIfLimitIsEscaped(job, rows, rateThen);
    }

    /**
     * Tasks that wait for a slot have escaped a limit that fell after they paid. Failing the job withdraws them. That is done
     * only as one ends, so each attempt makes progress however often the limit falls.
     */
    private void failIfLimitIsEscaped(Job job, double rows, long rateThen) {
        long rate = rowsPerSecond();
        boolean fallen = rate != 0 && (rateThen == 0 || rate < rateThen);
        if (fallen && isOverASecondAhead(rows, rate) && term.board().queued(Lane.BUILD) > 0) {
            job.vital(
                    CompletableFuture.failedFuture(ErrorCode.REFUSED.error("The build goes on under its lower limit")));
        }
    }

    private synchronized boolean isOverASecondAhead(double moreRows, long rate) {
        long now = term.scheduler().nanoTime();
        escapedRows = Math.max(0, escapedRows - rate * ((now - escapedNanos) / 1e9)) + moreRows;
        escapedNanos = now;
        return escapedRows > rate;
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
