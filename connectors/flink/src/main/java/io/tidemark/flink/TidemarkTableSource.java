package io.tidemark.flink;

import io.tidemark.client.TidemarkClient;
import java.time.Duration;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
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
import org.apache.flink.table.types.logical.LogicalTypeFamily;
import org.apache.flink.table.types.logical.LogicalTypeRoot;
import org.apache.flink.table.types.logical.RowType;
import org.jspecify.annotations.Nullable;

/** Learns a join from Flink's planner, and refuses it there if it cannot be answered. */
final class TidemarkTableSource implements LookupTableSource, SupportsProjectionPushDown, SupportsFilterPushDown {
    private static final Duration PLANNING_PATIENCE = Duration.ofSeconds(15);

    private final TableOptions options;
    private final Set<String> constants;
    /** The dates that must equal a literal in quotes. */
    private final Set<String> days = new HashSet<>();
    /** The other columns that must, though they hold no text. */
    private final Set<String> quoted = new HashSet<>();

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
        for (String key : keys) {
            if (quoted.contains(key)) {
                throw join.refusal("Flink cannot look up '" + key + "' by text in quotes. Give the literal its type, as"
                        + " in DATE '2027-01-02' or TIMESTAMP '2027-01-02 10:00:00.000000'.");
            }
        }
        if (!keys.containsAll(days)) {
            throw join.refusal(
                    "its plan lacks the condition on " + days + ". If an earlier release compiled it, compile"
                            + " it again. Otherwise give the literal its type, as in DATE '2027-01-02'.");
        }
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

    /**
     * Flink passes {@code status = 'lost'} off as one more key, and only this tells them apart. Every filter must stay in
     * its plan, or it would take two joins that differ in one for the same. A day in quotes goes back as a date, since Flink
     * would generate code for that text which does not compile.
     */
    @Override
    public Result applyFilters(List<ResolvedExpression> filters) {
        List<ResolvedExpression> noted = new ArrayList<>();
        List<ResolvedExpression> remaining = new ArrayList<>(filters);
        for (ResolvedExpression filter : filters) {
            if (filter instanceof CallExpression call
                    && call.getFunctionDefinition().equals(BuiltInFunctionDefinitions.EQUALS)
                    && sideOf(call, FieldReferenceExpression.class) instanceof FieldReferenceExpression column
                    && sideOf(call, ValueLiteralExpression.class) instanceof ValueLiteralExpression literal) {
                constants.add(column.getName());
                noted.add(filter);
                if (isText(literal) && !isText(column)) {
                    LocalDate day = dayIn(literal, column);
                    if (day != null) {
                        days.add(column.getName());
                        remaining.set(
                                remaining.indexOf(filter),
                                call.replaceArgs(
                                        List.of(column, new ValueLiteralExpression(day)), call.getOutputDataType()));
                    } else {
                        quoted.add(column.getName());
                    }
                }
            }
        }
        return Result.of(noted, remaining);
    }

    private static @Nullable ResolvedExpression sideOf(CallExpression call, Class<?> kind) {
        return call.getResolvedChildren().stream()
                .filter(kind::isInstance)
                .findFirst()
                .orElse(null);
    }

    private static boolean isText(ResolvedExpression expression) {
        return expression.getOutputDataType().getLogicalType().is(LogicalTypeFamily.CHARACTER_STRING);
    }

    private static @Nullable LocalDate dayIn(ValueLiteralExpression text, FieldReferenceExpression column) {
        try {
            return column.getOutputDataType().getLogicalType().is(LogicalTypeRoot.DATE)
                    ? LocalDate.parse(text.getValueAs(String.class).orElse(""))
                    : null;
        } catch (DateTimeParseException otherSpelling) {
            return null;
        }
    }

    @Override
    public DynamicTableSource copy() {
        TidemarkTableSource copy = new TidemarkTableSource(options, row, constants);
        copy.days.addAll(days);
        copy.quoted.addAll(quoted);
        return copy;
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
