package io.tidemark.trino;

import io.trino.plugin.iceberg.IcebergColumnHandle;
import io.trino.plugin.iceberg.IcebergSplit;
import io.trino.spi.SplitWeight;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ConnectorSplit;
import io.trino.spi.predicate.TupleDomain;
import java.util.Optional;
import java.util.Set;

/**
 * A part of a file in which an index has matches. Its writer's bounds may be false, and must not hide those.
 *
 * @param doubted the ids of the indexed fields
 */
public record FoundSplit(IcebergSplit split, Set<Integer> doubted) implements ConnectorSplit {
    static TupleDomain<ColumnHandle> without(Set<Integer> doubted, TupleDomain<ColumnHandle> conditions) {
        return conditions.filter((column, _) -> !doubted.contains(((IcebergColumnHandle) column).getId()));
    }

    @Override
    public Optional<String> getAffinityKey() {
        return split.getAffinityKey();
    }

    @Override
    public SplitWeight getSplitWeight() {
        return split.getSplitWeight();
    }

    @Override
    public long getRetainedSizeInBytes() {
        return split.getRetainedSizeInBytes();
    }
}
