package io.tidemark.spark;

import java.util.List;
import org.apache.spark.sql.ExtendedExplainGenerator;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanExec;
import org.apache.spark.sql.internal.SQLConf;
import scala.Option;

/** The last section of {@code EXPLAIN}, which has a line for each scan of an Iceberg or Delta table. */
public final class Explanation implements ExtendedExplainGenerator {
    private static final String PROVIDERS = "spark.sql.extendedExplainProviders";
    private static final TreeNodeTag<List<String>> LINES = new TreeNodeTag<>("tidemark.explanation");

    static void install(SQLConf conf) {
        String others = conf.getConfString(PROVIDERS, "");
        if (!others.contains(Explanation.class.getName())) {
            conf.setConfString(PROVIDERS, (others.isBlank() ? "" : others + ",") + Explanation.class.getName());
        }
    }

    static LogicalPlan note(LogicalPlan leaf, List<String> lines) {
        leaf.setTagValue(LINES, lines);
        return leaf;
    }

    static List<String> linesOf(LogicalPlan plan) {
        return Scala.nodes(plan)
                .map(node -> node.getTagValue(LINES))
                .filter(Option::isDefined)
                .flatMap(lines -> lines.get().stream())
                .distinct()
                .toList();
    }

    @Override
    public String title() {
        return "Tidemark";
    }

    @Override
    public String generateExtendedInfo(SparkPlan plan) {
        if (plan instanceof AdaptiveSparkPlanExec adaptive) {
            return generateExtendedInfo(adaptive.inputPlan());
        }
        if (plan.logicalLink().isEmpty() && plan.children().size() == 1) {
            return generateExtendedInfo(plan.children().head());
        }
        List<String> lines = plan.logicalLink().isEmpty()
                ? List.of()
                : linesOf(plan.logicalLink().get());
        return lines.isEmpty()
                ? "This plan scans no Iceberg or Delta table. Delta's commands plan their scans when they run.\n"
                : String.join("\n", lines) + "\n";
    }
}
