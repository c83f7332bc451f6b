package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.tidemark.format.run.Layout;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An index, and how far its build has come.
 *
 * @param reason why it failed, or why its build is delayed
 * @param debtFiles files that no run covers yet; lookups read them directly
 * @param duplicateKeys rows of a first import that repeat a key; a record-key index counts them after it is ready
 */
public record IndexStatus(
        String name,
        List<String> columns,
        Layout layout,
        @Nullable Long maxRowsPerSecond,
        State state,
        @Nullable String reason,
        @Nullable String phase,
        long rowsDone,
        long rowsTotal,
        long planInstant,
        @Nullable Long readyInstant,
        LockTimes lockMs,
        long debtFiles,
        long runs,
        long bytes,
        @Nullable Long duplicateKeys,
        List<String> include) {
    public IndexStatus {
        // A server from before covering indexes sends none.
        include = Objects.requireNonNullElse(include, List.of());
    }

    public enum State {
        BUILDING,
        READY,
        FAILED
    }

    /** How many milliseconds each locked step held the table's lock. */
    public record LockTimes(
            @Nullable Double plan,
            @JsonProperty("final") @Nullable Double finalCheck) {}
}
