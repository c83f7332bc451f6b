package io.tidemark.engine.job;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The open jobs of a term's backfills, so that erasure can stop a build between two attempts. */
public final class Backfills {
    private final Set<Job> open = new LinkedHashSet<>();
    private final Set<Long> halted = new HashSet<>();
    private final Map<Long, Double> rowsAhead = new HashMap<>();

    /** Runs a step while no job of the build can record anything. The build then goes on from its durable progress. */
    public void whileHalted(Term term, long indexId, Runnable step) {
        term.awaitCondition(() -> halt(indexId));
        try {
            jobsOf(indexId).forEach(Job::interrupt);
            term.awaitCondition(() -> jobsOf(indexId).isEmpty());
            step.run();
        } finally {
            resume(indexId);
            term.changes().raise();
        }
    }

    /** How far erasure has taken a build past its rate limit, or if negative, how much it has waited for in vain. That outlasts its attempts. */
    public synchronized double rowsAhead(long indexId) {
        return rowsAhead.getOrDefault(indexId, 0.0);
    }

    public synchronized void setRowsAhead(long indexId, double rows) {
        rowsAhead.compute(indexId, (_, _) -> rows != 0 ? rows : null);
    }

    /** Returns false while the job's build is halted. */
    synchronized boolean admit(Job job) {
        return !halted.contains(job.pin()) && open.add(job);
    }

    synchronized boolean remove(Job job) {
        return open.remove(job);
    }

    private synchronized boolean halt(long indexId) {
        return halted.add(indexId);
    }

    private synchronized void resume(long indexId) {
        halted.remove(indexId);
    }

    private synchronized List<Job> jobsOf(long indexId) {
        return open.stream().filter(job -> job.pin() == indexId).toList();
    }
}
