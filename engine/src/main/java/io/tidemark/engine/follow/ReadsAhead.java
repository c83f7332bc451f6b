package io.tidemark.engine.follow;

import io.tidemark.core.SharedRuns;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.timeline.change.SnapshotsFollowed;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the follower does for the reads that run ahead of it. Their snapshots must be recorded by the very steps that they took, and the
 * source may expire those before the next round. So it looks at the source as soon as a read has, and keeps that head and its evidence.
 */
final class ReadsAhead {
    private static final Logger LOG = LoggerFactory.getLogger(ReadsAhead.class);
    private static final Duration EXPECTED_FOR = Duration.ofSeconds(10);

    private final Term term;
    private final GivenNames names = new GivenNames();
    private final Consumer<SourceHead> readEvidence;
    private final SharedRuns<Boolean> looks;
    private volatile long askedNanos;
    private volatile @Nullable SourceHead kept;

    ReadsAhead(Term term, Consumer<SourceHead> readEvidence) {
        this.term = term;
        this.readEvidence = readEvidence;
        this.looks = new SharedRuns<>(term.scheduler(), () -> attempt(this::look));
        this.askedNanos = term.scheduler().nanoTime() - EXPECTED_FOR.toNanos();
    }

    /** See {@link GivenNames#giveToARead}. */
    boolean giveNames(Map<Long, String> wanted) {
        askedNanos = term.scheduler().nanoTime();
        TableState state = term.state();
        boolean anyNew = !names.hasAll(wanted.keySet());
        boolean given = names.giveToARead(state, wanted);
        if (given && anyNew) {
            var _ = looks.next();
        }
        return given;
    }

    /** Begins to secure the names of a record's snapshots, and returns the step that waits for that and gives the record. */
    Supplier<SnapshotsFollowed> beginToName(SnapshotsFollowed change) {
        TableState state = term.state();
        return state.header().level() < SnapshotsFollowed.LEVEL_OF_CLAIMS
                ? () -> names.giveTo(change, term.state())
                : new RecordedNames(term.scheduler(), new NameClaims(term.node().store(), state.paths()), state, change)
                        ::await;
    }

    /** Whether reads are likely to wait for evidence that the follower has begun to read. */
    boolean areExpected() {
        return term.scheduler().since(askedNanos).compareTo(EXPECTED_FOR) < 0;
    }

    /** The last head that had turns which reads can name. A look that begins after this call is no older. */
    synchronized Optional<SourceHead> keptHead() {
        if (kept instanceof SourceHead head
                && Continuity.nameable(term.state(), head).isEmpty()) {
            kept = null;
        }
        return Optional.ofNullable(kept);
    }

    private void look() {
        SourceHead head = term.node()
                .sources()
                .look(Objects.requireNonNull(term.state().following()).source())
                .seenBy(term.state());
        if (!Continuity.nameable(term.state(), head).isEmpty()) {
            keep(head);
            term.scheduler().start(() -> attempt(() -> readEvidence.accept(head)));
        }
    }

    private synchronized void keep(SourceHead head) {
        kept = head;
    }

    private static boolean attempt(Runnable work) {
        try {
            work.run();
            return true;
        } catch (TidemarkException e) {
            LOG.debug("The follower reads this in its next round, and reports what lasts. {}", e.getMessage());
            return false;
        }
    }
}
