package io.tidemark.trino;

import io.tidemark.connector.SqlIndexes;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableMetadata;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.InMemoryRecordSet;
import io.trino.spi.connector.RecordCursor;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.connector.SystemTable;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.VarcharType;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The table {@code "t$indexes"}. */
record IndexesTable(SchemaTableName name, Supplier<List<List<@Nullable Object>>> rows) implements SystemTable {
    static final String SUFFIX = "$indexes";

    @Override
    public Distribution getDistribution() {
        return Distribution.SINGLE_COORDINATOR;
    }

    @Override
    public ConnectorTableMetadata getTableMetadata() {
        return new ConnectorTableMetadata(
                name,
                SqlIndexes.HEADINGS.stream()
                        .map(heading -> new ColumnMetadata(
                                heading.name(), heading.isText() ? VarcharType.VARCHAR : BigintType.BIGINT))
                        .toList());
    }

    @Override
    public RecordCursor cursor(
            ConnectorTransactionHandle transaction, ConnectorSession session, TupleDomain<Integer> filter) {
        InMemoryRecordSet.Builder records = InMemoryRecordSet.builder(getTableMetadata());
        rows.get().forEach(row -> records.addRow(row.toArray()));
        return records.build().cursor();
    }
}
