package io.tidemark.trino;

import io.trino.plugin.iceberg.IcebergTableHandle;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.ConnectorPageSourceProvider;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorSplit;
import io.trino.spi.connector.ConnectorTableCredentials;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.DynamicFilter;
import io.trino.spi.connector.MemoryContext;
import java.util.List;
import java.util.Optional;

/** Opens each kind of split. */
record PageSources(ConnectorPageSourceProvider iceberg) implements ConnectorPageSourceProvider {
    @Override
    public ConnectorPageSource createPageSource(
            ConnectorTransactionHandle transaction,
            ConnectorSession session,
            ConnectorSplit split,
            ConnectorTableHandle table,
            Optional<ConnectorTableCredentials> credentials,
            List<ColumnHandle> columns,
            DynamicFilter dynamic,
            MemoryContext memory) {
        if (split instanceof FoundSplit found) {
            IcebergTableHandle doubting = IndexedHandle.doubting((IcebergTableHandle) table, found.doubted());
            return iceberg.createPageSource(
                    transaction, session, found.split(), doubting, credentials, columns, DynamicFilter.EMPTY, memory);
        }
        return split instanceof RowsSplit rows
                ? rows.open(columns)
                : iceberg.createPageSource(transaction, session, split, table, credentials, columns, dynamic, memory);
    }

    @Override
    public long getMemoryUsage() {
        return iceberg.getMemoryUsage();
    }
}
