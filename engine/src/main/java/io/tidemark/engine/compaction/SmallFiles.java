package io.tidemark.engine.compaction;

import io.tidemark.engine.job.Term;
import io.tidemark.format.schema.Partition;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.TableState;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/** Watches how many files wait to be joined. A large lookup opens each of them, and so does every build. */
public final class SmallFiles {
    /** Heavy ingest brings the next round forward. */
    private static final int WORTH_A_ROUND = 512;

    private static final int BACKLOG = 4 * WORTH_A_ROUND;

    private final Term term;

    /** The ids that have been given out since these are at least as many as the files that wait. */
    private volatile long idsAtLastRound;

    private volatile long idsAtLastCount;

    /** Terms may be short, so the files that earlier ones left count as new. */
    public SmallFiles(Term term) {
        this.term = term;
        count();
        this.idsAtLastRound = idsAtLastCount;
    }

    public boolean worthARound() {
        return idsSince(idsAtLastRound) >= WORTH_A_ROUND;
    }

    public void noteRound() {
        idsAtLastRound = term.state().files().nextId();
    }

    /** Cheap, unlike {@link #isBacklog}. */
    public boolean mayBeBacklog() {
        return idsSince(idsAtLastCount) >= BACKLOG;
    }

    /** Only settled files can be joined. Settling may be waiting for the very build whose slots a backlog takes. */
    public boolean isBacklog() {
        return count() >= BACKLOG
                && waiting()
                                .filter(term.state().tail()::isLevelWithLog)
                                .limit(WORTH_A_ROUND)
                                .count()
                        == WORTH_A_ROUND;
    }

    private long idsSince(long id) {
        TableState state = term.state();
        return state.following() == null ? state.files().nextId() - id : 0;
    }

    private long count() {
        long nextId = term.state().files().nextId();
        long count = waiting().limit(BACKLOG).count();
        idsAtLastCount = nextId - count;
        return count;
    }

    /** One small file in a partition waits for nothing. */
    private Stream<DataFile> waiting() {
        Set<Partition> seen = new HashSet<>();
        return of(term).filter(file -> !(file.partition() instanceof Partition partition && seen.add(partition)));
    }

    /** The newest first. */
    static Stream<DataFile> of(Term term) {
        return term.state()
                .files()
                .newestFirst(FileQuery.with(FileTrait.NOT_IMPORTED).and(CompactionPlan.smallFiles(term.settings())))
                .filter(file -> !file.removed() && CompactionPlan.joinable(file, term.settings()));
    }
}
