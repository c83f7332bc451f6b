package io.tidemark.timeline.change;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.TableState;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * From here on, a followed table tells entries apart by their paths as the source wrote them.
 *
 * @param spellings by id, of the live files whose path is not their location
 * @param memory if the table had spellings by an earlier rule, its {@link Following.Notes#memory} with the new one
 */
public record PathsSpelled(
        Map<Long, Long> spellings,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String memory) implements Change {
    @Override
    public Verdict decide(TableState state) {
        return Verdict.recordIf(
                memory != null || !Objects.requireNonNull(state.following()).spelled(), state);
    }

    @Override
    public void apply(Draft draft) {
        Following spelled = Objects.requireNonNull(draft.following).withSpellings(spellings, draft.before);
        draft.following = memory == null
                ? spelled
                : spelled.withNotes(new Following.Notes(memory, spelled.noted().unreadable()));
    }
}
