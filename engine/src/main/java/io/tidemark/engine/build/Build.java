package io.tidemark.engine.build;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Run;
import io.tidemark.timeline.change.BackfillDivided;
import io.tidemark.timeline.change.IndexReadied;
import io.tidemark.timeline.change.LockTimed;
import io.tidemark.timeline.log.Outcome;
import io.tidemark.timeline.state.Backfill;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Segment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a planned index through its backfill and final check, or marks it failed. */
public final class Build {
    private static final Logger LOG = LoggerFactory.getLogger(Build.class);
    private static final int SLOTS_PER_SEGMENT = 128;

    private static final int CLOSING_DEBT_FILES = 256;
    private static final Duration CLOSING_TIME = Duration.ofSeconds(2);
    private static final Duration CLOSING_BACK_OFF = Duration.ofSeconds(3);

    private final Term term;
    private final IndexSpec index;
    private final DebtPayer debt;
    private final Setbacks setbacks;
    private volatile boolean closing;

    public Build(Term term, IndexSpec index, DebtPayer debt) {
        this.term = term;
        this.index = index;
        this.debt = debt;
        this.setbacks = new Setbacks(term, index);
    }

    /** While this holds, commits that lack entries get them on the way in, so that the debt can reach zero. */
    public boolean closing() {
        return closing;
    }

    /** One attempt, from the durable progress. */
    public void run() {
        try {
            backfill();
            finish();
        } catch (TidemarkException e) {
            setbacks.meet(e);
        }
    }

    private Index current() {
        return term.state().index(index.id());
    }

    private void backfill() {
        try (Job job = Job.backfilling(term, index.id())) {
            Backfill progress = current().backfill().divided()
                    ? term.confirmedState().index(index.id()).backfill()
                    : divide(job);
            Pacer pacer = new Pacer(term, index.id());
            // Segments are queued in turn, so that while one waits for its last tasks, the next has work for the slots.
            Deque<CompletableFuture<?>> begun = new ArrayDeque<>();
            for (Segment segment : progress.segments().values()) {
                while (begun.size() >= 2 + term.board().slots() / SLOTS_PER_SEGMENT) {
                    job.await(begun.remove());
                }
                begun.add(job.vital(new SegmentBackfill(term, job, index, pacer).start(segment)));
            }
            begun.forEach(job::await);
        }
    }

    private Backfill divide(Job job) {
        List<DataFile> files =
                term.state().retainedFiles(0, current().plan().fileIds()).toList();
        long rows = files.stream().mapToLong(DataFile::rows).sum();
        long most = Math.min(term.settings().segmentRows(), Run.MAX_ROWS);
        long largestFile = files.stream().mapToLong(DataFile::rows).max().orElse(0);
        long even = Math.min(most, rows / Math.max(1, Math.ceilDiv(rows, most)) + largestFile);
        List<List<DataFile>> groups = Groups.packed(files, file -> (double) file.rows() / even);
        BackfillDivided divided = new BackfillDivided(
                index.id(),
                groups.stream().skip(1).map(group -> group.getFirst().id()).toList());
        Backfill progress = divided.divide(current());
        job.record(divided);
        return progress;
    }

    private void finish() {
        // With few stragglers the debt is zero by luck, and no commit has to wait.
        if (finalCheck()) {
            return;
        }
        do {
            debt.payNow();
        } while (current().coverage().debt().size() > CLOSING_DEBT_FILES);
        if (finalCheck()) {
            return;
        }
        closing = true;
        try {
            for (long start = term.scheduler().nanoTime();
                    term.scheduler().since(start).compareTo(CLOSING_TIME) < 0; ) {
                debt.payNow();
                if (finalCheck()) {
                    return;
                }
            }
        } finally {
            closing = false;
        }
        term.lifetime().pause(CLOSING_BACK_OFF);
    }

    /** Returns false if some debt is left. */
    private boolean finalCheck() {
        try {
            Outcome ready = term.record(new IndexReadied(index.id()));
            term.record(LockTimed.of(index.id(), LockTimed.Step.FINAL, ready.lockTime()));
            LOG.info(
                    "Index {} of table {} is ready at instant {}",
                    ready.state().index(index.id()).name(),
                    ready.state().name(),
                    ready.instant());
            return true;
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.REFUSED
                    && current().building()
                    && current().backfill().finished()) {
                return false;
            }
            throw e;
        }
    }
}
