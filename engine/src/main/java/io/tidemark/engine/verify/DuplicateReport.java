package io.tidemark.engine.verify;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.job.Term;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.DuplicatesCounted;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds and records the duplicates of a first import, once a record-key index is ready. */
public final class DuplicateReport {
    private static final Logger LOG = LoggerFactory.getLogger(DuplicateReport.class);
    private static final Duration PAUSE_AFTER_DAMAGE = Duration.ofSeconds(5);

    private final Term term;
    private final long indexId;
    private @Nullable DuplicateSearch search;

    public DuplicateReport(Term term, long indexId) {
        this.term = term;
        this.indexId = indexId;
    }

    public boolean due() {
        TableState state = term.state();
        Index index = state.indexes().get(indexId);
        return index != null
                && index.ready()
                && index.duplicateKeys() == null
                && state.schema().isKey(index.spec().columns())
                // The first import may be yet to come.
                && !Committed.neverWritten(state);
    }

    /** Does a little of the work. The pauses between calls keep its load low. */
    public void step() {
        TableState state = term.state();

        DuplicateSearch running = search == null ? new DuplicateSearch(term.node(), state.index(indexId)) : search;
        search = running;
        try (var _ = term.scheduler().bound(term.lifetime()::alive)) {
            running.step(state, BoardSurveyors.ifWorthwhile(term.node(), term.board(), term.lifetime(), state))
                    .ifPresent(this::record);
        } catch (DamagedObjectException damage) {
            // Cleanup may have overtaken the step. But lasting damage should not fill the log.
            term.lifetime().pause(PAUSE_AFTER_DAMAGE);
            if (due()) {
                throw damage;
            }
        }
    }

    private void record(long count) {
        search = null;
        term.record(new DuplicatesCounted(indexId, count));
        if (count > 0) {
            LOG.warn(
                    "In table {}, {} imported rows repeat the record key of another",
                    term.state().name(),
                    count);
        }
    }
}
