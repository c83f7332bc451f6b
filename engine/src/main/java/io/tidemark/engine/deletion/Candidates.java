package io.tidemark.engine.deletion;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.KeyRanges;
import io.tidemark.engine.lookup.MatchFinder;
import io.tidemark.engine.lookup.Matches;
import io.tidemark.engine.lookup.Probe;
import io.tidemark.engine.lookup.ReadWorkers;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.lookup.TableSource;
import io.tidemark.engine.plan.FileCondition;
import io.tidemark.engine.task.Lane;
import io.tidemark.engine.task.Task;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Deletion;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.RowCondition;
import io.tidemark.timeline.state.TableState;
import java.util.Optional;
import java.util.stream.Stream;

/** Rules files out of a deletion's search, by an index or by their paths. */
final class Candidates implements TableSource, ReadWorkers {

    /** Beyond that the server keeps a run's other files, and the workers search them. */
    private static final MatchFinder.Limits LIMITS = new MatchFinder.Limits(0, 1 << 24);

    private final Term term;
    private final Job job;
    private final TableState state;
    private final Deletion deletion;
    private final KeyRanges ranges;
    private final TableReader reader;

    Candidates(Term term, Job job, TableState state, Deletion deletion) {
        this.term = term;
        this.job = job;
        this.state = state;
        this.deletion = deletion;
        this.ranges = new KeyRanges(deletion.condition().keyRanges());
        this.reader = new TableReader(term.node(), this);
    }

    /** The ids of the files that have yet to be searched, in order. */
    Stream<Long> below(long endId) {
        FileCondition test = new FileCondition(deletion.condition().keys().terms(), ranges);
        return probe().flatMap(probe -> find(probe, endId))
                .map(indexed -> indexed.entries().keySet().stream())
                .orElseGet(() -> state.retainedFiles(deletion.searchedBelow(), endId)
                        .filter(file -> !file.removed() && test.byPath(file.source()) != FileCondition.Rows.NONE)
                        .map(DataFile::id));
    }

    /** Empty if the index leaves too many files to list. */
    private Optional<Matches> find(Probe probe, long endId) {
        try {
            return Optional.of(new MatchFinder(reader)
                    .find(state, state.instant(), probe, id -> deletion.searchedBelow() <= id && id < endId, LIMITS));
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.TOO_LARGE) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private Optional<Probe> probe() {
        return deletion.probe() instanceof RowCondition probe
                        && state.indexes().get(probe.keys().id()) instanceof Index index
                        && index.ready()
                        && index.spec().equals(probe.keys())
                ? Optional.of(new Probe(index, new Condition.Encoded(probe.keyRanges())))
                : Optional.empty();
    }

    @Override
    public TableState fresh() {
        return term.state();
    }

    @Override
    public void reportDamagedRun(long indexId, String location) {
        // Its files are searched instead, and the next lookup reports it.
    }

    @Override
    public ReadWorkers readWorkers() {
        return this;
    }

    @Override
    public int count() {
        return term.board().workers().size();
    }

    @Override
    public <R> Optional<R> tryRun(Task<R> task, int number) {
        return Optional.of(job.await(job.run(task, new TaskGroup(Lane.UPKEEP, true))));
    }
}
