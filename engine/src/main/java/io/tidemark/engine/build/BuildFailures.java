package io.tidemark.engine.build;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cluster.dispatch.TaskGroup;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Run;
import io.tidemark.store.health.Standing;
import io.tidemark.timeline.change.IndexFailed;
import io.tidemark.timeline.change.PieceReplaced;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Segment;
import io.tidemark.timeline.state.TableState;
import java.util.List;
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
                .ifPresent(location -> sortPiecesAgain(term.confirmedState(), location, setback));
        inquiry.proveLasting(setback).ifPresent(this::fail);
        throw setback;
    }

    private void onDamage(DamagedObjectException damage) {
        TableState state = term.confirmedState();
        state.retainedLives(damage.location())
                .map(DataFile::source)
                .findFirst()
                .flatMap(file -> inquiry.proveLost(file, damage))
                .ifPresent(this::fail);
        sortPiecesAgain(state, damage.location(), damage);
    }

    private void sortPiecesAgain(TableState state, String location, TidemarkException damage) {
        for (Segment segment : state.index(index.id()).backfill().segments().values()) {
            segment.pieces().values().stream()
                    .filter(piece -> IndexTasks.holds(piece.run(), location))
                    .findFirst()
                    .ifPresent(piece -> sortAgain(segment, piece, damage));
        }
    }

    /**
     * The merged ranges stay too, unless the piece has lost a file and so would number its rows differently, or has to be
     * sorted in steps.
     */
    private void sortAgain(Segment segment, Segment.Piece piece, TidemarkException damage) {
        LOG.warn("Sorting a piece again. {}", damage.getMessage());
        try (Job job = Job.backfilling(term, index.id())) {
            TableState state = term.confirmedState();
            // Erasure may have reset the segment meanwhile.
            if (!(state.index(index.id()).backfill().segments().get(segment.fromId()) instanceof Segment current)) {
                return;
            }
            List<DataFile> files =
                    state.retainedFiles(piece.fromId(), piece.toId()).toList();
            if (piece.partial()
                    || (files.size() == 1 && piece.run().shards().size() > 1)
                    || files.size() != piece.run().fileIds().length) {
                SoundPieces.keep(term, index.id(), current, other -> other.fromId() != piece.fromId());
                return;
            }
            Run run =
                    job.await(IndexTasks.index(job, new TaskGroup(Lane.BUILD), index, files, IndexFiles.Purpose.PIECE));
            term.record(new PieceReplaced(
                    index.id(), segment.fromId(), new Segment.Piece(piece.fromId(), piece.toId(), run)));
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
