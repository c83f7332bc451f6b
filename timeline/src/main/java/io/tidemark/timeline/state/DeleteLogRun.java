package io.tidemark.timeline.state;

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
 */
public record DeleteLogRun(long through, long sinceMillis, boolean reviewed, List<DeleteLogShard> shards) {
    public static List<DeleteLogShard> shardsOf(Collection<DeleteLogRun> runs) {
        return runs.stream().flatMap(run -> run.shards().stream()).toList();
    }

    public long deletes() {
        return shards.stream().mapToLong(DeleteLogShard::deletes).sum();
    }
}
