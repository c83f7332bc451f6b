package io.tidemark.engine.verify;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.liveness.Liveness;
import io.tidemark.engine.liveness.LoggedDeletes;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.DuplicatesCounted;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.DistinctKeys;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.Tail;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts and records the duplicates of a first import, once a record-key index is ready. Upserted files have none, so it
 * leaves them out, and for the others their vectors and the delete log tell which rows are dead.
 */
public final class DuplicateReport {
    private static final Logger LOG = LoggerFactory.getLogger(DuplicateReport.class);
    private static final Duration PAUSE_AFTER_DAMAGE = Duration.ofSeconds(5);
    private static final int FILES_WORTH_A_NOTE = 4096;

    private final Term term;
    private final long indexId;
    private final Predicate<DamagedObjectException> reportRun;

    /** @param reportRun returns whether the damage is to a run of the index, which is then rebuilt */
    public DuplicateReport(Term term, long indexId, Predicate<DamagedObjectException> reportRun) {
        this.reportRun = reportRun;
        this.term = term;
        this.indexId = indexId;
    }

    public boolean due() {
        TableState state = term.state();
        return state.indexes().get(indexId) instanceof Index index && isUncounted(state, index);
    }

    private static boolean isUncounted(TableState state, Index index) {
        return index.ready()
                && index.duplicateKeys() == null
                && index.spec().terms().identifyRowsOf(state.schema())
                // The first import may be yet to come.
                && !Committed.neverWritten(state);
    }

    /** Whether some count waits for a round of settling, however few its keys. */
    public static boolean awaitsSettling(TableState state) {
        return state.indexes().values().stream()
                .anyMatch(index -> isUncounted(state, index) && missesWrites(state, index));
    }

    /** A write from before the index was ready may have replaced the rows that shared its key. */
    private static boolean missesWrites(TableState state, Index index) {
        return state.tail().unsettledBy(index.outcome())
                && state.filesAt(state.instant(), FileTrait.NOT_UPSERTED)
                        .findAny()
                        .isPresent();
    }

    /** Does nothing while the count has to wait for entries, for settling or for workers. */
    public void attempt() {
        TableState state = term.state();
        // The count of a dropped index would hold up its cleanup.
        try (var _ = term.scheduler().bound(this::wanted)) {
            if (fitsOneTask(state)) {
                countIn(state, null);
            } else if (term.board().slots() > 0 && countable(state)) {
                try (Job job = Job.pinned(term, Pin.Kind.READ, Term.PATIENCE)) {
                    countIn(job.snapshot(), BoardSurveyors.unasked(term, job.snapshot(), this::wanted));
                }
            }
        } catch (DamagedObjectException damage) {
            if (reportRun.test(damage)) {
                return;
            }
            // Cleanup may have overtaken a count with no pin. But lasting damage should not fill the log.
            term.lifetime().pause(PAUSE_AFTER_DAMAGE);
            if (due()) {
                throw damage;
            }
        }
    }

    /** Spares those who ask about a large table's keys a pass over its files. */
    public static void noteIfAllUpserted(Term term) {
        TableState state = term.state();
        if (state.schema().keyed()
                && state.files().live().files() > FILES_WORTH_A_NOTE
                && !DistinctKeys.areNoted(state)
                && !DistinctKeys.areInDoubt(state)) {
            term.record(TableAltered.notingDistinctKeys(state.instant(), state));
        }
    }

    private boolean wanted() {
        return term.lifetime().alive() && due();
    }

    /** The table may have too many to list. */
    private static Stream<DataFile> searched(TableState state) {
        return state.filesAt(state.instant(), FileTrait.NOT_UPSERTED).filter(state.tail()::isPastOwnCommit);
    }

    private boolean fitsOneTask(TableState state) {
        return searched(state)
                .gather(Gatherers.scan(() -> 0L, (rows, file) -> rows + file.rows()))
                .allMatch(rows -> rows <= term.settings().taskRows());
    }

    private static Stream<DataFile> searchedAmong(Set<Long> ids, TableState state) {
        return ids.stream()
                .flatMap(id -> Stream.ofNullable(state.file(id)))
                .filter(file -> file.visibleAt(state.instant())
                        && !file.upserted()
                        && state.tail().isPastOwnCommit(file));
    }

    /** It is asked twice a second while the count waits, so the pass over all files comes last. */
    private boolean countable(TableState state) {
        Index index = state.index(indexId);
        return index.coverage().runs().values().stream()
                        .allMatch(stored -> stored.damaged().isEmpty())
                && !missesWrites(state, index)
                && DuplicateKeys.haveEntries(searchedAmong(index.coverage().debt(), state), index)
                && Stream.concat(searchedAmong(state.tail().log().behind().keySet(), state), searched(state))
                        .noneMatch(file -> lags(state.tail(), file));
    }

    /** Whether the log may lack rows of it that the settled commits have superseded. */
    private static boolean lags(Tail tail, DataFile file) {
        return !tail.between(tail.log().settledThrough(file), tail.log().through())
                .isEmpty();
    }

    private void countIn(TableState state, @Nullable Surveyors workers) {
        if (!countable(state)) {
            return;
        }
        Readers readers = Readers.of(term.node());
        LoggedDeletes log =
                new LoggedDeletes(List.copyOf(state.tail().log().runs().values()), state.instant());
        long[] ids = searched(state).mapToLong(DataFile::id).toArray();
        long count = new DuplicateKeys(
                        readers,
                        new Surveys(term.scheduler(), workers),
                        state,
                        state.instant(),
                        new Liveness(readers, state.schema().keyColumns(), log),
                        state.index(indexId))
                .countAmong(ids);
        term.record(new DuplicatesCounted(indexId, count));
        if (count == 0 && ids.length > 0 && !DistinctKeys.areNoted(state)) {
            // The count goes with its index.
            term.record(TableAltered.notingDistinctKeys(state.instant(), state));
        }
        if (count > 0) {
            LOG.warn("In table {}, {} imported rows repeat the record key of another", state.name(), count);
        }
    }
}
