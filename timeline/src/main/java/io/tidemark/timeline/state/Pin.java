package io.tidemark.timeline.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The right of one job to write objects and commit them. Cleanup spares what is written under a pin, and what the
 * jobs that began before it can read. A building index is a pin of its own.
 *
 * @param id the instant at which it was taken
 * @param fileIds the job's snapshot holds the file ids below this
 * @param settledThrough the tail's settled instant in that snapshot
 */
public record Pin(
        long id,
        Kind kind,
        long fileIds,
        long settledThrough,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Deletion deletion) {

    public Pin(long id, Kind kind, long fileIds, long settledThrough) {
        this(id, kind, fileIds, settledThrough, null);
    }

    public Pin with(Deletion progress) {
        return new Pin(id, kind, fileIds, settledThrough, progress);
    }

    public enum Kind {
        /** Writes vectors, which only one job may do at a time. */
        SETTLE,
        /** A round of settling. */
        LOG,
        /** Writes compacted files. */
        REWRITE,
        FOLLOW,
        /** Keeps the tail's commits for a file that is about to take the place of others. */
        COMPACT,
        INDEX,
        CLEAN,
        READ,
        REPAIR,
        /** Only in logs of version 0.1.0. */
        PACK,
        /** Of a read that any server may run, so it outlasts a takeover. */
        LEASED,
        /** Has a {@link Deletion}, with which the next sequencer goes on. */
        DELETE;

        /** Such a job may be long, and cleanup need not keep for it what later jobs and commits write. */
        public boolean readsOnlyItsSnapshot() {
            return this == READ || this == REWRITE;
        }
    }
}
