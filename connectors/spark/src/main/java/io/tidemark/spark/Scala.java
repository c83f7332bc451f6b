package io.tidemark.spark;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import scala.runtime.BoxedUnit;

/** Spark's collections and trees, for Java. */
final class Scala {
    private Scala() {}

    static <T> List<T> list(scala.collection.Seq<T> values) {
        return CollectionConverters.asJava(values);
    }

    static <T> Seq<T> seq(List<T> values) {
        return CollectionConverters.asScala(values).toSeq();
    }

    /** The expression and all below it. */
    static Stream<Expression> parts(Expression expression) {
        Stream.Builder<Expression> parts = Stream.builder();
        expression.foreach(part -> {
            parts.add(part);
            return BoxedUnit.UNIT;
        });
        return parts.build();
    }

    /** All parts of one node's expressions. */
    static Stream<Expression> parts(LogicalPlan node) {
        return list(node.expressions()).stream().flatMap(Scala::parts);
    }

    /** The node and all below it, also in subqueries. */
    static Stream<LogicalPlan> nodes(LogicalPlan plan) {
        Stream.Builder<LogicalPlan> nodes = Stream.builder();
        plan.foreachWithSubqueries(node -> {
            nodes.add(node);
            return BoxedUnit.UNIT;
        });
        return nodes.build();
    }

    static Stream<Expression> conjuncts(Expression condition) {
        return condition instanceof And and
                ? Stream.of(and.left(), and.right()).flatMap(Scala::conjuncts)
                : Stream.of(condition);
    }

    /** From the leaves up. */
    static Expression rewrite(Expression expression, UnaryOperator<Expression> change) {
        return change.apply((Expression) expression.mapChildren(child -> rewrite(child, change)));
    }

    /** Rewrites one node's expressions. */
    static LogicalPlan rewrite(LogicalPlan node, UnaryOperator<Expression> change) {
        return (LogicalPlan) node.mapExpressions(expression -> rewrite(expression, change));
    }

    static LogicalPlan mapChildren(LogicalPlan node, UnaryOperator<LogicalPlan> change) {
        return withChildren(node, list(node.children()).stream().map(change).toList());
    }

    /** Gives the very same node if it has these very children. */
    static LogicalPlan withChildren(LogicalPlan node, List<LogicalPlan> children) {
        return (LogicalPlan) node.withNewChildren(seq(children));
    }
}
