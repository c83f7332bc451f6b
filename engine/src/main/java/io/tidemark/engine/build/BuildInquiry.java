package io.tidemark.engine.build;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.job.ReadFaults;
import io.tidemark.engine.job.Term;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.timeline.state.Backfill;
import io.tidemark.timeline.state.Index;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides that a build cannot succeed. Failing an index is final, so it takes more than the word of the workers that happen
 * to be there.
 */
final class BuildInquiry {
    private static final int LEAST_ATTEMPTS = 3;

    /** By then every running worker has found this server. */
    private static final Duration PATIENCE_WITH_A_REFUSAL = Duration.ofSeconds(10);

    /** By then a worker that was restarting is back. */
    private static final Duration PATIENCE_WITH_THE_UNEXPLAINED = Duration.ofMinutes(1);

    /** By then a change of keys or of policies has spread. */
    private static final Duration PATIENCE_WITH_A_DENIAL = Duration.ofMinutes(1);

    private record Progress(Backfill backfill, Optional<Long> oldestDebt) {}

    /** What failing a build takes, in place of an error. */
    static final class Proof {
        private final TidemarkException cause;

        private Proof(TidemarkException cause) {
            this.cause = cause;
        }

        String reason() {
            return cause.getMessage();
        }
    }

    private final Term term;
    private final IndexSpec index;
    private @Nullable Progress stuckAt;
    private long stuckSinceNanos;
    private int attempts;

    BuildInquiry(Term term, IndexSpec index) {
        this.term = term;
        this.index = index;
    }

    /** Counts one failed attempt. */
    Optional<Proof> proveLasting(TidemarkException setback) {
        boolean lasting = switch (setback.code()) {
            case INVALID, TOO_LARGE, UNAUTHORIZED ->
                stuckFor(
                        StoreFault.is(StoreFault.Kind.DENIED, setback)
                                ? PATIENCE_WITH_A_DENIAL
                                : PATIENCE_WITH_A_REFUSAL);
            case INTERNAL -> stuckFor(PATIENCE_WITH_THE_UNEXPLAINED);
            default -> {
                stuckAt = null;
                yield false;
            }
        };
        return lasting ? Optional.of(new Proof(setback)) : Optional.empty();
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

    /** Reads what the workers did: the indexed columns of one file. Throws if they can be read, or may be again soon. */
    Optional<Proof> proveLost(ParquetSource file, DamagedObjectException damage) {
        return confirm(file, damage) ? Optional.of(new Proof(damage)) : Optional.empty();
    }

    private boolean confirm(ParquetSource file, DamagedObjectException damage) {
        if (isLost(file)) {
            // Its source or cleanup may have taken the file meanwhile.
            term.lostFiles().explain(file.location());
            return term.confirmedState()
                    .retainedLives(file.location())
                    .anyMatch(retained -> retained.source().equals(file));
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
}
