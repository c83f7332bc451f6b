package io.tidemark.trino;

import io.tidemark.connector.IndexRequired;
import io.tidemark.connector.PlanClient;
import io.tidemark.connector.Source;
import io.trino.plugin.iceberg.IcebergTableHandle;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.session.PropertyMetadata;

/** The session's {@code require_index}: a followed table is read through an index, or its query fails. */
final class Requirement {
    static final PropertyMetadata<Boolean> PROPERTY = PropertyMetadata.booleanProperty(
            "require_index", "Fail a query that would scan a table which Tidemark follows", false, false);

    private Requirement() {}

    static boolean holdsIn(ConnectorSession session) {
        return session.getProperty(PROPERTY.getName(), Boolean.class);
    }

    static void refuseScan(PlanClient client, Source source, IcebergTableHandle table, String reason) {
        try {
            client.refuseScan(source, table.getSchemaTableName().toString(), reason, PROPERTY.getName());
        } catch (IndexRequired e) {
            throw new TrinoException(StandardErrorCode.QUERY_REJECTED, e.getMessage(), e);
        }
    }
}
