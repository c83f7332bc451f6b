package io.tidemark.spark;

import io.tidemark.connector.IndexRequired;
import java.util.List;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;

/** For a change that chooses its files with no scan, plans the query of its condition to learn whether bounds hide a match. */
final class HiddenMatches {
    private static final TreeNodeTag<Boolean> RESTORED = new TreeNodeTag<>("tidemark.restored");

    private static final ThreadLocal<Boolean> ASKING = ThreadLocal.withInitial(() -> false);

    private HiddenMatches() {}

    /** Whether this thread is planning such a query, which needs only the rows of restored files. */
    static boolean areAskedFor() {
        return ASKING.get();
    }

    static void noteRestoredFiles(LogicalPlan scan) {
        scan.setTagValue(RESTORED, true);
    }

    /** @throws IndexRequired if the session requires indexes, and one fits but has given no answer */
    static boolean exist(Expression condition, LogicalPlan table) {
        List<NamedExpression> named =
                List.copyOf(Scala.list(condition.references().toSeq()));
        if (named.isEmpty()) {
            return false;
        }
        LogicalPlan query = new Project(Scala.seq(named), new Filter(condition, table));
        ASKING.set(true);
        try {
            LogicalPlan planned =
                    SparkSession.active().sessionState().optimizer().execute(query);
            // True bounds also leave out files in which an index has rows, if those fail another condition.
            return Scala.nodes(planned)
                            .anyMatch(node -> node.getTagValue(RESTORED).isDefined())
                    && FewRows.of(planned, 0).isEmpty();
        } finally {
            ASKING.remove();
        }
    }
}
