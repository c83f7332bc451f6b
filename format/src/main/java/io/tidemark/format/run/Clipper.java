package io.tidemark.format.run;

import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Holds the directories of some sorted shards, and cuts {@link Clipping}s from them. */
public final class Clipper {
    private static final int PARALLEL_READS = 16;

    private record Opened(ShardReader shard, Renumbering renumbering) {}

    private final List<Opened> shards;

    public Clipper(ObjectStore store, Scheduler scheduler, ReadCache cache, Layout layout, List<MergeSource> sources) {
        this.shards = scheduler.map(
                sources,
                PARALLEL_READS,
                source -> new Opened(
                        ShardReader.openOnce(store, cache, RunLimits.DEFAULT, layout, source.address()),
                        source.renumbering()));
    }

    /** In the order of the sources. The cuts are in the merged run's ordinals. */
    public List<Clipping> clip(Cut from, @Nullable Cut to) {
        List<Clipping> clippings = new ArrayList<>();
        for (Opened opened : shards) {
            Directory directory = opened.shard().directory();
            BlockRange blocks = BlockRange.of(directory, opened.renumbering(), from, to);
            if (blocks.from() < blocks.to()) {
                clippings.add(new Clipping(
                        opened.shard().sliceOf(blocks.from(), blocks.to()),
                        directory.excerpt(blocks.from(), blocks.to()),
                        opened.renumbering()));
            }
        }
        return clippings;
    }
}
