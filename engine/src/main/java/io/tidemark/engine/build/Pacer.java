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

    /** Merging reads a few bytes a row and no data file, so the rate limit charges it less. */
    static final double MERGE_COST = 0.05;

    private final Term term;
    private final long indexId;
    private double owedRows;
    private boolean hasPaid;
    private long paidNanos;
    private volatile long paidRate;
    private double escapedRows;
    private long escapedNanos;

    Pacer(Term term, long indexId) {
        this.term = term;
        this.indexId = indexId;
        this.owedRows = term.backfills().rowsAhead(indexId);
        this.paidNanos = term.scheduler().nanoTime();
        this.escapedNanos = paidNanos;
    }

    long rowsPerSecond() {
        return term.state().index(indexId).maxRowsPerSecond();
    }

    /** Returns when the time for these rows has passed. */
    Payment pay(Job job, double rows) {
        for (Duration wait = settle(rows); wait.isPositive(); wait = settle(0)) {
            await(job, wait);
        }
        long rateThen = paidRate;
        return () -> failIfLimitIsEscaped(job, rows, rateThen);
    }

    /** For work that has a deadline of its own. The build's later work waits for what is unpaid by then. */
    void payBy(long deadlineNanos, Job job, double rows) {
        for (Duration wait = settle(rows); wait.isPositive(); wait = settle(0)) {
            long leftNanos = deadlineNanos - term.scheduler().nanoTime();
            if (leftNanos <= 0) {
                defer();
                return;
            }
            await(job, Duration.ofNanos(Math.min(wait.toNanos(), leftNanos)));
        }
    }

    private void await(Job job, Duration wait) {
        term.awaitCondition(wait, () -> job.failed() || rowsPerSecond() != paidRate);
        if (job.failed()) {
            credit(paidRate);
        }
        job.check();
    }

    private synchronized void defer() {
        term.backfills().setRowsAhead(indexId, owedRows);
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
        credit(rate);
        owedRows = rate == 0 ? 0 : owedRows + moreRows;
        paidRate = rate;
        if (owedRows > 0) {
            return Duration.ofNanos((long) Math.ceil(owedRows / rate * 1e9));
        }
        hasPaid = true;
        term.backfills().setRowsAhead(indexId, owedRows);
        return Duration.ZERO;
    }

    /** An attempt that ends before its first task leaves its wait to the next, or regular purges would stop the build. */
    private synchronized void credit(long rate) {
        long now = term.scheduler().nanoTime();
        double paidRows = Math.min(Math.max(0, owedRows), rate * ((now - paidNanos) / 1e9));
        paidNanos = now;
        owedRows -= paidRows;
        if (!hasPaid) {
            term.backfills().setRowsAhead(indexId, term.backfills().rowsAhead(indexId) - paidRows);
        }
    }
}
