package io.tidemark.engine.index;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.index.ExpiredRows.RunOfIndex;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Takes every erased row out of a table's indexes, and rewrites as little as it can. */
record IndexPurge(Term term, List<RunUpkeep> indexes) {
    private static final int PARALLEL_INDEXES = 8;

    /** The files that have taken the place of expired ones can be compared only once they have their entries. */
    private static final Duration WAIT_FOR_DEBT = Duration.ofSeconds(30);

    void run() {
        // Dead rows go first, or their entries would vouch for those of expired files.
        indexes.forEach(runs -> runs.purge(Effort.PURGE, stored -> suitsSieve(runs, stored)));
        TableState before = term.state();
        if (before.indexes().values().stream()
                .anyMatch(index ->
                        ExpiredRows.runsToScreen(before, index).findAny().isPresent())) {
            term.awaitCondition(
                    WAIT_FOR_DEBT, () -> hasEntriesBelow(before.files().nextId()));
            siftExpiredRows();
        }
        indexes.forEach(runs ->
                runs.purge(Effort.PURGE, stored -> stored.screenedAt() != null && isNewSince(before, runs, stored)));
    }

    private boolean suitsSieve(RunUpkeep runs, StoredRun stored) {
        TableState state = term.state();
        return state.indexes().get(runs.indexId()) instanceof Index index && RunSieve.suits(state, index, stored);
    }

    private static boolean isNewSince(TableState before, RunUpkeep runs, StoredRun stored) {
        return before.indexes().get(runs.indexId()) instanceof Index index
                && stored.id() >= index.coverage().nextRunId();
    }

    private boolean hasEntriesBelow(long fileId) {
        return term.state().indexes().values().stream()
                .filter(Index::ready)
                .noneMatch(index -> index.coverage().debt().stream()
                        .findFirst()
                        .filter(first -> first < fileId)
                        .isPresent());
    }

    private void siftExpiredRows() {
        TableState screened;
        Map<RunOfIndex, long[]> erased;
        try (Job job = Job.pinned(term, Pin.Kind.INDEX, Duration.ZERO)) {
            screened = job.snapshot();
            erased = ExpiredRows.erasedIn(term, job);
        } catch (DamagedObjectException damage) {
            // The runs are rewritten whole, which has a damaged one repaired.
            return;
        }
        long expiredFiles = ExpiredRows.filesExpiredIn(screened);
        term.scheduler().map(indexes, PARALLEL_INDEXES, runs -> {
            erased.forEach((name, ordinals) -> {
                if (name.index() == runs.indexId()
                        && screened.index(name.index()).coverage().runs().get(name.run()) instanceof StoredRun stored) {
                    runs.sift(stored, sieve -> sieve.eraseExpiredRows(ordinals, expiredFiles));
                }
            });
            return runs;
        });
    }
}
