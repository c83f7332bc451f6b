package io.tidemark.engine.build;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.store.Slice;
import java.util.stream.Stream;

/** Writes the entries of one file from one position up to another, as a step towards a backfill's piece. */
public record IndexRows(IndexSpec index, ParquetSource file, int from, int to, Output output)
        implements WritingTask<Shards>, StoresByField {
    @Override
    public Shards run(NodeContext node) {
        node.metrics().counter(IndexFiles.BACKFILL_ROWS).increment(to - from);
        return new Shards(node.runWriter().indexRows(index, file, from, to, output.names(node, "run")));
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
