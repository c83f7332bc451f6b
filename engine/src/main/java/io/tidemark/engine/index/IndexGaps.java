package io.tidemark.engine.index;

import io.tidemark.engine.Storage;
import io.tidemark.engine.build.Shards;
import io.tidemark.engine.liveness.ErasedRows;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.run.GapWriter;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.RowMask;
import io.tidemark.format.run.RunPatch;
import io.tidemark.store.Slice;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the entries that some files have in the damaged key ranges of a run.
 *
 * @param starts the ordinal in the run of each file's first row
 * @param erased by those ordinals
 */
@SuppressWarnings("ArrayRecordComponent")
public record IndexGaps(
        IndexSpec index,
        List<RunPatch.Gap> gaps,
        List<ParquetSource> files,
        long[] starts,
        Output output,
        @Nullable Map<Long, ErasedRows> erased)
        implements StorageTask<Shards>, WritingTask<Shards> {
    @Override
    public Shards run(Storage node) {
        RowMask leftOut = new RowMask();
        if (erased != null) {
            erased.forEach((start, rows) -> leftOut.add(start, rows.positions(Readers.of(node))));
        }
        return new Shards(new GapWriter(node.store(), node.scheduler(), index, gaps, leftOut)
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
