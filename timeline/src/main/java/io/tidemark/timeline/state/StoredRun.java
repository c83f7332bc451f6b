package io.tidemark.timeline.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.format.run.Run;
import java.util.List;
import java.util.Objects;

/**
 * A run that is part of an index, since {@code timeMillis}.
 *
 * @param damaged the locations of its shards that await repair
 */
public record StoredRun(
        long id,
        Run run,
        long timeMillis,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> damaged) {
    public StoredRun {
        damaged = Objects.requireNonNullElse(damaged, List.of());
    }

    public StoredRun(long id, Run run, long timeMillis) {
        this(id, run, timeMillis, List.of());
    }
}
