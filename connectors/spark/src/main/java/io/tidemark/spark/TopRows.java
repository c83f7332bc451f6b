package io.tidemark.spark;

import io.tidemark.connector.FirstRows;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Descending$;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.NullsFirst$;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import org.apache.spark.sql.catalyst.plans.logical.LocalLimit;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.Sort;

/** An {@code ORDER BY ... LIMIT} with nothing but projections between it and a scan. */
record TopRows(Attribute column, SortOrder order, int rows) {
    static LogicalPlan narrow(LocalLimit limit, Statement statement) {
        if (!(limit.limitExpr() instanceof Literal count && count.value() instanceof Integer rows && rows > 0)) {
            return limit;
        }
        return belowProjections(limit, node -> {
            if (node instanceof Sort sort
                    && sort.global()
                    && sort.order().head().child() instanceof Attribute key) {
                TopRows top = new TopRows(key, sort.order().head(), rows);
                return Scala.mapChildren(sort, child -> top.push(child, statement));
            }
            return node;
        });
    }

    private static LogicalPlan belowProjections(LogicalPlan parent, UnaryOperator<LogicalPlan> change) {
        return Scala.mapChildren(
                parent, child -> isPlain(child) ? belowProjections(child, change) : change.apply(child));
    }

    private static boolean isPlain(LogicalPlan node) {
        return node instanceof Project project
                && Scala.list(project.expressions()).stream().allMatch(Expression::deterministic);
    }

    private LogicalPlan push(LogicalPlan node, Statement statement) {
        if (!isPlain(node)) {
            return node.children().isEmpty() ? IndexedScan.ofTop(node, this, statement) : node;
        }
        Expression meant = Scala.list(((Project) node).projectList()).stream()
                .filter(named -> named.exprId().equals(column.exprId()))
                .map(named -> named instanceof Alias alias ? alias.child() : (Expression) named)
                .findFirst()
                .orElse(null);
        return meant instanceof Attribute below
                ? Scala.mapChildren(node, child -> new TopRows(below, order, rows).push(child, statement))
                : node;
    }

    Optional<FirstRows> as(Subject subject) {
        return Optional.of(new FirstRows(
                        subject.term(),
                        rows,
                        order.direction() instanceof Descending$,
                        order.nullOrdering() instanceof NullsFirst$))
                .filter(unused -> subject.keepsOrder());
    }
}
