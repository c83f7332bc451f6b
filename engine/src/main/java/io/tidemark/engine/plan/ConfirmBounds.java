package io.tidemark.engine.plan;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Since;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads a field of some files, which it is given by id, to learn whether their footers' bounds are true. */
@Since(ConfirmBounds.LEVEL)
public record ConfirmBounds(Map<Long, ParquetSource> files, Column field)
        implements StorageTask<ConfirmBounds.Findings> {
    static final int LEVEL = 7;

    private static final int PARALLEL_FILES = 8;

    /** By file id. A file that could not be read is left out. */
    @Since(LEVEL)
    public record Findings(Map<Long, Boolean> areTrue) {}

    private record Key(ParquetSource origin, Column field) implements CacheKey {}

    /** What this node has found earlier, or null. */
    static @Nullable Boolean remembered(Storage node, ParquetSource file, Column field) {
        return node.cache().ifPresent(new Key(file, field));
    }

    @Override
    public Findings run(Storage node) {
        Map<Long, Boolean> found = new TreeMap<>();
        node.scheduler()
                .map(List.copyOf(files.entrySet()), PARALLEL_FILES, file -> read(node, file.getKey(), file.getValue()))
                .forEach(found::putAll);
        return new Findings(found);
    }

    private Map<Long, Boolean> read(Storage node, long id, ParquetSource file) {
        node.scheduler().betweenSteps();
        try {
            return Map.of(
                    id,
                    node.cache().get(new Key(file, field), () -> node.parquet().boundsHold(file, field), _ -> 0));
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.UNAVAILABLE) {
                throw e;
            }
            // It stays in the plan, and whoever reads it hears of the fault.
            return Map.of();
        }
    }

    @Override
    public Class<Findings> resultType() {
        return Findings.class;
    }
}
