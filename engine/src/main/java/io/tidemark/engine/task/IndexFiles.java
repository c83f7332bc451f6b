package io.tidemark.engine.task;

import io.tidemark.engine.NodeContext;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.run.IndexSpec;
import java.util.List;

/** Writes the entries of some files. A {@code piece} is only an input for a merge. */
public record IndexFiles(IndexSpec index, List<ParquetSource> files, boolean piece, Output output)
        implements Task<Shards> {
    /** Counts rows when their task starts, so the excess over a build's rows is what it did twice. */
    public static final String BACKFILL_ROWS = "tidemark.backfill.rows";

    @Override
    public Shards run(NodeContext node) {
        if (piece) {
            node.metrics()
                    .counter(BACKFILL_ROWS)
                    .increment(files.stream().mapToLong(ParquetSource::rows).sum());
        }
        return new Shards(node.runWriter().index(index, files, piece, output.names(node, "run")));
    }

    @Override
    public Class<Shards> resultType() {
        return Shards.class;
    }
}
