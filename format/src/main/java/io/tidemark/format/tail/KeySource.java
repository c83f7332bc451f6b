package io.tidemark.format.tail;

import io.tidemark.core.Scheduler;
import io.tidemark.format.key.KeyBatch;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Where the real keys of the tail's writes come from. */
public interface KeySource {
    /** For each part, the keys at its positions, which never descend. */
    Map<PartKeys, List<byte[]>> keys(Map<PartKeys, int[]> positions, Scheduler scheduler);

    /** Gives all the keys of one part of a commit, in row order, if that is cheaper than reading its file. */
    default boolean replay(long instant, int part, Consumer<KeyBatch> consumer, Scheduler scheduler) {
        return false;
    }
}
