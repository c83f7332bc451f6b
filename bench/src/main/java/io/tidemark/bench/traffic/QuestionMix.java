package io.tidemark.bench.traffic;

import io.tidemark.bench.model.Ledger;
import io.tidemark.bench.model.Question;
import io.tidemark.bench.workload.Mix;
import io.tidemark.bench.workload.Postcodes;
import io.tidemark.bench.workload.Workload;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Draws lookups. Keys: 40% written in the last minute, 20% hot, 30% uniform, 10% absent. Postcodes: by their own skew,
 * and one in five a sector. One lookup in five is at an older instant.
 */
public final class QuestionMix {
    private static final Duration RECENT = Duration.ofMinutes(1);

    private final Workload workload;
    private final Ledger ledger;
    private final Duration reach;
    private final long startNanos = System.nanoTime();
    private final AtomicLong draws = new AtomicLong();

    /** @param reach how far back older instants go */
    public QuestionMix(Workload workload, Ledger ledger, Duration reach) {
        this.workload = workload;
        this.ledger = ledger;
        this.reach = reach;
    }

    public Question next(IndexKind kind) {
        double share = Mix.fraction(draw());
        return switch (kind) {
            case KEY, SORTED_KEY, COVERING_KEY -> {
                if (share < 0.4) {
                    yield ledger.recent(RECENT, draw())
                            .map(commit -> keyOfBatch(commit.batch()))
                            .orElseGet(this::uniformKey);
                }
                if (share < 0.6) {
                    yield hotKey();
                }
                yield share < 0.9
                        ? uniformKey()
                        : new Question.Key(Workload.ABSENT_KEYS + Mix.below(draw(), Workload.ABSENT_KEYS / 2));
            }
            case POSTCODE, COVERING_POSTCODE -> {
                int postcode = workload.rows().postcodes().of(anyFirstRow());
                yield share < 0.2 && postcode != Postcodes.NULL
                        ? new Question.Sector(postcode / Postcodes.PER_SECTOR)
                        : new Question.Postcode(postcode);
            }
            case STATUS -> new Question.Status(workload.rows().status(anyFirstRow()));
        };
    }

    /** One of the hundred postcodes whose number of first rows is just above this. */
    public Question postcodeWith(int rows) {
        int rank = Postcodes.rankWithShare((double) rows / workload.shape().rows());
        return new Question.Postcode(Postcodes.ofRank(rank - (int) Mix.below(draw(), Math.min(100, rank / 10 + 1))));
    }

    /** Writers keep replacing these. */
    public Question hotKey() {
        return new Question.Key(workload.hotKey(draw()));
    }

    public Question uniformKey() {
        return new Question.Key(anyFirstRow());
    }

    public Question keyOfBatch(int batch) {
        long serial = workload.firstSerial(batch)
                + Mix.below(draw(), workload.traffic().rowsPerCommit());
        return new Question.Key(workload.keyOf(serial));
    }

    /** Empty for the latest. */
    public OptionalLong nextInstant() {
        if (Mix.fraction(draw()) >= 0.2) {
            return OptionalLong.empty();
        }
        Optional<Ledger.Entry> commit = ledger.recent(reach, draw());
        if (commit.isPresent()) {
            // Half are just before the commit, where none of it may show.
            return OptionalLong.of(commit.get().instant() - (draw() & 1));
        }
        return System.nanoTime() - startNanos < reach.toNanos()
                ? OptionalLong.of(ledger.importInstant())
                : OptionalLong.empty();
    }

    private long anyFirstRow() {
        return Mix.below(draw(), workload.shape().rows());
    }

    private long draw() {
        return Mix.hash(~workload.shape().seed(), draws.getAndIncrement());
    }
}
