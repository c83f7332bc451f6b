package io.tidemark.engine.build;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.run.Clipping;
import io.tidemark.format.run.Cut;
import io.tidemark.format.run.EntryShape;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.RunMerger;
import io.tidemark.store.Slice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges one key range of a large backfill's pieces.
 *
 * @param parts in the order of the pieces
 * @param receipt where to leave one of the {@link MergeReceipts}
 */
public record MergeClippings(
        Layout layout,
        Cut from,
        @Nullable Cut to,
        List<ClipPieces.Part> parts,
        Output output,
        @Nullable String receipt,
        @Nullable EntryShape shape)
        implements WritingTask<Shards> {
    private static final int PARALLEL_READS = 32;

    @Override
    public Shards run(NodeContext node) {
        List<Clipping> clippings = new ArrayList<>();
        Map<String, String> keepers = new HashMap<>();
        for (ClipPieces.ForRange some : node.scheduler().map(parts, PARALLEL_READS, part -> part.read(node.store()))) {
            clippings.addAll(some.clippings());
            keepers.putAll(some.keepers());
        }
        Shards merged = PieceExchange.merge(
                node,
                keepers,
                (store, prefetch) -> new Shards(new RunMerger(store, prefetch, node.scheduler(), node.cache(), shape)
                        .merge(layout, from, to, clippings, output.names(node, "run"))));
        if (receipt != null) {
            MergeReceipts.leave(node, receipt, merged);
        }
        return merged;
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
