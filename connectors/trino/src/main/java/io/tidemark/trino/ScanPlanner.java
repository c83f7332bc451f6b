package io.tidemark.trino;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.airlift.log.Logger;
import io.tidemark.connector.Indexes;
import io.tidemark.connector.Plan;
import io.tidemark.connector.PlanClient;
import io.tidemark.connector.PlanRequest;
import io.tidemark.connector.PlannedFile;
import io.tidemark.connector.Term;
import io.trino.plugin.iceberg.IcebergColumnHandle;
import io.trino.plugin.iceberg.IcebergSplit;
import io.trino.plugin.iceberg.IcebergTablePartitioning;
import io.trino.spi.classloader.ThreadContextClassLoader;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.DynamicFilterSnapshot;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Asks Tidemark for a scan's rows, or else for its files. */
record ScanPlanner(PlanClient client, RowsDecoder decoder, ExecutorService threads) {
    private static final Logger LOG = Logger.get(ScanPlanner.class);

    /** Fails only if an index is required, since the ordinary scan is always right. */
    ListenableFuture<ScanPlan> plan(
            ConnectorSession session,
            IndexedHandle table,
            Prospect.Indexed known,
            DynamicFilterSnapshot dynamic,
            StockSplits scan) {
        ListenableFuture<ScanPlan> best = best(session, table, known, dynamic, scan);
        return !Requirement.holdsIn(session) || table.getForAnalyze().orElse(false)
                ? best
                : Futures.transform(
                        best,
                        plan -> {
                            if (plan instanceof ScanPlan.Ordinary) {
                                Requirement.refuseScan(client, known.source(), table, plan.text());
                            }
                            return plan;
                        },
                        threads);
    }

    private ListenableFuture<ScanPlan> best(
            ConnectorSession session,
            IndexedHandle table,
            Prospect.Indexed known,
            DynamicFilterSnapshot dynamic,
            StockSplits scan) {
        ScanFilter filter = table.filterWith(dynamic.currentPredicate().transformKeys(IcebergColumnHandle.class::cast));
        if (filter.servedBy(known.indexes()).isEmpty()) {
            return Futures.immediateFuture(table.noting(ScanPlan.ordinary(ScanFilter.UNSERVED)));
        }
        return Futures.submit(
                () -> {
                    try (var _ = new ThreadContextClassLoader(TidemarkConnector.LOADER)) {
                        PlanRequest request = known.request(filter.on(known.indexes()));
                        if (Requirement.holdsIn(session)) {
                            request = request.withAnyRows();
                        } else if (!filter.onlyListsKeysOf(known.indexes())) {
                            request = request.withMaxRows(scan.costInFetches(dynamic));
                        }
                        return table.noting(ask(session, table, request, known.indexes()));
                    } catch (IOException | RuntimeException e) {
                        LOG.warn(e, "Cannot use a plan for %s", table.getSchemaTableName());
                        return table.noting(ScanPlan.ordinary("Cannot use Tidemark's plan: " + e.getMessage()));
                    }
                },
                threads);
    }

    private ScanPlan ask(ConnectorSession session, IndexedHandle table, PlanRequest request, Indexes indexes)
            throws IOException {
        Plan plan = columnsAsRows(table)
                .map(columns -> client.rows(request, columns))
                .orElseGet(() -> client.positions(request));
        if (!(plan instanceof Plan.Rows rows)) {
            return narrowed(plan, indexes);
        }
        return decoder.splitsOf(session, table, rows.parquet())
                .<ScanPlan>map(splits -> new ScanPlan.Rows(gave(rows.indexes(), rows.count() + " rows"), splits))
                .orElseGet(() -> narrowed(client.positions(request), indexes));
    }

    /** Empty if the scan needs Iceberg's own splits. */
    private static Optional<List<Term>> columnsAsRows(IndexedHandle table) {
        // A filter's columns are always read, so none at all means that Trino has not told which.
        if (table.getProjectedColumns().isEmpty()
                || table.getTablePartitioning()
                        .filter(IcebergTablePartitioning::active)
                        .isPresent()) {
            return Optional.empty();
        }
        List<IcebergColumnHandle> columns = RowsDecoder.columnsOf(table).stream()
                .map(IcebergColumnHandle::getBaseColumn)
                .toList();
        List<Term> terms = columns.stream()
                .flatMap(column -> ColumnTerms.of(column).stream())
                .toList();
        return terms.size() < columns.size()
                ? Optional.empty()
                : Optional.of(terms.stream().distinct().toList());
    }

    private static ScanPlan narrowed(Plan plan, Indexes indexes) {
        return switch (plan) {
            case Plan.Files files ->
                new ScanPlan.Files(
                        gave(files.indexes(), files.files().size() + " files"),
                        among(files),
                        indexes.fieldsOf(files.indexes()));
            case Plan.NoHelp none -> ScanPlan.ordinary(none.message());
            default -> throw new IllegalStateException("It is of a kind that was not asked for");
        };
    }

    /** Where Tidemark may spell a path otherwise, as behind a link, a likeness is enough: one file too many does no harm. */
    private static Predicate<IcebergSplit> among(Plan.Files plan) {
        if (plan.exactPaths()) {
            return split -> plan.find(split.path()).isPresent();
        }
        Set<String> names =
                plan.files().stream().map(file -> nameOf(file.location())).collect(Collectors.toSet());
        Set<Long> sizes = plan.files().stream().map(PlannedFile::size).collect(Collectors.toSet());
        return split -> names.contains(nameOf(split.path())) || sizes.contains(split.fileSize());
    }

    private static String nameOf(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    private static String gave(List<String> indexes, String what) {
        return "index " + String.join(", ", indexes) + " gave " + what;
    }
}
