package io.tidemark.timeline.change;

import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.TableState;
import java.util.Map;
import java.util.Objects;

/** Sets {@link Following#reusedNames}. */
public record NamesReused(Map<String, Following.Reuse> names) implements Change {
    @Override
    public Verdict decide(TableState state) {
        return Verdict.recordIf(
                !Objects.requireNonNull(state.following()).reuses().equals(names), state);
    }

    @Override
    public void apply(Draft draft) {
        draft.following = Objects.requireNonNull(draft.following).withReusedNames(names);
    }
}
