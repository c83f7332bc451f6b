package io.tidemark.spark;

import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.BloomFilterMightContain;
import org.apache.spark.sql.catalyst.expressions.DynamicPruningSubquery;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;

/** The filters that Spark derives from a join's other side. They only save work, and each evaluates that side once more. */
final class RuntimeFilters {
    private RuntimeFilters() {}

    static boolean isOne(Expression conjunct) {
        return conjunct instanceof DynamicPruningSubquery
                || (conjunct instanceof BloomFilterMightContain bloom && SubqueryExpression.hasSubquery(bloom));
    }

    /** Filters the child by the rest of the condition. */
    static LogicalPlan without(Expression condition, LogicalPlan child) {
        return Scala.conjuncts(condition)
                .filter(conjunct -> !isOne(conjunct))
                .reduce(And::new)
                .<LogicalPlan>map(rest -> new Filter(rest, child))
                .orElse(child);
    }

    static LogicalPlan without(LogicalPlan plan) {
        LogicalPlan node = Scala.mapChildren(plan, RuntimeFilters::without);
        return node instanceof Filter filter ? without(filter.condition(), filter.child()) : node;
    }
}
