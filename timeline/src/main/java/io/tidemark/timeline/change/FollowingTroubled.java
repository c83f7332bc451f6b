package io.tidemark.timeline.change;

import io.tidemark.timeline.state.TableState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Says why a table cannot catch up with its source, or with null that it can again. It is only shown to users. */
public record FollowingTroubled(@Nullable String problem) implements Change {
    @Override
    public Verdict decide(TableState state) {
        return Verdict.recordIf(
                !Objects.equals(Objects.requireNonNull(state.following()).problem(), problem), state);
    }

    @Override
    public void apply(Draft draft) {
        draft.following = Objects.requireNonNull(draft.following).withProblem(problem);
    }
}
