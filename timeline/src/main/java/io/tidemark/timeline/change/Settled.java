package io.tidemark.timeline.change;

import io.tidemark.timeline.state.TableState;
import java.util.List;

/** Only in logs of version 0.1.0, whose rounds of settling wrote vectors: the end of such a round. */
public record Settled(long pin, long through) implements Change {
    @Override
    public Verdict decide(TableState state) {
        throw new UnsupportedOperationException("It is only replayed");
    }

    @Override
    public void apply(Draft draft) {
        new DeletesLogged(pin, through, List.of(), List.of()).apply(draft);
        draft.tail = draft.tail.folded(through, draft.tail.log().fileIds());
    }
}
