package io.tidemark.trino;

import io.tidemark.connector.FirstRows;
import io.tidemark.connector.Indexes;
import io.tidemark.connector.PlanClient;
import io.tidemark.connector.Source;
import io.tidemark.connector.SqlIndexes;
import io.trino.plugin.base.classloader.ClassLoaderSafeConnectorMetadata;
import io.trino.plugin.iceberg.IcebergColumnHandle;
import io.trino.plugin.iceberg.IcebergMetadata;
import io.trino.plugin.iceberg.IcebergTableHandle;
import io.trino.plugin.iceberg.IcebergTableName;
import io.trino.plugin.iceberg.LoadedTables;
import io.trino.spi.classloader.ThreadContextClassLoader;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.ConnectorAnalyzeMetadata;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorPartitioningHandle;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableExecuteHandle;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTableMetadata;
import io.trino.spi.connector.Constraint;
import io.trino.spi.connector.ConstraintApplicationResult;
import io.trino.spi.connector.LimitApplicationResult;
import io.trino.spi.connector.ProjectionApplicationResult;
import io.trino.spi.connector.RetryMode;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.connector.SortItem;
import io.trino.spi.connector.SortOrder;
import io.trino.spi.connector.SystemTable;
import io.trino.spi.connector.TopNApplicationResult;
import io.trino.spi.expression.ConnectorExpression;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.session.PropertyMetadata;
import io.trino.spi.statistics.TableStatisticsMetadata;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Types;

/** Notes a table's indexes in each handle that the optimizer derives, and adds the statements on them. Iceberg's answers are otherwise unchanged. */
final class IndexedMetadata extends ClassLoaderSafeConnectorMetadata {
    static final PropertyMetadata<Boolean> USE_INDEXES = PropertyMetadata.booleanProperty(
            "use_indexes", "Ask Tidemark for the rows of selective scans", true, false);

    private final IcebergMetadata transaction;
    private final PlanClient client;

    IndexedMetadata(ConnectorMetadata iceberg, IcebergMetadata transaction, PlanClient client) {
        super(iceberg, TidemarkConnector.LOADER);
        this.transaction = transaction;
        this.client = client;
    }

    @Override
    public Optional<ConstraintApplicationResult<ConnectorTableHandle>> applyFilter(
            ConnectorSession session, ConnectorTableHandle table, Constraint constraint) {
        OptimizerHints before = IndexedHandle.wishesOf(table);
        OptimizerHints wishes = before.and(constraint);
        return super.applyFilter(session, table, constraint)
                .or(() -> wishes.equals(before)
                        ? Optional.empty()
                        : Optional.of(new ConstraintApplicationResult<>(
                                table, constraint.getSummary(), constraint.getExpression(), false)))
                .map(result -> result.transform(derived -> indexed(session, derived, wishes)));
    }

    @Override
    public Optional<ProjectionApplicationResult<ConnectorTableHandle>> applyProjection(
            ConnectorSession session,
            ConnectorTableHandle table,
            List<ConnectorExpression> projections,
            Map<String, ColumnHandle> assignments) {
        return super.applyProjection(session, table, projections, assignments)
                .map(result -> new ProjectionApplicationResult<>(
                        indexed(session, result.getHandle(), IndexedHandle.wishesOf(table)),
                        result.getProjections(),
                        result.getAssignments(),
                        result.isPrecalculateStatistics()));
    }

    @Override
    public Optional<LimitApplicationResult<ConnectorTableHandle>> applyLimit(
            ConnectorSession session, ConnectorTableHandle table, long limit) {
        return super.applyLimit(session, table, limit)
                .map(result -> new LimitApplicationResult<>(
                        indexed(session, result.getHandle(), IndexedHandle.wishesOf(table)),
                        result.isLimitGuaranteed(),
                        result.isPrecalculateStatistics()));
    }

    @Override
    public Optional<TopNApplicationResult<ConnectorTableHandle>> applyTopN(
            ConnectorSession session,
            ConnectorTableHandle table,
            long rows,
            List<SortItem> order,
            Map<String, ColumnHandle> assignments) {
        IcebergTableHandle handle = (IcebergTableHandle) table;
        SortOrder direction = order.getFirst().getSortOrder();
        if (!IndexedHandle.wishesOf(table).equals(OptimizerHints.NONE)
                || !handle.getEnforcedPredicate().isAll()
                || !handle.getUnenforcedPredicate().isAll()
                || !(assignments.get(order.getFirst().getName()) instanceof IcebergColumnHandle column)
                || !column.isBaseColumn()
                || !ScanFilter.canCompare(column)) {
            return Optional.empty();
        }
        FirstRows first = new FirstRows(
                ColumnTerms.of(column).orElseThrow(), rows, !direction.isAscending(), direction.isNullsFirst());
        return Optional.of(new TopNApplicationResult<>(
                indexed(session, table, new OptimizerHints(TupleDomain.all(), Clauses.EVERY_ROW, first)),
                false,
                false));
    }

    @Override
    public Optional<ConnectorTableHandle> applyPartitioning(
            ConnectorSession session,
            ConnectorTableHandle table,
            Optional<ConnectorPartitioningHandle> partitioning,
            List<ColumnHandle> columns) {
        return super.applyPartitioning(session, table, partitioning, columns)
                .map(derived -> indexed(session, derived, IndexedHandle.wishesOf(table)));
    }

    @Override
    public TableStatisticsMetadata getStatisticsCollectionMetadataForWrite(
            ConnectorSession session, ConnectorTableMetadata table, boolean replace) {
        return DistinctValuesSketch.usedIn(super.getStatisticsCollectionMetadataForWrite(session, table, replace));
    }

    @Override
    public ConnectorAnalyzeMetadata getStatisticsCollectionMetadata(
            ConnectorSession session, ConnectorTableHandle table, Map<String, Object> properties) {
        ConnectorAnalyzeMetadata stock = super.getStatisticsCollectionMetadata(session, table, properties);
        return new ConnectorAnalyzeMetadata(
                stock.getTableHandle(), DistinctValuesSketch.usedIn(stock.getStatisticsMetadata()));
    }

    @Override
    public Optional<ConnectorTableExecuteHandle> getTableHandleForExecute(
            ConnectorSession session,
            ConnectorAccessControl access,
            ConnectorTableHandle table,
            String procedure,
            Map<String, Object> arguments,
            RetryMode retries) {
        if (!IndexProcedure.isNamed(procedure)) {
            return super.getTableHandleForExecute(session, access, table, procedure, arguments, retries);
        }
        IcebergTableHandle handle = (IcebergTableHandle) table;
        // Some of Trino's access controls let everybody execute a table's procedures.
        access.checkCanSetTableProperties(null, handle.getSchemaTableName(), Map.of());
        return Optional.of(IndexProcedure.of(EngineTables.of(transaction, session, handle), procedure, arguments));
    }

    @Override
    public Map<String, Long> executeTableExecute(ConnectorSession session, ConnectorTableExecuteHandle handle) {
        if (!(handle instanceof IndexProcedure procedure)) {
            return super.executeTableExecute(session, handle);
        }
        return EngineTables.withIndexes(client, procedure.table(), indexes -> {
            procedure.run(indexes);
            return Map.of();
        });
    }

    @Override
    public Optional<SystemTable> getSystemTable(ConnectorSession session, SchemaTableName name) {
        if (!name.getTableName().endsWith(IndexesTable.SUFFIX)) {
            return super.getSystemTable(session, name);
        }
        String own = name.getTableName();
        SchemaTableName base = new SchemaTableName(
                name.getSchemaName(), own.substring(0, own.length() - IndexesTable.SUFFIX.length()));
        return Optional.ofNullable(getTableHandle(session, base, Optional.empty(), Optional.empty()))
                .filter(IcebergTableHandle.class::isInstance)
                .map(handle -> EngineTables.of(transaction, session, (IcebergTableHandle) handle))
                .map(table -> new IndexesTable(name, () -> EngineTables.withIndexes(client, table, SqlIndexes::list)));
    }

    private ConnectorTableHandle indexed(
            ConnectorSession session, ConnectorTableHandle derived, OptimizerHints wishes) {
        IcebergTableHandle handle = (IcebergTableHandle) derived;
        return new IndexedHandle(handle, wishes, prospect(session, handle));
    }

    /** An index does not know the value that a column's default gives to older rows. */
    private static Indexes withoutDefaults(Indexes indexes, IcebergTableHandle query) {
        if (indexes.list().isEmpty()) {
            return indexes;
        }
        // Time travel reads by the snapshot's schema, which is not the table's.
        Schema schema = SchemaParser.fromJson(query.getTableSchemaJson());
        return new Indexes(
                indexes.list().stream()
                        .filter(index -> index.fields().stream()
                                .noneMatch(field -> schema.findField(field.id()) instanceof Types.NestedField column
                                        && column.initialDefaultLiteral() != null))
                        .toList(),
                "The indexed columns have defaults");
    }

    private Prospect prospect(ConnectorSession session, IcebergTableHandle handle) {
        if (!session.getProperty(USE_INDEXES.getName(), Boolean.class)) {
            return new Prospect.None("use_indexes is off");
        }
        if (handle.getSnapshotId().isEmpty()) {
            return new Prospect.None("The table is empty");
        }
        // OPTIMIZE removes every file that Iceberg lists, and a limit counts the rows of each.
        if (handle.isRecordScannedFiles() || handle.getLimit().isPresent()) {
            return new Prospect.None("The query reads whole files");
        }
        if (IcebergTableName.isMaterializedViewStorage(handle.getTableName())) {
            return new Prospect.None("It is a materialized view");
        }
        try (var _ = new ThreadContextClassLoader(TidemarkConnector.LOADER)) {
            Table table = LoadedTables.of(transaction, session, handle);
            String uuid = ((HasTableOperations) table).operations().current().uuid();
            Snapshot snapshot = table.snapshot(handle.getSnapshotId().orElseThrow());
            if (uuid == null || snapshot == null) {
                return new Prospect.None("The table's metadata lacks its UUID or the snapshot");
            }
            Source source = Source.iceberg(uuid, table.location());
            Indexes indexes = withoutDefaults(
                    Requirement.holdsIn(session) ? client.currentIndexes(source) : client.indexes(source), handle);
            return indexes.list().isEmpty()
                    ? new Prospect.None(indexes.reason())
                    : new Prospect.Indexed(
                            source,
                            snapshot.snapshotId(),
                            snapshot.manifestListLocation(),
                            handle.getNameMappingJson().orElse(""),
                            indexes);
        }
    }
}
