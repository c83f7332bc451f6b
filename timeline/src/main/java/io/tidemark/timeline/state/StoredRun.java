package io.tidemark.timeline.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.Since;
import io.tidemark.format.run.Run;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A run that is part of an index, since {@code timeMillis}.
 *
 * @param damaged the locations of its shards that await repair
 * @param screenedAt how many files had expired when a purge found that each of its entries of such files repeats a retained row's
 */
public record StoredRun(
        long id,
        Run run,
        long timeMillis,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> damaged,

        @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
        Long screenedAt) {
    public StoredRun {
        damaged = Objects.requireNonNullElse(damaged, List.of());
    }

    public StoredRun(long id, Run run, long timeMillis, List<String> damaged) {
        this(id, run, timeMillis, damaged, null);
    }

    public StoredRun(long id, Run run, long timeMillis) {
        this(id, run, timeMillis, List.of());
    }
}
