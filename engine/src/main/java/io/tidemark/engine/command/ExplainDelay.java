package io.tidemark.engine.command;

import io.tidemark.core.Since;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Asks whether workers keep dying under a task of the table, which only its sequencer knows. */
@Since(6)
public record ExplainDelay() implements SequencerRequest<ExplainDelay.Explanation> {
    public record Explanation(@Nullable String reason) {}

    @Override
    public Explanation answer(Leadership leader) {
        return new Explanation(
                leader.term().board().delayOf(leader.term().state().id()).orElse(null));
    }

    @Override
    public Class<Explanation> replyType() {
        return Explanation.class;
    }

    /** A status is shown without the reason rather than late. */
    @Override
    public Duration timeout() {
        return Duration.ofMillis(300);
    }

    @Override
    public boolean repeatable() {
        return false;
    }
}
