package io.tidemark.spark;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.QueryPlanningTracker;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.CommandExecutionMode;
import org.apache.spark.sql.execution.DoNotCleanup$;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SQLExecution;
import scala.Option;

/** Collects an optimized plan's rows in one job, which sends the driver a bounded number of bytes however many there are. */
final class FewRows {
    private static final long MAX_BYTES = 256 << 20;
    private static final long MAX_KEPT_BYTES = 64 << 20;
    private static final int MAX_PARTITIONS = 2048;

    private FewRows() {}

    /** Empty if they are not few. */
    static Optional<List<InternalRow>> of(LogicalPlan plan, int maxRows) {
        if (plan instanceof LocalRelation local) {
            return Optional.of(Scala.list(local.data()))
                    .filter(rows -> rows.size() <= maxRows)
                    .map(List::copyOf);
        }
        // A plan may be made outside any execution, as by cache(), and tasks then get none of the session's settings.
        return SQLExecution.withSQLConfPropagated(SparkSession.active(), () -> collect(plan, maxRows));
    }

    private static Optional<List<InternalRow>> collect(LogicalPlan plan, int maxRows) {
        JavaRDD<InternalRow> all = executionOf(plan).toRdd().toJavaRDD();
        if (all.getNumPartitions() > MAX_PARTITIONS) {
            return Optional.empty();
        }
        long maxBytes = Math.min(MAX_KEPT_BYTES, MAX_BYTES / Math.max(1, all.getNumPartitions()));
        List<List<UnsafeRow>> whole =
                all.mapPartitions(rows -> ifFew(rows, maxRows, maxBytes)).collect();
        List<UnsafeRow> rows = whole.stream().flatMap(List::stream).toList();
        boolean few = whole.size() == all.getNumPartitions()
                && rows.size() <= maxRows
                && rows.stream().mapToLong(UnsafeRow::getSizeInBytes).sum() <= MAX_KEPT_BYTES;
        return few ? Optional.of(List.copyOf(rows)) : Optional.empty();
    }

    private static Iterator<List<UnsafeRow>> ifFew(Iterator<InternalRow> partition, int maxRows, long maxBytes) {
        List<UnsafeRow> rows = new ArrayList<>();
        long bytes = 0;
        while (partition.hasNext()) {
            UnsafeRow row = (UnsafeRow) partition.next();
            bytes += row.getSizeInBytes();
            if (rows.size() == maxRows || bytes > maxBytes) {
                return Collections.emptyIterator();
            }
            rows.add(row.copy());
        }
        return List.of(rows).iterator();
    }

    private static QueryExecution executionOf(LogicalPlan plan) {
        return new QueryExecution(
                SparkSession.active(),
                plan,
                new QueryPlanningTracker(Option.empty()),
                CommandExecutionMode.SKIP(),
                DoNotCleanup$.MODULE$,
                false) {
            @Override
            public LogicalPlan optimizedPlan() {
                return plan;
            }
        };
    }
}
