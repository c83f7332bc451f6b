package io.tidemark.timeline.state;

import io.tidemark.core.Since;
import io.tidemark.format.vector.DeleteLogShard;
import java.util.Collection;
import java.util.List;

/**
 * Deletes of rows that some consecutive rounds of settling have found.
 *
 * @param through none has a later instant
 * @param sinceMillis when the first of them was logged
 * @param reviewed it has been searched for files that are worth folding
 * @param shards in the order of addresses
 * @param certain it is a followed table's, and none of its deletes is in doubt
 * @param byPart some doubts come from an index on part of the key, so their rows need not even have the key's hash
 */
public record DeleteLogRun(
        long through,
        long sinceMillis,
        boolean reviewed,
        List<DeleteLogShard> shards,
        @Since(6) boolean certain,
        @Since(6) boolean byPart) {
    public DeleteLogRun(long through, long sinceMillis, boolean reviewed, List<DeleteLogShard> shards) {
        this(through, sinceMillis, reviewed, shards, false, false);
    }

    /** For deletes that name their rows. */
    public DeleteLogRun(
            long through, long sinceMillis, boolean reviewed, List<DeleteLogShard> shards, boolean certain) {
        this(through, sinceMillis, reviewed, shards, certain, false);
    }

    public static List<DeleteLogShard> shardsOf(Collection<DeleteLogRun> runs) {
        return runs.stream().flatMap(run -> run.shards().stream()).toList();
    }

    public long deletes() {
        return shards.stream().mapToLong(DeleteLogShard::deletes).sum();
    }
}
