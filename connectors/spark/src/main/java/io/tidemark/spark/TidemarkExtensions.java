package io.tidemark.spark;

import java.util.ArrayList;
import java.util.List;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.SparkSessionExtensionsProvider;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.classic.SparkSession;
import scala.runtime.BoxedUnit;

/** What {@code spark.sql.extensions} names. */
public final class TidemarkExtensions implements SparkSessionExtensionsProvider {
    @Override
    public BoxedUnit apply(SparkSessionExtensions extensions) {
        extensions.injectPlanNormalizationRule(session -> new Installer((SparkSession) session));
        extensions.injectPostHocResolutionRule(NestedDeletes::new);
        extensions.injectParser((session, next) -> new IndexParser(next));
        return BoxedUnit.UNIT;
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
            MetadataDeletes.remember(plan);
            return plan;
        }
    }
}
