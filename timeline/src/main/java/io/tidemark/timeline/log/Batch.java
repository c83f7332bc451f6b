package io.tidemark.timeline.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.timeline.change.Change;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The contents of one log slot: records with consecutive instants.
 *
 * @param token random, so that a writer can recognise its own put
 * @param previousToken that of the slot before, which ties the batch to one place in one log
 * @param callers the {@link Author} of each change that has one, by its position
 */
public record Batch(
        String token,
        String previousToken,
        long timeMillis,
        List<Change> changes,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
        Map<Integer, String> callers) {
    public @Nullable String callerOf(int position) {
        return callers == null ? null : callers.get(position);
    }
}
