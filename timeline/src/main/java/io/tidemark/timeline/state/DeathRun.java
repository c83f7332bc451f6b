package io.tidemark.timeline.state;

import io.tidemark.format.vector.DeathShard;
import java.util.Collection;
import java.util.List;

/**
 * Deaths of rows that some consecutive rounds of settling have found.
 *
 * @param through none has a later instant
 * @param sinceMillis when the first of them was logged
 * @param reviewed it has been searched for files that are worth folding
 * @param shards in the order of addresses
 */
public record DeathRun(long through, long sinceMillis, boolean reviewed, List<DeathShard> shards) {
    public static List<DeathShard> shardsOf(Collection<DeathRun> runs) {
        return runs.stream().flatMap(run -> run.shards().stream()).toList();
    }

    public long deaths() {
        return shards.stream().mapToLong(DeathShard::deaths).sum();
    }
}
