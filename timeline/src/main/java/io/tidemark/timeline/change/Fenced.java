package io.tidemark.timeline.change;

import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;

/** A server takes over as sequencer. The old one's jobs end with it, so their pins do too, but not those of readers. An empty URL says that it has left. */
public record Fenced(String url) implements Change {
    @Override
    public Verdict decide(TableState state) {
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        draft.leader = draft.leader.succeededBy(url, draft.instant, draft.timeMillis);
        draft.pins = draft.pins.minusAll(draft.pins.values().stream()
                .filter(pin -> pin.kind() != Pin.Kind.LEASED)
                .map(Pin::id)
                .toList());
        if (!url.isEmpty()) {
            draft.note(Event.Kind.FENCE, url);
        }
    }
}
