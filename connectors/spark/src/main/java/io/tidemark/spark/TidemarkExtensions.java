package io.tidemark.spark;

import java.util.ArrayList;
import java.util.List;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.SparkSessionExtensionsProvider;
import org.apache.spark.sql.catalyst.plans.logical.AppendData;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OverwriteByExpression;
import org.apache.spark.sql.catalyst.plans.logical.RowLevelWrite;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.catalyst.plans.logical.WithCTE;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.streaming.sources.WriteToMicroBatchDataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.runtime.BoxedUnit;

/** What {@code spark.sql.extensions} names. */
public final class TidemarkExtensions implements SparkSessionExtensionsProvider {
    @Override
    public BoxedUnit apply(SparkSessionExtensions extensions) {
        extensions.injectPlanNormalizationRule(session -> new Installer((SparkSession) session));
        extensions.injectPlanNormalizationRule(session -> new AppendRule());
        return BoxedUnit.UNIT;
    }

    /** Goes by a name first, so that Iceberg's classes are never loaded where it is not installed. */
    private static final class AppendRule extends Rule<LogicalPlan> {
        private static final Logger LOG = LoggerFactory.getLogger(AppendRule.class);

        @Override
        public LogicalPlan apply(LogicalPlan plan) {
            // One statement with several inserts is a union of them.
            if (plan instanceof Union || plan instanceof WithCTE) {
                return plan.mapChildren(this::apply);
            }
            try {
                if (plan instanceof AppendData append
                        && append.table() instanceof DataSourceV2Relation target
                        && isIceberg(target)) {
                    return AppendNotes.addTo(append, target);
                }
                if (plan instanceof OverwriteByExpression overwrite
                        && overwrite.table() instanceof DataSourceV2Relation target
                        && isIceberg(target)) {
                    return AppendNotes.addTo(overwrite, target);
                }
                if (plan instanceof RowLevelWrite merge
                        && merge.originalTable() instanceof DataSourceV2Relation target
                        && isIceberg(target)) {
                    return AppendNotes.addTo(merge, target);
                }
                return plan instanceof WriteToMicroBatchDataSource epoch
                                && epoch.relation().exists(AppendRule::isIceberg)
                        ? AppendNotes.addTo(epoch, epoch.relation().get())
                        : plan;
            } catch (LinkageError otherRelease) {
                LOG.warn("Cannot tell Tidemark what this append has read or left out", otherRelease);
                return plan;
            }
        }

        private static boolean isIceberg(DataSourceV2Relation target) {
            return target.table().getClass().getName().startsWith("org.apache.iceberg.");
        }
    }

    /** No extension point lies after scans and writes are built. A session's extra optimizations do, but users may reset them. */
    private static final class Installer extends Rule<LogicalPlan> {
        private final SparkSession session;

        Installer(SparkSession session) {
            this.session = session;
        }

        @Override
        public synchronized LogicalPlan apply(LogicalPlan plan) {
            List<Rule<LogicalPlan>> rules =
                    new ArrayList<>(Scala.list(session.experimental().extraOptimizations()));
            if (rules.stream().noneMatch(IndexRule.class::isInstance)) {
                rules.add(new IndexRule());
                session.experimental().extraOptimizations_$eq(Scala.seq(rules));
            }
            Explanation.install(session.sessionState().conf());
            return plan;
        }
    }
}
