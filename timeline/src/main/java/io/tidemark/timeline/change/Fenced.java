package io.tidemark.timeline.change;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;

/**
 * A server takes over as sequencer. The old one's jobs end with it, so their pins do too, but not those of readers.
 *
 * @param url empty to say that it has left
 * @param skipTo after a restore or a restart of the whole cluster, this record's instant. A lost history may have given out those that it passes over.
 * @param skipFrom the backup's last instant. The record that raises the level for the skip lies in the gap too.
 */
public record Fenced(
        String url,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long skipFrom,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long skipTo)
        implements Change {
    public static final int SKIP_LEVEL = 4;

    public Fenced(String url) {
        this(url, 0, 0);
    }

    @Override
    public Verdict decide(TableState state) {
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        boolean skips = skipTo > draft.instant;
        if (skips) {
            draft.skipTo(skipTo);
        }
        draft.leader = draft.leader.succeededBy(url, draft.instant, draft.timeMillis);
        draft.pins = draft.pins.minusAll(draft.pins.values().stream()
                .filter(pin -> pin.kind() != Pin.Kind.LEASED && pin.deletion() == null)
                .map(Pin::id)
                .toList());
        if (skips) {
            draft.noteRestore(url, skipFrom);
        } else if (!url.isEmpty()) {
            draft.note(Event.Kind.FENCE, url);
        }
    }
}
