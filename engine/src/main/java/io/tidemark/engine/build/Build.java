package io.tidemark.engine.build;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Run;
import io.tidemark.timeline.change.BackfillDivided;
import io.tidemark.timeline.state.Backfill;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileSet;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Segment;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;

/** Takes a planned index through its backfill and final check, or marks it failed. */
final class Build {
    private static final int SLOTS_PER_SEGMENT = 128;

    /** The sequencer holds a segment's files unpacked. */
    private static final int MOST_FILES_PER_SEGMENT = 1 << 19;

    private final Term term;
    private final IndexSpec index;
    private final FinalCheck finalCheck;
    private final BuildFailures failures;
    private final Passes passes;
    private final Runnable arrived;

    Build(Term term, IndexSpec index, Passes passes) {
        this.passes = passes;
        this.arrived = passes.expect();
        this.term = term;
        this.index = index;
        this.finalCheck = new FinalCheck(term, index);
        this.failures = new BuildFailures(term, index);
    }

    /** One attempt, from the durable progress. */
    void run() {
        try {
            backfill();
            finalCheck.attempt();
        } catch (TidemarkException e) {
            failures.meet(e);
        } finally {
            arrived.run();
        }
    }

    boolean goesOn() {
        if (term.state().indexes().get(index.id()) instanceof Index now && now.building()) {
            return true;
        }
        arrived.run();
        return false;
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
            PackedFooters footers = new PackedFooters(term);
            // Segments are queued in turn, so that while one waits for its last tasks, the next has work for the slots.
            Deque<CompletableFuture<?>> begun = new ArrayDeque<>();
            for (Segment segment : progress.segments().values()) {
                while (begun.size() >= 2 + term.board().slots() / SLOTS_PER_SEGMENT) {
                    job.await(begun.remove());
                }
                begun.add(job.vital(
                        new SegmentBackfill(term, job, index, pacer, passes, footers).start(segment, arrived)));
            }
            arrived.run();
            begun.forEach(job::await);
        } finally {
            passes.withdraw(index);
        }
    }

    private Backfill divide(Job job) {
        BackfillDivided divided = new BackfillDivided(index.id(), startsOfLaterSegments());
        Backfill progress = divided.divide(current());
        job.record(divided);
        return progress;
    }

    private List<Long> startsOfLaterSegments() {
        TableState state = term.state();
        long most = Math.min(term.settings().segmentRows(), Run.MAX_ROWS);
        FileSet.Totals stored = state.files().stored();
        if (stored.rows() < most && stored.files() <= MOST_FILES_PER_SEGMENT) {
            return List.of();
        }
        long end = current().plan().fileIds();
        LongSummaryStatistics sizes =
                state.retainedFiles(0, end).mapToLong(DataFile::rows).summaryStatistics();
        long rows = sizes.getSum();
        long even = Math.min(most, rows / Math.max(1, Math.ceilDiv(rows, most)) + Math.max(1, sizes.getMax()));
        return Groups.firstOfEach(
                        state.retainedFiles(0, end), file -> (double) file.rows() / even, MOST_FILES_PER_SEGMENT)
                .stream()
                .skip(1)
                .map(DataFile::id)
                .toList();
    }
}
