package io.tidemark.timeline.change;

import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;

/** The first record of every log. */
public record TableCreated(TableHeader header) implements Change {
    @Override
    public Verdict decide(TableState state) {
        return Verdict.recordIf(state.instant() == 0, state);
    }

    @Override
    public void apply(Draft draft) {
        draft.header = header;
        draft.note(Event.Kind.CREATE, header.name());
    }
}
