package io.tidemark.timeline.change;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.ErrorCode;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Leader;
import io.tidemark.timeline.state.TableState;
import org.jspecify.annotations.Nullable;

/**
 * The sequencer leaves an idle table, which needs no other until a command or its upkeep comes.
 *
 * @param sourceMark see {@link Leader}
 */
public record Rested(
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String sourceMark) implements Change {
    @Override
    public Verdict decide(TableState state) {
        if (!state.pins().isEmpty() || state.indexes().values().stream().anyMatch(Index::building)) {
            throw ErrorCode.REFUSED.error("Table '" + state.name() + "' has work in progress");
        }
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        draft.leader = new Leader("", draft.instant, true, draft.leader.lastTakeover(), sourceMark);
        draft.note(Event.Kind.REST, "");
    }
}
