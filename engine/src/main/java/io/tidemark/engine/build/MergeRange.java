package io.tidemark.engine.build;

import io.tidemark.core.CacheKey;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Storage;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.run.EntryShape;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.Prefetch;
import io.tidemark.format.run.RangeMerge;
import io.tidemark.format.run.RowMask;
import io.tidemark.format.run.RunMerger;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges one key range of several runs.
 *
 * @param keepers for each input, the URL of a worker that may have it in memory, or the empty string; or none at all
 * @param leftOut a stored {@link RowMask}
 */
public record MergeRange(
        Layout layout,
        RangeMerge range,
        List<String> keepers,
        List<InlineBytes> enclosures,
        Output output,
        @Nullable Slice leftOut,
        @Nullable EntryShape shape)
        implements WritingTask<Shards> {
    private record MaskKey(Slice origin) implements CacheKey {}

    public MergeRange(
            Layout layout, RangeMerge range, List<String> keepers, List<InlineBytes> enclosures, Output output) {
        this(layout, range, keepers, enclosures, output, null, null);
    }

    @Override
    public Shards run(NodeContext node) {
        Map<String, String> byLocation = new HashMap<>();
        for (int i = 0; i < keepers.size(); i++) {
            String keeper = keepers.get(i);
            if (!keeper.isEmpty()) {
                range.inputs()
                        .get(i)
                        .shards()
                        .forEach(shard -> byLocation.put(shard.slice().location(), keeper));
            }
        }
        return PieceExchange.merge(
                node, byLocation, (store, prefetch) -> merge(node, InlineBytes.before(store, enclosures), prefetch));
    }

    private Shards merge(Storage node, ObjectStore store, Prefetch prefetch) {
        RunMerger merger = new RunMerger(store, prefetch, node.scheduler(), node.cache(), shape);
        RowMask mask = leftOut instanceof Slice stored
                ? node.cache()
                        .get(
                                new MaskKey(stored),
                                () -> RowMask.decode(node.store().read(stored), stored.location()),
                                RowMask::memoryBytes)
                : null;
        return new Shards(merger.merge(layout, range, mask, output.names(node, "run")));
    }

    @Override
    public Stream<Slice> outputsIn(Shards written) {
        return written.slices();
    }

    @Override
    public Class<Shards> resultType() {
        return Shards.class;
    }
}
