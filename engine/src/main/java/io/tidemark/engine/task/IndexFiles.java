package io.tidemark.engine.task;

import io.tidemark.engine.NodeContext;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.RunWriter;
import java.util.List;

/** Writes the entries of some files. A {@code piece} is only an input for a merge. */
public record IndexFiles(IndexSpec index, List<ParquetSource> files, boolean piece, Output output)
        implements Task<Shards> {
    @Override
    public Shards run(NodeContext node) {
        return new Shards(new RunWriter(node.store(), node.scheduler(), node.parquet())
                .index(index, files, piece, output.names(node, "run")));
    }

    @Override
    public Class<Shards> resultType() {
        return Shards.class;
    }
}
