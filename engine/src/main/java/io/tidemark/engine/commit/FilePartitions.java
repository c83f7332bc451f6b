package io.tidemark.engine.commit;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.Storage;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.partition.Partitioner;
import io.tidemark.format.schema.Partition;
import io.tidemark.format.schema.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the partitions of files that others wrote. It reads their values, since a deletion drops a file unread by its partition,
 * and so cannot go by a writer's word. A file that gets none is right all the same, and compaction sorts it.
 */
record FilePartitions(Storage node, Schema schema) {
    /** The sequencer reads these itself, so a larger commit is left to the workers. */
    private static final long MOST_ROWS = 1 << 25;

    private static final int MOST_FILES = 4096;
    private static final int PARALLEL_FILES = 16;

    /** The same files, in the same order. */
    List<ParquetSource> addedTo(List<ParquetSource> files) {
        return files.size() > MOST_FILES
                        || files.stream().mapToLong(ParquetSource::rows).sum() > MOST_ROWS
                ? files
                : node.scheduler().map(files, PARALLEL_FILES, file -> file.inPartition(partitionOf(file)));
    }

    private @Nullable Partition partitionOf(ParquetSource file) {
        node.scheduler().betweenSteps();
        Partitioner partitioner = Partitioner.ofItsColumns(schema);
        try {
            return partitioner
                    .sharedBy(node.parquet().open(file).rows(partitioner.columns()))
                    .orElse(null);
        } catch (DamagedObjectException unreadable) {
            return null;
        }
    }
}
