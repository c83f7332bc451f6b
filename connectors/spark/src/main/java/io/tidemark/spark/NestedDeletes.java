package io.tidemark.spark;

import io.tidemark.connector.IndexRequired;
import java.util.Set;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.SQLExecution;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While it runs, Delta's overwrite by a condition makes a DELETE, which it analyzes and never optimizes. This rule of the analyzer
 * hands that to {@link DeltaChanges}. A user's own DELETE waits for {@link IndexRule}, since the optimizer would undo the change.
 */
final class NestedDeletes extends Rule<LogicalPlan> {
    private static final Logger LOG = LoggerFactory.getLogger(NestedDeletes.class);

    /** Before and after Delta's own rule, as the extensions come in either order. By name, as Delta may not be installed. */
    private static final Set<String> DELETES = Set.of(
            "org.apache.spark.sql.catalyst.plans.logical.DeltaDelete",
            "org.apache.spark.sql.delta.commands.DeleteCommand");

    private final SparkSession session;

    NestedDeletes(SparkSession session) {
        this.session = session;
    }

    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        if (!DELETES.contains(plan.getClass().getName()) || !plan.resolved() || !isInsideAStatement()) {
            return plan;
        }
        try {
            return DeltaChanges.withAllMatches(plan);
        } catch (IndexRequired refusal) {
            throw refusal;
        } catch (RuntimeException | LinkageError e) {
            LOG.warn("Cannot ask indexes which rows this statement replaces", e);
            return plan;
        }
    }

    private boolean isInsideAStatement() {
        return session.sparkContext().getLocalProperty(SQLExecution.EXECUTION_ID_KEY()) != null;
    }
}
