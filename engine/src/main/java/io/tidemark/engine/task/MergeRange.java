package io.tidemark.engine.task;

import io.tidemark.engine.NodeContext;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.RangeMerge;

/** Merges one key range of several runs. */
public record MergeRange(Layout layout, RangeMerge range, Output output) implements Task<Shards> {
    @Override
    public Shards run(NodeContext node) {
        return new Shards(node.runWriter().merger(node.cache()).merge(layout, range, output.names(node, "run")));
    }

    @Override
    public Class<Shards> resultType() {
        return Shards.class;
    }
}
