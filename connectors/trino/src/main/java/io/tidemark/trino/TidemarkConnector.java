package io.tidemark.trino;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Sets;
import io.airlift.concurrent.Threads;
import io.tidemark.connector.PlanClient;
import io.trino.plugin.base.classloader.ClassLoaderSafeConnectorSplitManager;
import io.trino.plugin.iceberg.IcebergConnector;
import io.trino.plugin.iceberg.IcebergTransactionManager;
import io.trino.spi.connector.Connector;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.ConnectorCapabilities;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorNodePartitioningProvider;
import io.trino.spi.connector.ConnectorPageSinkProvider;
import io.trino.spi.connector.ConnectorPageSourceProviderFactory;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorSplitManager;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.SystemTable;
import io.trino.spi.connector.TableProcedureMetadata;
import io.trino.spi.function.FunctionProvider;
import io.trino.spi.function.table.ConnectorTableFunction;
import io.trino.spi.procedure.Procedure;
import io.trino.spi.session.PropertyMetadata;
import io.trino.spi.transaction.IsolationLevel;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Has its own metadata, splits and page sources around Iceberg's, and passes all else on. */
final class TidemarkConnector implements Connector {
    static final ClassLoader LOADER = TidemarkConnector.class.getClassLoader();

    /** Bounds the rows that the coordinator decodes at one time. */
    private static final int PLANS_AT_ONCE = 16;

    private final IcebergConnector iceberg;
    private final IcebergTransactionManager transactions;
    private final PlanClient client;
    private final ExecutorService planning =
            Executors.newFixedThreadPool(PLANS_AT_ONCE, Threads.daemonThreadsNamed("tidemark-splits-%s"));

    TidemarkConnector(IcebergConnector iceberg) {
        this.iceberg = iceberg;
        transactions = iceberg.getInjector().getInstance(IcebergTransactionManager.class);
        TidemarkConfig config = iceberg.getInjector().getInstance(TidemarkConfig.class);
        client = new PlanClient(
                config.getUri(),
                config.getToken().orElse(null),
                config.getTimeout().toJavaTime());
    }

    @Override
    public ConnectorMetadata getMetadata(ConnectorSession session, ConnectorTransactionHandle transaction) {
        return new IndexedMetadata(
                iceberg.getMetadata(session, transaction),
                transactions.get(transaction, session.getIdentity()),
                client);
    }

    @Override
    public ConnectorSplitManager getSplitManager() {
        return new ClassLoaderSafeConnectorSplitManager(
                new IndexedSplitManager(
                        iceberg.getSplitManager(),
                        transactions,
                        new ScanPlanner(client, new RowsDecoder(iceberg.getInjector()), planning)),
                LOADER);
    }

    @Override
    public ConnectorPageSourceProviderFactory getPageSourceProviderFactory() {
        return () -> new PageSources(iceberg.getPageSourceProviderFactory().createPageSourceProvider());
    }

    @Override
    public List<PropertyMetadata<?>> getSessionProperties() {
        return ImmutableList.<PropertyMetadata<?>>builder()
                .addAll(iceberg.getSessionProperties())
                .add(IndexedMetadata.USE_INDEXES, Requirement.PROPERTY)
                .build();
    }

    @Override
    public void shutdown() {
        planning.shutdownNow();
        client.close();
        iceberg.shutdown();
    }

    @Override
    public ConnectorTransactionHandle beginTransaction(IsolationLevel level, boolean readOnly, boolean autoCommit) {
        return iceberg.beginTransaction(level, readOnly, autoCommit);
    }

    @Override
    public void commit(ConnectorTransactionHandle transaction) {
        iceberg.commit(transaction);
    }

    @Override
    public void rollback(ConnectorTransactionHandle transaction) {
        iceberg.rollback(transaction);
    }

    @Override
    public Set<ConnectorCapabilities> getCapabilities() {
        return iceberg.getCapabilities();
    }

    @Override
    public ConnectorAccessControl getAccessControl() {
        return iceberg.getAccessControl();
    }

    @Override
    public ConnectorPageSinkProvider getPageSinkProvider() {
        return iceberg.getPageSinkProvider();
    }

    @Override
    public ConnectorNodePartitioningProvider getNodePartitioningProvider() {
        return new Buckets(iceberg.getNodePartitioningProvider());
    }

    @Override
    public Set<Procedure> getProcedures() {
        return iceberg.getProcedures();
    }

    @Override
    public Set<TableProcedureMetadata> getTableProcedures() {
        return Sets.union(iceberg.getTableProcedures(), IndexProcedure.ALL);
    }

    @Override
    public Set<ConnectorTableFunction> getTableFunctions() {
        return iceberg.getTableFunctions();
    }

    @Override
    public Optional<FunctionProvider> getFunctionProvider() {
        return iceberg.getFunctionProvider();
    }

    @Override
    public Set<SystemTable> getSystemTables() {
        return iceberg.getSystemTables();
    }

    @Override
    public List<PropertyMetadata<?>> getSchemaProperties() {
        return iceberg.getSchemaProperties();
    }

    @Override
    public List<PropertyMetadata<?>> getTableProperties() {
        return iceberg.getTableProperties();
    }

    @Override
    public List<PropertyMetadata<?>> getViewProperties() {
        return iceberg.getViewProperties();
    }

    @Override
    public List<PropertyMetadata<?>> getMaterializedViewProperties() {
        return iceberg.getMaterializedViewProperties();
    }

    @Override
    public List<PropertyMetadata<?>> getAnalyzeProperties() {
        return iceberg.getAnalyzeProperties();
    }
}
