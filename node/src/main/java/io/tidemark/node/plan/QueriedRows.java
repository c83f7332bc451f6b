package io.tidemark.node.plan;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.plan.Filter;
import io.tidemark.engine.plan.RowFiles;
import io.tidemark.engine.plan.Selection;
import io.tidemark.engine.query.Query;
import io.tidemark.format.schema.Column;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjLongConsumer;

/**
 * A plan's rows by way of a query, which can intersect indexes and take values from their keys. That pays where each index alone
 * has many matches.
 *
 * @param fetches how many rows could be fetched for the cost of the engine's scan
 * @param planned how many the plan's own index would fetch
 */
record QueriedRows(TableReader reader, long at, Filter filter, long fetches, long planned, Query.Memory memory)
        implements PlanReply.Rows {
    private static final int ENTRIES_PER_FETCH = 256;

    private static final int ROWS_SENT_AT_ONCE = 4096;

    /** An estimate takes two conditions for independent, and they may not be. */
    private static final int ERROR_OF_ESTIMATES = 2;

    @Override
    public List<String> forEach(List<Column> columns, ReadOptions options, ObjLongConsumer<Object[]> consumer) {
        ReadOptions read = columns.isEmpty()
                ? options.withAddresses()
                : options.withColumns(columns.stream().map(Column::name).toList());
        long[] left = {0};
        try (Answer answer =
                Query.inAnyOrder(reader, read.withAt(at), filter, cost -> left[0] = mostRows(cost), memory)) {
            if (!columns.isEmpty() && !answer.columns().equals(columns)) {
                throw ErrorCode.REFUSED.error("The table's columns have changed");
            }
            answer.forEachRemaining(row -> {
                if (left[0]-- == 0) {
                    throw new PlanReply.TooLarge();
                }
                consumer.accept(columns.isEmpty() ? new Object[0] : row, answer.lastAddress());
            });
            return Objects.requireNonNull(answer.stats().indexes());
        }
    }

    /** An engine scans a few columns quickly, and takes microseconds for each row that it is sent. */
    private long coveredRows() {
        return Math.min(RowFiles.COVERED_ROWS_PER_FETCH * fetches, ROWS_SENT_AT_ONCE + 2 * fetches);
    }

    private long mostRows(Query.Cost cost) {
        long affordable = Math.clamp(cost.covered() ? coveredRows() : fetches, Selection.FEW_ROWS, RowFiles.MOST_ROWS);
        if (cost.rows() > affordable
                || cost.entries() > ENTRIES_PER_FETCH * Math.max(fetches, Selection.FEW_ROWS)
                || (!cost.covered() && ERROR_OF_ESTIMATES * cost.rows() > planned)) {
            throw new PlanReply.TooLarge();
        }
        return Math.min(RowFiles.MOST_ROWS, ERROR_OF_ESTIMATES * affordable);
    }
}
