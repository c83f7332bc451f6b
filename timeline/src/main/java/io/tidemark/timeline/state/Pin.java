package io.tidemark.timeline.state;

/**
 * The right of one job to write objects and commit them. Cleanup spares what is written under a pin, and waits for the
 * jobs that began before it. A building index is a pin of its own.
 *
 * @param id the instant at which it was taken
 * @param fileIds the job's snapshot holds the file ids below this
 * @param settledThrough the tail's settled instant in that snapshot
 */
public record Pin(long id, Kind kind, long fileIds, long settledThrough) {
    public enum Kind {
        SETTLE,
        FOLLOW,
        COMPACT,
        INDEX,
        CLEAN,
        READ,
        REPAIR,
        PACK
    }
}
