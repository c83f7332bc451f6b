package io.tidemark.timeline.change;

import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Objects;

/** Ends a deletion with no effect. The ledger forgets in time when it failed, but keeps for good that it did. */
public record DeletionFailed(long pin) implements Change {

    @Override
    public Verdict decide(TableState state) {
        Checks.pin(state, pin);
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        String name =
                Objects.requireNonNull(Checks.pin(draft.before, pin).deletion()).nameOfFailure();
        draft.ledger = draft.ledger.rejecting(name, draft.instant).voiding(List.of(name), draft.instant);
        draft.pins = draft.pins.minus(pin);
    }
}
