package io.tidemark.trino;

import io.tidemark.connector.Source;
import io.trino.plugin.iceberg.IcebergColumnHandle;
import io.trino.plugin.iceberg.IcebergTableHandle;
import io.trino.plugin.iceberg.IcebergTableName;
import io.trino.plugin.iceberg.IcebergTransactionManager;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorSplitManager;
import io.trino.spi.connector.ConnectorSplitSource;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.Constraint;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import java.util.Set;

/** Wraps Iceberg's splits for the scans that an index may help. */
record IndexedSplitManager(ConnectorSplitManager iceberg, IcebergTransactionManager transactions, ScanPlanner planner)
        implements ConnectorSplitManager {
    /** Iceberg waits 1 s for a join's small side, since it gains little. With an index, giving up costs the whole scan. */
    private static final long JOIN_WAIT_MILLIS = 20_000;

    @Override
    public ConnectorSplitSource getSplits(
            ConnectorTransactionHandle transaction,
            ConnectorSession session,
            ConnectorTableHandle table,
            Set<ColumnHandle> dynamicColumns,
            Constraint constraint) {
        // Such a refresh of a view reads only the files that are new since its last one, and a plan is for a whole
        // snapshot.
        boolean incremental = transactions
                .get(transaction, session.getIdentity())
                .getIncrementalRefreshFromSnapshot()
                .isPresent();
        if (!incremental && Requirement.holdsIn(session)) {
            requireProspect(transaction, session, (IcebergTableHandle) table);
        }
        ConnectorSplitSource scan = iceberg.getSplits(transaction, session, table, dynamicColumns, constraint);
        if (incremental
                || !(table instanceof IndexedHandle handle && handle.prospect() instanceof Prospect.Indexed known)) {
            return scan;
        }
        boolean joinsOnIndex = dynamicColumns.stream()
                .map(IcebergColumnHandle.class::cast)
                .anyMatch(column -> ScanFilter.isIndexed(column, known.indexes()));
        long stockWait = scan.getRequestedDynamicFilterWaitTimeoutMillis();
        StockSplits splits = new StockSplits(scan);
        return new IndexedSplitSource(
                splits,
                doubted -> iceberg.getSplits(
                        transaction, session, IndexedHandle.doubting(handle, doubted), dynamicColumns, constraint),
                joinsOnIndex && stockWait > 0 ? Math.max(stockWait, JOIN_WAIT_MILLIS) : stockWait,
                dynamic -> planner.plan(session, handle, known, dynamic, splits));
    }

    /** {@code OPTIMIZE} and {@code ANALYZE} are no queries, and an empty table has nothing to scan. */
    private void requireProspect(
            ConnectorTransactionHandle transaction, ConnectorSession session, IcebergTableHandle table) {
        Prospect prospect =
                table instanceof IndexedHandle handle ? handle.prospect() : new Prospect.None(ScanFilter.UNSERVED);
        if (prospect instanceof Prospect.None none
                && table.getSnapshotId().isPresent()
                && !table.isRecordScannedFiles()
                && !table.getForAnalyze().orElse(false)
                && !IcebergTableName.isMaterializedViewStorage(table.getTableName())) {
            Source source = EngineTables.of(transactions.get(transaction, session.getIdentity()), session, table)
                    .source();
            Requirement.refuseScan(planner.client(), source, table, IndexedHandle.noIndex(none.reason()));
        }
    }

    @Override
    public ConnectorSplitSource getSplits(
            ConnectorTransactionHandle transaction, ConnectorSession session, ConnectorTableFunctionHandle function) {
        return iceberg.getSplits(transaction, session, function);
    }
}
