package io.tidemark.engine.build;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.RunUse;
import io.tidemark.store.Slice;
import java.util.List;
import java.util.stream.Stream;

/** Writes the entries of some files. */
public record IndexFiles(IndexSpec index, List<ParquetSource> files, Purpose purpose, Output output)
        implements WritingTask<Shards> {
    /** Counts rows when their task starts, so the excess over a build's rows is what it did twice. */
    public static final String BACKFILL_ROWS = "tidemark.backfill.rows";

    /** What the entries are for. */
    public enum Purpose {
        /** An input for a backfill's merge. */
        PIECE,
        /** The same for a large backfill. */
        PIECE_OF_MANY,
        /** All of a backfill's segment, which needs no merge. */
        SEGMENT,
        /** A run for files that came after the plan. */
        LATER_FILES
    }

    @Override
    public Shards run(NodeContext node) {
        if (purpose != Purpose.LATER_FILES) {
            node.metrics()
                    .counter(BACKFILL_ROWS)
                    .increment(files.stream().mapToLong(ParquetSource::rows).sum());
        }
        RunUse use = switch (purpose) {
            case PIECE -> RunUse.PIECE;
            case PIECE_OF_MANY -> RunUse.PIECE_OF_MANY;
            case SEGMENT, LATER_FILES -> RunUse.FINAL;
        };
        return new Shards(
                node.runWriter().index(index, files, use, output.names(node, "run")),
                use == RunUse.FINAL ? null : node.pieces().url());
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
