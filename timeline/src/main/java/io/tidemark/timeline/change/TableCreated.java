package io.tidemark.timeline.change;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;

/**
 * The first record of every log.
 *
 * @param firstInstant above every instant of the name's earlier tables, or 0 to begin at 1
 */
public record TableCreated(
        TableHeader header,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long firstInstant) implements Change {

    public TableCreated(TableHeader header) {
        this(header, 0);
    }

    @Override
    public Verdict decide(TableState state) {
        return Verdict.recordIf(state.instant() == 0, state);
    }

    @Override
    public void apply(Draft draft) {
        draft.header = header;
        if (firstInstant > 0) {
            draft.skipTo(firstInstant);
            draft.horizon = firstInstant;
        }
        draft.note(Event.Kind.CREATE, header.name());
    }
}
