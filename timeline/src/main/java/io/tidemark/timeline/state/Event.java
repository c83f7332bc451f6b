package io.tidemark.timeline.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.Since;
import org.jspecify.annotations.Nullable;

/**
 * A record that users can see. Background bookkeeping takes instants too, but leaves no event.
 *
 * @param timeMillis never before an earlier event's
 * @param behindMillis how far its sequencer's clock was behind that time. Not stored when 0.
 * @param caller the name of the token that asked for it
 * @param backupInstant for a restore, the last instant before it. Those between the two name no state.
 * @param ignored how many of a commit's rows and deletes came after a newer one of their key
 */
public record Event(
        long instant,
        long timeMillis,
        Kind kind,
        String detail,
        int files,
        long rows,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long behindMillis,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String caller,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long backupInstant,
        @Since(6) long ignored) {
    public static final int ALTER_LEVEL = 7;

    public Event ignoring(long writes) {
        return new Event(instant, timeMillis, kind, detail, files, rows, behindMillis, caller, backupInstant, writes);
    }

    public enum Kind {
        CREATE,
        COMMIT,
        IMPORT,
        SNAPSHOT,
        SCHEMA,
        COMPACT,
        REPAIR,
        ADD_COLUMN,
        UPGRADE,
        REST,
        PLAN,
        READY,
        FAIL,
        DROP_INDEX,
        FENCE,
        RESTORE,
        DELETE,
        @Since(ALTER_LEVEL)
        ALTER
    }
}
