package io.tidemark.engine.index;

import io.tidemark.core.Signal;
import io.tidemark.engine.build.DebtPayer;
import io.tidemark.engine.build.IndexTasks;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.verify.DuplicateReport;
import io.tidemark.timeline.state.Index;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Runs the jobs that each index has for life: paying its debt, merging and repairing its runs, and counting duplicate keys. */
public final class IndexJobs {
    private static final Duration PAUSE = Duration.ofMillis(500);

    private record Jobs(RunUpkeep runs, List<Signal.Watch> watches) {}

    private final Term term;
    private final KeptEntries entries;
    private final Map<Long, Jobs> byIndex = new TreeMap<>();

    public IndexJobs(Term term, KeptEntries entries) {
        this.entries = entries;
        this.term = term;
    }

    public void start() {
        term.changes().watch(this::followIndexes);
    }

    public void purgeRuns(Effort effort) {
        List<RunUpkeep> indexes = all().stream().map(Jobs::runs).toList();
        if (effort == Effort.PURGE) {
            new IndexPurge(term, indexes).run();
        } else {
            indexes.forEach(runs -> runs.purge(effort, _ -> false));
        }
    }

    private synchronized void followIndexes() {
        for (long id : List.copyOf(byIndex.keySet())) {
            if (!is(id, _ -> true)) {
                Objects.requireNonNull(byIndex.remove(id)).watches().forEach(Signal.Watch::close);
            }
        }
        term.state().indexes().values().stream()
                .filter(Index::maintained)
                .forEach(index -> byIndex.computeIfAbsent(index.id(), _ -> jobsOf(index)));
    }

    private synchronized List<Jobs> all() {
        return List.copyOf(byIndex.values());
    }

    private Jobs jobsOf(Index index) {
        long id = index.id();
        String subject = " index " + index.name() + " of table " + term.state().name();
        DebtPayer debt = new DebtPayer(term, index.spec());
        RunUpkeep runs = new RunUpkeep(term, index.spec(), entries);
        RunRepair repair = new RunRepair(term, id);
        DuplicateReport duplicates =
                new DuplicateReport(term, id, damage -> IndexTasks.reportDamage(term, id, damage.location()));
        // From the end of the backfill to the final check, the build pays.
        BooleanSupplier owes = () -> is(
                id,
                now -> !now.coverage().debt().isEmpty()
                        && (now.ready() || !now.backfill().finished()));
        return new Jobs(
                runs,
                List.of(
                        term.whenever("Paying the debt of" + subject, owes, PAUSE, debt::payInBackground),
                        term.whenever("Merging" + subject, () -> is(id, runs::mayNeedMerges), PAUSE, runs::startMerges),
                        term.whenever(
                                "Repairing" + subject,
                                () -> is(id, now -> RunRepair.firstDamaged(now).isPresent()),
                                PAUSE,
                                repair::repairNext),
                        term.whenever(
                                "Counting the duplicates of" + subject, duplicates::due, PAUSE, duplicates::attempt)));
    }

    private boolean is(long id, Predicate<Index> test) {
        Index index = term.state().indexes().get(id);
        return index != null && index.maintained() && test.test(index);
    }
}
