package io.tidemark.engine.build;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.store.health.Standing;
import io.tidemark.timeline.change.IndexFailed;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Segment;
import io.tidemark.timeline.state.TableState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Acts on a failed attempt at a build. */
final class BuildFailures {
    private static final Logger LOG = LoggerFactory.getLogger(BuildFailures.class);

    private final Term term;
    private final IndexSpec index;
    private final BuildInquiry inquiry;

    BuildFailures(Term term, IndexSpec index) {
        this.term = term;
        this.index = index;
        this.inquiry = new BuildInquiry(term, index);
    }

    /** Fails the index, or prepares the next attempt. Throws what is to be logged. */
    void meet(TidemarkException setback) {
        if (setback instanceof DamagedObjectException damage) {
            onDamage(damage);
            return;
        }
        StoreFault.unreadIn(setback)
                .filter(location -> term.node().store().health().standingOf(location) == Standing.AWAY)
                .ifPresent(location -> sortPiecesAgain(location, setback));
        inquiry.proveLasting(setback).ifPresent(this::fail);
        throw setback;
    }

    private void onDamage(DamagedObjectException damage) {
        term.confirmedState()
                .retainedLives(damage.location())
                .map(DataFile::source)
                .findFirst()
                .flatMap(file -> inquiry.proveLost(file, damage))
                .ifPresent(this::fail);
        sortPiecesAgain(damage.location(), damage);
    }

    private void sortPiecesAgain(String location, TidemarkException damage) {
        try (Job job = Job.backfilling(term, index.id())) {
            for (Segment segment : term.confirmedState()
                    .index(index.id())
                    .backfill()
                    .segments()
                    .values()) {
                segment.pieces().values().stream()
                        .filter(piece -> IndexTasks.holds(piece.run(), location))
                        .findFirst()
                        .ifPresent(piece -> {
                            LOG.warn("Sorting a piece again. {}", damage.getMessage());
                            new PieceRenewal(term, job, index).sortAgain(segment, piece);
                        });
            }
        } catch (TidemarkException setback) {
            meet(setback);
        }
    }

    private void fail(BuildInquiry.Proof proof) {
        TableState state = term.state();
        LOG.warn("Index {} of table {} failed: {}", state.index(index.id()).name(), state.name(), proof.reason());
        term.record(new IndexFailed(index.id(), proof.reason()));
    }
}
