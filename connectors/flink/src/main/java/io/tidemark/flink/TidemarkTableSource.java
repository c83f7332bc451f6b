package io.tidemark.flink;

import io.tidemark.client.TidemarkClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.connector.source.LookupTableSource;
import org.apache.flink.table.connector.source.abilities.SupportsFilterPushDown;
import org.apache.flink.table.connector.source.abilities.SupportsProjectionPushDown;
import org.apache.flink.table.connector.source.lookup.AsyncLookupFunctionProvider;
import org.apache.flink.table.expressions.CallExpression;
import org.apache.flink.table.expressions.FieldReferenceExpression;
import org.apache.flink.table.expressions.ResolvedExpression;
import org.apache.flink.table.expressions.ValueLiteralExpression;
import org.apache.flink.table.functions.BuiltInFunctionDefinitions;
import org.apache.flink.table.types.DataType;
import org.apache.flink.table.types.logical.RowType;

/** Learns a join from Flink's planner, and refuses it there if it cannot be answered. */
final class TidemarkTableSource implements LookupTableSource, SupportsProjectionPushDown, SupportsFilterPushDown {
    private static final Duration PLANNING_PATIENCE = Duration.ofSeconds(15);

    private final TableOptions options;
    private final Set<String> constants;
    private RowType row;

    TidemarkTableSource(TableOptions options, RowType row, Set<String> constants) {
        this.options = options;
        this.row = row;
        this.constants = new HashSet<>(constants);
    }

    @Override
    public LookupRuntimeProvider getLookupRuntimeProvider(LookupContext context) {
        List<String> keys = Stream.of(context.getKeys()).map(this::columnAt).toList();
        Join join = new Join(options, row, keys, Set.copyOf(constants));
        try (TidemarkClient client =
                options.client().patience(PLANNING_PATIENCE).build()) {
            var unused = new IndexLookup(client, join);
        }
        return AsyncLookupFunctionProvider.of(new TidemarkLookupFunction(join));
    }

    @Override
    public boolean supportsNestedProjection() {
        return false;
    }

    @Override
    public void applyProjection(int[][] fields, DataType produced) {
        row = (RowType) produced.getLogicalType();
    }

    /** Flink passes {@code status = 'lost'} off as one more key, and only this tells them apart. It still applies every filter itself. */
    @Override
    public Result applyFilters(List<ResolvedExpression> filters) {
        List<ResolvedExpression> noted = new ArrayList<>();
        for (ResolvedExpression filter : filters) {
            if (filter instanceof CallExpression call
                    && call.getFunctionDefinition().equals(BuiltInFunctionDefinitions.EQUALS)
                    && call.getChildren().stream().anyMatch(ValueLiteralExpression.class::isInstance)) {
                for (ResolvedExpression side : call.getResolvedChildren()) {
                    if (side instanceof FieldReferenceExpression column) {
                        constants.add(column.getName());
                        noted.add(filter);
                    }
                }
            }
        }
        return Result.of(noted, filters);
    }

    @Override
    public DynamicTableSource copy() {
        return new TidemarkTableSource(options, row, constants);
    }

    @Override
    public String asSummaryString() {
        return options.toString();
    }

    private String columnAt(int[] path) {
        if (path.length > 1) {
            throw new ValidationException("Cannot join " + options
                    + " on a field of a ROW. Declare it as a column, such as `recipient.postcode`.");
        }
        return row.getFieldNames().get(path[0]);
    }
}
