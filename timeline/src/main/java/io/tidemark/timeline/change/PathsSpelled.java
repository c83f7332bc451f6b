package io.tidemark.timeline.change;

import io.tidemark.core.Since;
import io.tidemark.timeline.state.TableState;
import java.util.Map;
import java.util.Objects;

/**
 * From here on, a followed table tells entries apart by their paths as the source wrote them.
 *
 * @param spellings by id, of the live files whose path is not their location
 */
@Since(4)
public record PathsSpelled(Map<Long, Long> spellings) implements Change {
    @Override
    public Verdict decide(TableState state) {
        return Verdict.recordIf(!Objects.requireNonNull(state.following()).spelled(), state);
    }

    @Override
    public void apply(Draft draft) {
        draft.following = Objects.requireNonNull(draft.following).withSpellings(spellings, draft.before);
    }
}
