package io.tidemark.engine.cleanup;

import io.tidemark.engine.job.Term;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.Stamp;
import io.tidemark.timeline.state.TableState;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * Decides which instants and uploads have had their time. A period has passed only when {@link InstantAges} say so, and the
 * records' stamps too where they tell an age.
 */
record RetentionInquiry(Term term, InstantAges ages) {
    /** What expiry takes, in place of two numbers. */
    static final class Proof {
        final long horizon;
        final long voidBefore;

        private Proof(long horizon, long voidBefore) {
            this.horizon = horizon;
            this.voidBefore = voidBefore;
        }
    }

    Proof prove(TableState state, Retention retention, long furthestHorizon) {
        return new Proof(nextHorizon(state, retention, furthestHorizon), nextVoidBefore(state, retention));
    }

    private long nextHorizon(TableState state, Retention retention, long furthest) {
        long byStamps = lastEventIfAhead(state)
                .or(() -> lastDurableFor(retention.instantSeconds(), state::lastStampedBy))
                .orElse(0L);
        long oldEnough = ages.lastOlderThan(retention.instantSeconds(), Math.min(byStamps, furthest));
        // A horizon is always an event, so that a read by time finds one.
        Long event = state.history().floorKey(new Replacements(term.node(), state).limit(oldEnough));
        return event == null ? state.horizon() : event;
    }

    /** After the clock was set back its stamp tells no age, and an idle table gets no other, so the measured ages decide alone. */
    private Optional<Long> lastEventIfAhead(TableState state) {
        return state.lastStampedBy(Long.MAX_VALUE)
                .filter(last -> last.timeMillis() > term.scheduler().nowMillis())
                .map(Stamp::instant);
    }

    private long nextVoidBefore(TableState state, Retention retention) {
        long byStamps = lastDurableFor(retention.requestSeconds(), state.ledger()::lastMarkBy)
                .orElse(0L);
        Long mark = state.ledger().marks().floorKey(ages.lastOlderThan(retention.requestSeconds(), byStamps));
        return mark == null ? state.ledger().voidBefore() : mark;
    }

    /**
     * Until its put has landed, the instant before it is still the latest, and writers begin on that one. A batch is
     * stamped before its own put, but after those of all earlier batches.
     */
    private Optional<Long> lastDurableFor(long seconds, LongFunction<Optional<Stamp>> lastStampedBy) {
        long limit = term.scheduler().nowMillis() - seconds * 1000;
        return lastStampedBy
                .apply(limit)
                .flatMap(last -> seconds == 0 || term.sequencer().durableBy(last) <= limit
                        ? Optional.of(last)
                        : lastStampedBy.apply(last.timeMillis() - 1))
                .map(Stamp::instant);
    }
}
