package io.tidemark.engine.deletion;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cluster.dispatch.TaskGroup;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.MatchFinder;
import io.tidemark.engine.lookup.Matches;
import io.tidemark.engine.lookup.Probe;
import io.tidemark.engine.lookup.ReadWorkers;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.lookup.TableSource;
import io.tidemark.engine.task.Lane;
import io.tidemark.engine.task.Task;
import io.tidemark.format.partition.FieldTransform;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Deletion;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.RowCondition;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rules files out of a deletion's search, by an index, by their partitions or by their paths. */
final class Candidates implements TableSource, ReadWorkers {

    /** Beyond that the server keeps a run's other files, and the workers search them. */
    private static final MatchFinder.Limits LIMITS = new MatchFinder.Limits(0, 1 << 24);

    private final Term term;
    private final Job job;
    private final TableState state;
    private final Deletion deletion;
    private final Function<DataFile, Optional<Boolean>> unread;
    private final TableReader reader;

    Candidates(Term term, Job job, TableState state, Deletion deletion, @Nullable List<FieldTransform> partitionBy) {
        this.term = term;
        this.job = job;
        this.state = state;
        this.deletion = deletion;
        this.unread = FindMatches.withNoRead(deletion.condition(), partitionBy);
        this.reader = new TableReader(term.node(), this);
    }

    /** The ids of the files that have yet to be searched, in order. */
    Stream<Long> below(long endId) {
        if (!deletion.isByPartitionOf(state.schema())) {
            return byIndex(id -> deletion.searchedBelow() <= id && id < endId)
                    .orElseGet(() -> notRuledOut(endId).map(DataFile::id));
        }
        // An index would be asked for every row of the partitions that go whole.
        Map<Boolean, Set<Long>> byWhole = notRuledOut(endId)
                .collect(Collectors.partitioningBy(
                        file -> unread.apply(file).isPresent(), Collectors.mapping(DataFile::id, Collectors.toSet())));
        Set<Long> open = Objects.requireNonNull(byWhole.get(false));
        return Stream.concat(
                        Objects.requireNonNull(byWhole.get(true)).stream(),
                        byIndex(open::contains).orElseGet(open::stream))
                .sorted();
    }

    private Stream<DataFile> notRuledOut(long endId) {
        return state.retainedFiles(deletion.searchedBelow(), endId)
                .filter(file -> !file.removed() && unread.apply(file).orElse(true));
    }

    private Optional<Stream<Long>> byIndex(LongPredicate among) {
        return probe().flatMap(probe -> find(probe, among)).map(indexed -> indexed.entries().keySet().stream());
    }

    /** Empty if the index leaves too many files to list. */
    private Optional<Matches> find(Probe probe, LongPredicate among) {
        try {
            return Optional.of(new MatchFinder(reader).find(state, state.instant(), probe, among, LIMITS));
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
