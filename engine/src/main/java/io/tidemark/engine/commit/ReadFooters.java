package io.tidemark.engine.commit;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Storage;
import io.tidemark.engine.task.Task;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.TakeIn;
import io.tidemark.format.schema.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Inspects some files of a large commit.
 *
 * @param defersChecks as the server's {@link TakeIn} does
 * @param packFor the id of the table for whose builds it leaves the footers
 */
public record ReadFooters(
        Schema schema,
        List<SharedInspection.Offer> files,
        boolean defersChecks,
        @Nullable String packFor) implements Task<ReadFooters.Found> {
    private static final int PARALLEL_FILES = 8;

    /** @param sources none if any file failed. The server then reads them itself, and so the caller hears its own verdict. */
    record Found(List<ParquetSource> sources) {}

    @Override
    public Found run(NodeContext node) {
        Storage taking = node.during(TakeIn.partOf(node.store(), defersChecks));
        try {
            return new Found(taking.parquet()
                    .inspectForBuilds(
                            packFor,
                            files,
                            SharedInspection.Offer::location,
                            PARALLEL_FILES,
                            file -> file.inspect(taking, schema)));
        } catch (TidemarkException unusable) {
            return new Found(List.of());
        }
    }

    @Override
    public Class<Found> resultType() {
        return Found.class;
    }
}
