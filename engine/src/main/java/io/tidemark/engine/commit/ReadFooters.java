package io.tidemark.engine.commit;

import io.tidemark.core.Since;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.rpc.Result;
import io.tidemark.engine.task.Task;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.TakeIn;
import io.tidemark.format.schema.Schema;
import java.util.List;

/**
 * Inspects some files of a large commit.
 *
 * @param defersChecks as the server's {@link TakeIn} does
 */
public record ReadFooters(
        Schema schema,
        List<SharedInspection.Offer> files,
        @Since(TakeIn.FEATURE_LEVEL) boolean defersChecks) implements Task<ReadFooters.Found> {
    /** A worker that cannot read this level lets files pass that today's inspection refuses. */
    public static final int LEVEL_OF_TODAYS_CHECKS = 3;

    private static final int PARALLEL_FILES = 8;

    /** @param sources none if any file failed. The server then reads them itself, and so the caller hears its own verdict. */
    record Found(List<ParquetSource> sources) {}

    /** Has the server inspect the task's files itself. */
    public static Result declined() {
        return Result.of(() -> new Found(List.of()));
    }

    @Override
    public Found run(NodeContext node) {
        NodeContext taking = node.during(TakeIn.partOf(node.store(), defersChecks));
        try {
            return new Found(node.scheduler().map(files, PARALLEL_FILES, file -> file.inspect(taking, schema)));
        } catch (TidemarkException unusable) {
            return new Found(List.of());
        }
    }

    @Override
    public Class<Found> resultType() {
        return Found.class;
    }
}
