package io.tidemark.engine.follow;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Storage;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.TakeIn;
import io.tidemark.format.schema.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the footers of new data files.
 *
 * @param packFor the id of the table for whose builds it leaves the footers
 */
public record InspectFiles(
        String layout,
        Schema schema,
        List<SourceFile> files,
        @Nullable String packFor) implements SourceTask<InspectFiles.Inspected> {
    public record Inspected(List<ParquetSource> list) {}

    /** Only the last task of a change is not full, and it has the allowance that gives small files their digests at once. */
    @Override
    public NodeContext reading(NodeContext node) {
        return node.during(
                files.size() < Footers.PER_TASK ? TakeIn.of(node.store()) : TakeIn.partOf(node.store(), true));
    }

    @Override
    public Inspected run(Storage node, SourceReader source) {
        return new Inspected(node.parquet()
                .inspectForBuilds(
                        packFor,
                        files,
                        SourceFile::location,
                        SourceTask.parallelReads(node),
                        file -> source.inspect(file, schema)));
    }

    @Override
    public Class<Inspected> resultType() {
        return Inspected.class;
    }
}
