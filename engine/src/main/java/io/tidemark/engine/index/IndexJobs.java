package io.tidemark.engine.index;

import io.tidemark.engine.build.Build;
import io.tidemark.engine.build.DebtPayer;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.verify.DuplicateReport;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.timeline.state.Index;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Keeps the jobs of each index running: its build, its debt and its merges. */
public final class IndexJobs {
    private static final Duration INTERVAL = Duration.ofMillis(500);

    private record Jobs(IndexSpec index, Build build, RunUpkeep runs) {}

    private final Term term;
    private final KeptEntries entries;
    private final Map<Long, Jobs> byIndex = new TreeMap<>();

    public IndexJobs(Term term, KeptEntries entries) {
        this.entries = entries;
        this.term = term;
    }

    /** Starts the jobs of indexes that have none. Each job stops by itself when its index has failed or is gone. */
    public synchronized void startMissing() {
        byIndex.keySet().removeIf(id -> !is(id, Index::maintained));
        term.state().indexes().values().stream()
                .filter(Index::maintained)
                .forEach(index -> byIndex.computeIfAbsent(index.id(), id -> start(index)));
    }

    /** The indexes whose builds are closing. */
    public List<IndexSpec> closing() {
        return all().stream()
                .filter(jobs -> jobs.build().closing())
                .map(Jobs::index)
                .toList();
    }

    public void purgeRuns(Effort effort) {
        all().forEach(jobs -> jobs.runs().purge(effort));
    }

    private synchronized List<Jobs> all() {
        return List.copyOf(byIndex.values());
    }

    private Jobs start(Index index) {
        long id = index.id();
        DebtPayer debt = new DebtPayer(term, index.spec());
        Jobs jobs =
                new Jobs(index.spec(), new Build(term, index.spec(), debt), new RunUpkeep(term, index.spec(), entries));
        String subject = " index " + index.name() + " of table " + term.state().name();
        DuplicateReport duplicates = new DuplicateReport(term, id);
        term.lifetime()
                .repeatWhile(() -> is(id, Index::building) || duplicates.due(), "Building" + subject, INTERVAL, () -> {
                    if (is(id, Index::building)) {
                        jobs.build().run();
                    }
                    if (duplicates.due()) {
                        duplicates.step();
                    }
                });
        term.lifetime()
                .repeatWhile(
                        () -> is(id, Index::maintained),
                        "Paying the debt of" + subject,
                        INTERVAL,
                        debt::payInBackground);
        term.lifetime()
                .repeatWhile(() -> is(id, Index::maintained), "Merging" + subject, INTERVAL, jobs.runs()::startMerges);
        return jobs;
    }

    private boolean is(long id, Predicate<Index> test) {
        Index index = term.state().indexes().get(id);
        return index != null && test.test(index);
    }
}
