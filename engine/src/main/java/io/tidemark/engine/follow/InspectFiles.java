package io.tidemark.engine.follow;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.TakeIn;
import io.tidemark.format.schema.Schema;
import java.util.List;

/** Reads the footers of new data files. */
public record InspectFiles(String layout, Schema schema, List<SourceFile> files)
        implements SourceTask<InspectFiles.Inspected> {
    public record Inspected(List<ParquetSource> list) {}

    /** Only the last task of a change is not full, and it has the allowance that gives small files their digests at once. */
    @Override
    public Inspected run(NodeContext node) {
        return SourceTask.super.run(
                files.size() < Mirror.FOOTERS_PER_TASK
                        ? node.during(TakeIn.of(node.store(), TakeIn.FEATURE_LEVEL))
                        : node);
    }

    @Override
    public Inspected run(NodeContext node, SourceReader source) {
        return new Inspected(
                node.scheduler().map(files, SourceTask.parallelReads(node), file -> source.inspect(file, schema)));
    }

    @Override
    public Class<Inspected> resultType() {
        return Inspected.class;
    }
}
