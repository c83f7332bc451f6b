package io.tidemark.engine.index;

import io.tidemark.core.FifoMap;
import io.tidemark.engine.build.InlineBytes;
import io.tidemark.format.run.RangeMerge;
import io.tidemark.store.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The unsorted entries that a server has read for recent commits, until their first merge. Reading them again would add
 * a request to each commit for each index.
 */
public final class KeptEntries {
    /** Over a second of commits at peak ingest. It also bounds the size of a task. */
    private static final long MOST_BYTES = 16 << 20;

    private static final int MOST_SHARDS = 1024;

    private final FifoMap<Slice, byte[]> shards =
            new FifoMap<>(MOST_BYTES, shard -> Math.max(shard.length, MOST_BYTES / MOST_SHARDS));

    /** {@code bytes} begin with those of the slice. */
    public synchronized void keep(Slice slice, byte[] bytes) {
        shards.put(slice, Arrays.copyOf(bytes, (int) slice.length()));
    }

    /** Gives up those that the merge reads. */
    synchronized List<InlineBytes> take(RangeMerge merge) {
        List<InlineBytes> taken = new ArrayList<>();
        merge.inputs().stream().flatMap(input -> input.shards().stream()).forEach(shard -> {
            if (shards.remove(shard.slice()) instanceof byte[] bytes) {
                taken.add(new InlineBytes(shard.slice(), bytes));
            }
        });
        return taken;
    }
}
