package io.tidemark.engine.follow;

import io.tidemark.core.Since;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Storage;
import io.tidemark.engine.job.Groups;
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
 * @param shareOfAPage it is one of many that run at once
 * @param readsOfAShare how many footers such a one reads at once, or 0 for the usual number
 */
public record InspectFiles(
        String layout,
        Schema schema,
        List<SourceFile> files,
        @Nullable String packFor,
        @Since(InspectFiles.LEVEL_OF_SHARES) boolean shareOfAPage,
        @Since(InspectFiles.LEVEL_OF_COUNTED_READS) int readsOfAShare)
        implements SourceTask<InspectFiles.Inspected> {
    static final int LEVEL_OF_SHARES = 6;
    static final int LEVEL_OF_COUNTED_READS = 7;
    private static final int PARALLEL_READS_OF_A_SHARE = 32;

    public InspectFiles(String layout, Schema schema, List<SourceFile> files, @Nullable String packFor) {
        this(layout, schema, files, packFor, false, 0);
    }

    /** The same work, in tasks of so many files. */
    List<InspectFiles> inShares(int size, int reads) {
        return Groups.ofSize(files, size).stream()
                .map(some -> new InspectFiles(layout, schema, some, packFor, true, reads))
                .toList();
    }

    public record Inspected(List<ParquetSource> list) {}

    /** Only the last task of a change is not full, and it has the allowance that gives small files their digests at once. */
    @Override
    public NodeContext reading(NodeContext node) {
        return node.during(
                files.size() < Footers.PER_TASK && !shareOfAPage
                        ? TakeIn.of(node.store())
                        : TakeIn.partOf(node.store(), true));
    }

    @Override
    public Inspected run(Storage node, SourceReader source) {
        int ofAShare = readsOfAShare > 0 ? readsOfAShare : PARALLEL_READS_OF_A_SHARE;
        return new Inspected(node.parquet()
                .inspectForBuilds(
                        packFor,
                        files,
                        SourceFile::location,
                        Math.min(SourceTask.parallelReads(node), shareOfAPage ? ofAShare : Integer.MAX_VALUE),
                        file -> source.inspect(file, schema)));
    }

    @Override
    public Class<Inspected> resultType() {
        return Inspected.class;
    }
}
