package io.tidemark.timeline.change;

import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.TailPack;

/** The keys of consecutive commits now have a copy in one object. Packs never overlap. */
public record KeysPacked(long pin, TailPack pack) implements Change {
    @Override
    public Verdict decide(TableState state) {
        Checks.pin(state, pin);
        return Verdict.recordIf(
                state.tail().commits().containsKey(pack.first())
                        && !state.tail().packedIn(pack.first(), pack.last()),
                state);
    }

    @Override
    public void apply(Draft draft) {
        draft.tail = draft.tail.plus(pack);
    }
}
