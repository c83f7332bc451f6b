package io.tidemark.format.run;

import io.tidemark.store.Slice;
import java.util.List;

/**
 * The entries of one key range of a run.
 *
 * @param directoryLength 0 for an {@link UnsortedShard}
 * @param checksum of the directory, which holds those of the blocks, or of all of an unsorted shard, so no other bytes can pass for this shard
 * @param first at or below every entry
 * @param last at or above every entry
 * @param samples evenly spaced entries, from which a merge picks its ranges without reading the shard
 */
public record Shard(
        Slice slice, int directoryLength, int checksum, int entries, Cut first, Cut last, List<Cut> samples) {
    ShardAddress address() {
        return new ShardAddress(slice, directoryLength, checksum);
    }
}
