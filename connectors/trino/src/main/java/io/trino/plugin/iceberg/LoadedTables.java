package io.trino.plugin.iceberg;

import io.trino.spi.connector.ConnectorSession;
import org.apache.iceberg.Table;

/** It lies in Trino's package, since only that may see the table that a transaction has loaded from its catalog. */
public final class LoadedTables {
    private LoadedTables() {}

    public static Table of(IcebergMetadata metadata, ConnectorSession session, IcebergTableHandle handle) {
        return metadata.getIcebergTable(session, handle.getSchemaTableName());
    }
}
