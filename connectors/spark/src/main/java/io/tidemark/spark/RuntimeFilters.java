package io.tidemark.spark;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BloomFilterMightContain;
import org.apache.spark.sql.catalyst.expressions.DynamicPruningSubquery;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;

/** The filters that Spark derives from a join's other side. Each has a copy of that side's plan. */
final class RuntimeFilters {
    static final String NEEDED = "an expression might fail in the partitions that Spark will prune";

    private RuntimeFilters() {}

    static boolean isOne(Expression conjunct) {
        return conjunct instanceof DynamicPruningSubquery
                || (conjunct instanceof BloomFilterMightContain bloom && SubqueryExpression.hasSubquery(bloom));
    }

    /**
     * The scans whose partitions Spark prunes as it runs, below an expression that might fail in the others. An index would hand
     * that expression rows of every partition.
     */
    static Stream<LogicalPlan> scansThatNeedThem(LogicalPlan plan) {
        return Scala.nodes(plan)
                .flatMap(node -> node instanceof Join join
                        ? Stream.of(0, 1)
                                .flatMap(side -> guarding(
                                        join, side, join, join.children().apply(side), false))
                        : Stream.of(node).filter(RuntimeFilters::guardsBySubquery))
                .flatMap(filter -> Scala.list(filter.collectLeaves()).stream());
    }

    private static Stream<LogicalPlan> guarding(
            Join join, int side, LogicalPlan parent, LogicalPlan node, boolean failsAbove) {
        boolean fails = failsAbove || mayFailOn(parent, node);
        if (Scala.parts(node).anyMatch(part -> prunesFor(join, side, part)) && (fails || mayFailOn(node, node))) {
            return Stream.of(node);
        }
        return Scala.list(node.children()).stream().flatMap(child -> guarding(join, side, node, child, fails));
    }

    private static boolean guardsBySubquery(LogicalPlan node) {
        if (!(node instanceof Filter filter
                && filter.child() instanceof LogicalRelation leaf
                && leaf.relation() instanceof HadoopFsRelation files)) {
            return false;
        }
        List<String> partition = List.of(files.partitionSchema().fieldNames());
        return mayFailOn(filter, leaf)
                && Scala.conjuncts(filter.condition())
                        .filter(SubqueryExpression::hasSubquery)
                        .flatMap(Scala::parts)
                        .anyMatch(part -> part instanceof Attribute column && partition.contains(column.name()));
    }

    private static boolean mayFailOn(LogicalPlan node, LogicalPlan input) {
        return Scala.parts(node)
                .anyMatch(part -> !KnownExpressions.neverFails(part)
                        && part.references().intersect(input.outputSet()).nonEmpty());
    }

    private static boolean prunesFor(Join join, int side, Expression part) {
        return part instanceof DynamicPruningSubquery pruning
                && Scala.list(pruning.buildKeys()).stream()
                        .allMatch(key -> key.references()
                                        .subsetOf(
                                                join.children().apply(1 - side).outputSet())
                                && Scala.parts(join).anyMatch(key::semanticEquals));
    }

    /**
     * Gives each filter of partitions its join's other side as that now is. Otherwise partitions would be chosen by one
     * evaluation of a small side, and joined with another.
     */
    static LogicalPlan renewed(LogicalPlan plan) {
        LogicalPlan node = mapSubqueries(Scala.mapChildren(plan, RuntimeFilters::renewed), RuntimeFilters::renewed);
        return node instanceof Join join
                ? Scala.withChildren(join, List.of(renewed(join, 0, join.left()), renewed(join, 1, join.right())))
                : node;
    }

    private static LogicalPlan renewed(Join join, int side, LogicalPlan plan) {
        LogicalPlan node = Scala.mapChildren(plan, child -> renewed(join, side, child));
        return node instanceof Filter
                ? Scala.rewrite(
                        node,
                        part -> prunesFor(join, side, part)
                                ? ((DynamicPruningSubquery) part)
                                        .withNewPlan(
                                                standingAlone(join.children().apply(1 - side), other -> false))
                                : part)
                : node;
    }

    /** Without the pruning by joins that lie above it. */
    private static LogicalPlan standingAlone(LogicalPlan plan, Predicate<Expression> isOwn) {
        if (plan instanceof Join join) {
            return Scala.withChildren(
                    join,
                    Stream.of(0, 1)
                            .map(side -> standingAlone(
                                    join.children().apply(side), isOwn.or(part -> prunesFor(join, side, part))))
                            .toList());
        }
        LogicalPlan node = Scala.mapChildren(plan, child -> standingAlone(child, isOwn));
        return node instanceof Filter filter
                ? keeping(
                        isOwn.or(part -> !(part instanceof DynamicPruningSubquery)), filter.condition(), filter.child())
                : node;
    }

    /** Changes a node's subqueries, but for the copies that {@link #renewed} replaces. */
    static LogicalPlan mapSubqueries(LogicalPlan node, UnaryOperator<LogicalPlan> change) {
        return node.subqueries().isEmpty()
                ? node
                : Scala.rewrite(
                        node,
                        part -> part instanceof SubqueryExpression inner && !(part instanceof DynamicPruningSubquery)
                                ? inner.withNewPlan(change.apply(inner.plan()))
                                : part);
    }

    /** Filters the child by the rest of the condition. */
    static LogicalPlan without(Expression condition, LogicalPlan child) {
        return keeping(conjunct -> !isOne(conjunct), condition, child);
    }

    private static LogicalPlan keeping(Predicate<Expression> kept, Expression condition, LogicalPlan child) {
        return Scala.conjuncts(condition)
                .filter(kept)
                .reduce(And::new)
                .<LogicalPlan>map(rest -> new Filter(rest, child))
                .orElse(child);
    }

    static LogicalPlan without(LogicalPlan plan) {
        LogicalPlan node = Scala.mapChildren(plan, RuntimeFilters::without);
        return node instanceof Filter filter ? without(filter.condition(), filter.child()) : node;
    }
}
