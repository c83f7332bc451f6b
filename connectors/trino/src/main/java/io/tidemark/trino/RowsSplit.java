package io.tidemark.trino;

import io.trino.plugin.iceberg.IcebergColumnHandle;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.ConnectorSplit;
import io.trino.spi.connector.FixedPageSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Carries a page of a plan's rows to a worker, which so needs neither Tidemark nor a file.
 *
 * @param columns by field id
 * @param bytes what was received for it
 */
public record RowsSplit(int rows, Map<Integer, Block> columns, long bytes) implements ConnectorSplit {
    ConnectorPageSource open(List<ColumnHandle> wanted) {
        Block[] blocks = wanted.stream()
                .map(column -> Objects.requireNonNull(
                        columns.get(((IcebergColumnHandle) column).getId()), () -> "The plan lacks " + column))
                .toArray(Block[]::new);
        return new FixedPageSource(List.of(new Page(rows, blocks))) {
            @Override
            public long getCompletedBytes() {
                return bytes;
            }
        };
    }

    @Override
    public long getRetainedSizeInBytes() {
        return columns.values().stream()
                .mapToLong(Block::getRetainedSizeInBytes)
                .sum();
    }

    @Override
    public String toString() {
        return rows + " rows from Tidemark";
    }
}
