package io.tidemark.engine.build;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cluster.dispatch.TaskGroup;
import io.tidemark.engine.cluster.rpc.Failure;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.ReadFaults;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Run;
import io.tidemark.store.health.Standing;
import io.tidemark.timeline.change.IndexFailed;
import io.tidemark.timeline.change.PieceReplaced;
import io.tidemark.timeline.state.Backfill;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Segment;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what a failed attempt at a build means. Failing an index is final, so it takes more than the word of the
 * workers that happen to be there.
 */
final class BuildFailures {
    private static final Logger LOG = LoggerFactory.getLogger(BuildFailures.class);
    private static final int LEAST_ATTEMPTS = 3;

    /** By then every running worker has found this server. */
    private static final Duration PATIENCE_WITH_A_REFUSAL = Duration.ofSeconds(10);

    /** By then a worker that was restarting is back. */
    private static final Duration PATIENCE_WITH_THE_UNEXPLAINED = Duration.ofMinutes(1);

    /** By then a change of keys or of policies has spread. */
    private static final Duration PATIENCE_WITH_A_DENIAL = Duration.ofMinutes(1);

    private record Progress(Backfill backfill, Optional<Long> oldestDebt) {}

    private final Term term;
    private final IndexSpec index;
    private @Nullable Progress stuckAt;
    private long stuckSinceNanos;
    private int attempts;

    BuildFailures(Term term, IndexSpec index) {
        this.term = term;
        this.index = index;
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
        boolean lasting = switch (setback.code()) {
            case INVALID, TOO_LARGE, UNAUTHORIZED ->
                stuckFor(mayBeADenial(setback) ? PATIENCE_WITH_A_DENIAL : PATIENCE_WITH_A_REFUSAL);
            case INTERNAL -> stuckFor(PATIENCE_WITH_THE_UNEXPLAINED);
            default -> {
                stuckAt = null;
                yield false;
            }
        };
        if (lasting) {
            fail(setback);
        }
        throw setback;
    }

    /** An older worker does not say what kind its refusal is of. */
    private boolean mayBeADenial(TidemarkException setback) {
        return StoreFault.is(StoreFault.Kind.DENIED, setback)
                || (setback.code() == ErrorCode.INVALID
                        && term.state().header().level() < FeatureLevel.declaredOn(Failure.Cause.class));
    }

    /** Faults with progress between them are unrelated, and don't add up. */
    private boolean stuckFor(Duration patience) {
        Index current = term.state().index(index.id());
        Progress progress = new Progress(
                current.backfill(), current.coverage().debt().stream().findFirst());
        if (!progress.equals(stuckAt)) {
            stuckAt = progress;
            stuckSinceNanos = term.scheduler().nanoTime();
            attempts = 0;
        }
        return ++attempts >= LEAST_ATTEMPTS
                && term.scheduler().since(stuckSinceNanos).compareTo(patience) >= 0;
    }

    private void onDamage(DamagedObjectException damage) {
        TableState state = term.confirmedState();
        state.retainedLives(damage.location())
                .map(DataFile::source)
                .findFirst()
                .ifPresent(file -> confirm(file, damage));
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

    /** Reads what the workers did: the indexed columns of one file. */
    private void confirm(ParquetSource file, DamagedObjectException damage) {
        if (isLost(file)) {
            // Cleanup may have taken the file meanwhile.
            if (term.confirmedState()
                    .retainedLives(file.location())
                    .anyMatch(retained -> retained.source().equals(file))) {
                fail(damage);
            }
            return;
        }
        stuckAt = null;
        term.lifetime().pause(PATIENCE_WITH_A_REFUSAL);
        throw ErrorCode.UNAVAILABLE.error("The server can read a file that no worker can. " + damage.getMessage());
    }

    /** Throws a fault that may pass. */
    private boolean isLost(ParquetSource file) {
        Runnable read = () -> index.entries(term.node().parquet().open(file)).run(_ -> {});
        try {
            read.run();
            return false;
        } catch (TidemarkException here) {
            if (StoreFault.is(StoreFault.Kind.DENIED, here) || here.code() == ErrorCode.INVALID) {
                if (stuckFor(PATIENCE_WITH_A_DENIAL)) {
                    return true;
                }
                throw here;
            }
            return here.code() != ErrorCode.UNAVAILABLE
                    || term.readFaults()
                            .damageIn(
                                    term.state(),
                                    file.location(),
                                    Set.of(file.location()),
                                    ReadFaults.Patience.OF_A_LOSS,
                                    read)
                            .isPresent();
        }
    }

    private void fail(TidemarkException cause) {
        TableState state = term.state();
        LOG.warn("Index {} of table {} failed: {}", state.index(index.id()).name(), state.name(), cause.getMessage());
        term.record(new IndexFailed(index.id(), cause.getMessage()));
    }
}
