package io.tidemark.spark;

import java.util.HashSet;
import java.util.Set;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.RebalancePartitions;
import org.apache.spark.sql.catalyst.plans.logical.RepartitionByExpression;
import org.apache.spark.sql.catalyst.plans.logical.Sort;
import org.apache.spark.sql.catalyst.plans.logical.WriteDelta;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation;
import scala.Option;

/**
 * A change that merges on read writes a delete file for each file that it touches. Spark sizes tasks by bytes, so it gives a few
 * scattered rows to one task, which writes hundreds of files in turn. More tasks on the same keys write the same files.
 */
final class DeleteWriters {
    private static final int FILES_PER_TASK = 8;

    private DeleteWriters() {}

    static LogicalPlan spread(LogicalPlan plan) {
        if (!(plan instanceof WriteDelta)) {
            return plan;
        }
        Set<String> files = new HashSet<>();
        for (LogicalPlan leaf : Scala.list(plan.collectLeaves())) {
            Scan scan = leaf instanceof DataSourceV2ScanRelation relation ? relation.scan() : null;
            if (scan instanceof HeldRows held) {
                held.parts().forEach(part -> files.addAll(part.files()));
            } else if (scan instanceof PickedRows picked) {
                files.addAll(picked.files());
            } else {
                // It may write much, and Spark should then split its tasks.
                return plan;
            }
        }
        int tasks = Math.min(
                files.size() / FILES_PER_TASK,
                SparkSession.active().sparkContext().defaultParallelism());
        return tasks > 1 ? Scala.mapChildren(plan, query -> over(tasks, query)) : plan;
    }

    private static LogicalPlan over(int tasks, LogicalPlan query) {
        if (query instanceof Sort sort && !sort.global()) {
            return Scala.mapChildren(sort, child -> over(tasks, child));
        }
        return query instanceof RebalancePartitions rebalance
                        && rebalance.partitionExpressions().nonEmpty()
                ? new RepartitionByExpression(
                        rebalance.partitionExpressions(), rebalance.child(), Option.apply(tasks), Option.empty())
                : query;
    }
}
