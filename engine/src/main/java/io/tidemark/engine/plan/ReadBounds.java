package io.tidemark.engine.plan;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.lookup.ReadWorkers;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads the range of each column's values from the footers of files, which it is given by id. */
public record ReadBounds(Map<Long, ParquetSource> files, List<Column> columns)
        implements StorageTask<ReadBounds.Bounds> {
    /** By file id and column id. A file that could not be read is left out. */
    public record Bounds(Map<Long, Map<Integer, KeyRange>> ofFiles) {}

    @Override
    public Bounds run(Storage node) {
        Map<Long, Map<Integer, KeyRange>> bounds = new TreeMap<>();
        node.scheduler()
                .map(
                        List.copyOf(files.entrySet()),
                        ReadWorkers.parallelism(node.store()),
                        file -> read(node, file.getKey(), file.getValue()))
                .forEach(bounds::putAll);
        return new Bounds(bounds);
    }

    private Map<Long, Map<Integer, KeyRange>> read(Storage node, long id, ParquetSource file) {
        node.scheduler().betweenSteps();
        try {
            return Map.of(id, node.parquet().bounds(file, columns));
        } catch (TidemarkException unreadable) {
            return Map.of();
        }
    }

    @Override
    public Class<Bounds> resultType() {
        return Bounds.class;
    }
}
