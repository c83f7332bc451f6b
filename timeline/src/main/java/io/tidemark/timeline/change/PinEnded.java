package io.tidemark.timeline.change;

import io.tidemark.timeline.state.TableState;

/** Ends a job, finished or not. */
public record PinEnded(long pin) implements Change {
    @Override
    public Verdict decide(TableState state) {
        return Verdict.recordIf(state.pins().containsKey(pin), state);
    }

    @Override
    public void apply(Draft draft) {
        draft.pins = draft.pins.minus(pin);
    }
}
