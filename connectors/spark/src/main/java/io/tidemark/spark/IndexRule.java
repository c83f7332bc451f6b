package io.tidemark.spark;

import io.tidemark.connector.IndexRequired;
import java.util.Optional;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Subquery;
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces scans by the rows that an index finds. It is the optimizer's last rule, so the source has already fixed the snapshot
 * and a write's checks for conflicts, and neither changes. Every filter and join stays in the plan.
 */
final class IndexRule extends Rule<LogicalPlan> {
    private static final Logger LOG = LoggerFactory.getLogger(IndexRule.class);
    private static final TreeNodeTag<Boolean> DONE = new TreeNodeTag<>("tidemark.done");

    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        // Spark repeats the rule until nothing changes, and shows it each subquery before the whole.
        if (plan.getTagValue(DONE).isDefined() || plan instanceof Subquery || isPlannedAgain(plan)) {
            return plan;
        }
        Optional<LogicalPlan> byRows = MetadataDeletes.replanned(plan);
        if (byRows.isPresent()) {
            return byRows.get();
        }
        LogicalPlan narrowed = plan;
        try {
            // By its name, so that Delta's classes are loaded only where it is installed.
            narrowed = plan.getClass().getName().startsWith("org.apache.spark.sql.delta.commands.")
                    ? DeltaChanges.withAllMatches(plan)
                    : plan;
            narrowed = DeleteWriters.spread(Narrowing.of(narrowed));
        } catch (IndexRequired refusal) {
            throw refusal;
        } catch (RuntimeException | LinkageError e) {
            LOG.warn("Cannot use indexes for this query", e);
        }
        Requirement.check(narrowed);
        narrowed.setTagValue(DONE, true);
        return narrowed;
    }

    /** Delta plans a write's query inside its transaction, which must see what is read. */
    private static boolean isPlannedAgain(LogicalPlan plan) {
        return plan instanceof V2WriteCommand write
                && write.table() instanceof DataSourceV2Relation target
                && target.table().capabilities().contains(TableCapability.V1_BATCH_WRITE);
    }
}
