package io.tidemark.format.run;

import io.tidemark.store.Slice;
import java.util.List;

/**
 * The entries of one key range of a run.
 *
 * @param samples evenly spaced entries, from which a merge picks its ranges without reading the shard
 */
public record Shard(Slice slice, int directoryLength, int entries, Cut first, Cut last, List<Cut> samples) {}
