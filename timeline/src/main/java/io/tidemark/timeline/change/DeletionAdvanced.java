package io.tidemark.timeline.change;

import io.tidemark.timeline.state.Deletion;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Objects;

/** A deletion has searched the files below an id. */
public record DeletionAdvanced(long pin, long below, List<Deletion.Found> found) implements Change {

    @Override
    public Verdict decide(TableState state) {
        Checks.pin(state, pin);
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        Pin held = Checks.pin(draft.before, pin);
        draft.pins = draft.pins.plus(
                pin, held.with(Objects.requireNonNull(held.deletion()).searched(below, found)));
    }
}
