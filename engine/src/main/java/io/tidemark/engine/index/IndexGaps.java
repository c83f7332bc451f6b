package io.tidemark.engine.index;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.build.Shards;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.run.GapWriter;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.RunPatch;
import io.tidemark.store.Slice;
import java.util.List;
import java.util.stream.Stream;

/**
 * Writes the entries that some files have in the damaged key ranges of a run.
 *
 * @param starts the ordinal in the run of each file's first row
 */
@SuppressWarnings("ArrayRecordComponent")
public record IndexGaps(
        IndexSpec index, List<RunPatch.Gap> gaps, List<ParquetSource> files, long[] starts, Output output)
        implements WritingTask<Shards> {
    @Override
    public Shards run(NodeContext node) {
        return new Shards(new GapWriter(node.store(), node.scheduler(), index, gaps)
                .write(node.parquet(), files, starts, output.names(node, "run")));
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
