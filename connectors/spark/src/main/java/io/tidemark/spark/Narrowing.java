package io.tidemark.spark;

import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.Explode;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.InputFileName;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.ScalarSubquery;
import org.apache.spark.sql.catalyst.plans.ExistenceJoin;
import org.apache.spark.sql.catalyst.plans.InnerLike;
import org.apache.spark.sql.catalyst.plans.JoinType;
import org.apache.spark.sql.catalyst.plans.LeftAnti$;
import org.apache.spark.sql.catalyst.plans.LeftOuter$;
import org.apache.spark.sql.catalyst.plans.LeftSemi$;
import org.apache.spark.sql.catalyst.plans.RightOuter$;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.Generate;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LocalLimit;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.Sample;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.catalyst.plans.logical.WithCTE;
import org.apache.spark.sql.types.ArrayType;
import scala.collection.immutable.Seq;

/** Carries what each filter and join demands down to the scans, through the nodes where dropping other rows changes nothing. */
@SuppressWarnings("ReferenceEquality") // A plan that no index helps comes back as the same object.
final class Narrowing {
    private final Statement statement;

    private Narrowing(Statement statement) {
        this.statement = statement;
    }

    static LogicalPlan of(LogicalPlan plan) {
        LogicalPlan narrowed = new Narrowing(new Statement(plan)).everywhere(plan);
        return narrowed == plan ? plan : RuntimeFilters.renewed(narrowed);
    }

    private LogicalPlan everywhere(LogicalPlan plan) {
        if (seesHowItIsRead(plan) || dependsOnPartitions(plan)) {
            Scala.nodes(plan).forEach(node -> IndexedScan.leave(node, "the result depends on how the rows are read"));
            return plan;
        }
        LogicalPlan node = RuntimeFilters.mapSubqueries(Scala.mapChildren(plan, this::everywhere), this::everywhere);
        if (node instanceof Filter filter) {
            return byFilter(filter);
        }
        if (node instanceof Join join) {
            return byJoin(join);
        }
        if (node instanceof LocalLimit limit) {
            return TopRows.narrow(limit, statement);
        }
        return node.children().isEmpty() ? IndexedScan.of(node, List.of(), statement) : node;
    }

    /** The input file is that of the last row read, and a join, a sort or a Python function reads ahead. */
    private static boolean seesHowItIsRead(LogicalPlan node) {
        return !node.deterministic()
                && Scala.parts(node).anyMatch(InputFileName.class::isInstance)
                && !passesEachRowOn(node);
    }

    private static boolean passesEachRowOn(LogicalPlan node) {
        return Scala.list(node.children()).stream()
                .allMatch(child -> SmallSide.streams(child) && passesEachRowOn(child));
    }

    /** A CTE does not lie below its readers. */
    private boolean dependsOnPartitions(LogicalPlan node) {
        if (node instanceof WithCTE) {
            return Scala.nodes(node)
                    .anyMatch(inner -> !(inner instanceof WithCTE)
                            && (dependsOnPartitions(inner) || seesHowItIsRead(inner))
                            && Scala.nodes(inner).anyMatch(CTERelationRef.class::isInstance));
        }
        return node instanceof Sample
                || (!node.deterministic()
                        && Scala.list(node.expressions()).stream()
                                .anyMatch(expression ->
                                        !isHarmless(expression) && !KnownExpressions.ignoresPartitions(expression)));
    }

    private LogicalPlan byFilter(Filter filter) {
        LogicalPlan narrowed = below(filter, demandsOf(filter, true).toList());
        if (narrowed != filter) {
            return narrowed;
        }
        for (Demand demand : demandsOf(filter, false).toList()) {
            if (demand.subject() instanceof EqualTo equal) {
                narrowed = equal.left() instanceof ScalarSubquery
                        ? bySubquery(filter, equal.right(), equal.left())
                        : bySubquery(filter, equal.left(), equal.right());
                if (narrowed != filter) {
                    break;
                }
            }
        }
        return narrowed;
    }

    private LogicalPlan bySubquery(Filter filter, Expression subject, Expression value) {
        if (!(value instanceof ScalarSubquery subquery) || subquery.isCorrelated()) {
            return filter;
        }
        SmallSide side = sideOf(subquery.plan());
        Demand.Keys keys = new Demand.Keys(side, subquery.plan().output().head(), false);
        LogicalPlan narrowed = push(filter, List.of(new Demand(subject, keys, true)));
        if (narrowed == filter) {
            return filter;
        }
        // Spark evaluates only one of the subqueries that share an id, and the others have not been pinned to these
        // rows.
        Expression pinned = subquery.copy(
                side.pinned(),
                subquery.outerAttrs(),
                NamedExpression.newExprId(),
                subquery.joinCond(),
                subquery.hint(),
                subquery.mayHaveCountBug(),
                subquery.needSingleJoin());
        return Scala.rewrite(narrowed, part -> part == subquery ? pinned : part);
    }

    private static Stream<Demand> demandsOf(Filter filter, boolean fresh) {
        return Scala.conjuncts(filter.condition())
                .takeWhile(Expression::deterministic)
                .map(conjunct -> new Demand(conjunct, null, fresh));
    }

    private LogicalPlan below(Filter filter, List<Demand> demands) {
        LogicalPlan child = push(filter.child(), demands);
        return child == filter.child() ? filter : RuntimeFilters.without(filter.condition(), child);
    }

    private LogicalPlan byJoin(Join join) {
        if (join.condition().isEmpty() || !join.condition().get().deterministic()) {
            return join;
        }
        int larger = SmallSide.bytesRead(join.left()) >= SmallSide.bytesRead(join.right()) ? 0 : 1;
        LogicalPlan narrowed = byOtherSide(join, larger);
        return narrowed != join ? narrowed : byOtherSide(join, 1 - larger);
    }

    private LogicalPlan byOtherSide(Join join, int side) {
        LogicalPlan large = join.children().apply(side);
        SmallSide small = dropsUnmatched(join.joinType(), side)
                ? sideOf(join.children().apply(1 - side))
                : SmallSide.useless(join.children().apply(1 - side), "the join also needs the rows that do not match");
        LogicalPlan narrowed = push(
                large,
                Scala.conjuncts(join.condition().get())
                        .flatMap(conjunct -> Demand.ofJoin(conjunct, large, small))
                        .toList());
        if (narrowed == large) {
            return join;
        }
        return Scala.withChildren(
                join, side == 0 ? List.of(narrowed, small.pinned()) : List.of(small.pinned(), narrowed));
    }

    private SmallSide sideOf(LogicalPlan plan) {
        return statement.needsPruning(plan) ? SmallSide.useless(plan, RuntimeFilters.NEEDED) : new SmallSide(plan);
    }

    private static boolean dropsUnmatched(JoinType type, int side) {
        if (type instanceof InnerLike || type instanceof LeftSemi$) {
            return true;
        }
        return side == 0
                ? type instanceof RightOuter$
                : type instanceof LeftOuter$ || type instanceof LeftAnti$ || type instanceof ExistenceJoin;
    }

    /** Whether dropping a row of that side only drops the results that were made of it. */
    private static boolean passesDemands(JoinType type, int side) {
        return side == 0 ? dropsUnmatched(type, 1) : type instanceof InnerLike || type instanceof RightOuter$;
    }

    private LogicalPlan push(LogicalPlan plan, List<Demand> all) {
        List<Demand> demands =
                all.stream().filter(demand -> demand.isAbout(plan)).toList();
        if (demands.stream().noneMatch(Demand::fresh) || !takesRowsOneByOne(plan)) {
            return plan;
        }
        if (plan instanceof Filter filter) {
            return below(
                    filter,
                    Stream.concat(demands.stream(), demandsOf(filter, false)).toList());
        }
        if (plan instanceof Project project) {
            return pushAs(project, demands, meanings(project.projectList()));
        }
        if (plan instanceof Generate generate
                && generate.generator() instanceof Explode explode
                && !generate.outer()
                && explode.child().dataType() instanceof ArrayType) {
            return pushAs(
                    generate,
                    demands,
                    Map.of(generate.generatorOutput().head().exprId(), Subject.elementOf(explode.child())));
        }
        if (plan instanceof Union union) {
            return Scala.mapChildren(union, child -> push(child, substitute(demands, byPosition(union, child))));
        }
        if (plan instanceof Join join) {
            LogicalPlan narrowed = Scala.withChildren(
                    join,
                    List.of(
                            passesDemands(join.joinType(), 0) ? push(join.left(), demands) : join.left(),
                            passesDemands(join.joinType(), 1) ? push(join.right(), demands) : join.right()));
            // A side that has become small can now narrow the other.
            return narrowed == join ? join : byJoin((Join) narrowed);
        }
        return plan.children().isEmpty() ? IndexedScan.of(plan, demands, statement) : plan;
    }

    /** A seeded random number, or a counter, depends on the rows before. */
    private boolean takesRowsOneByOne(LogicalPlan node) {
        return !seesHowItIsRead(node)
                && Scala.list(node.expressions()).stream()
                        .allMatch(expression -> expression.deterministic() || isHarmless(expression));
    }

    private boolean isHarmless(Expression expression) {
        return (expression instanceof Alias alias && alias.child() instanceof InputFileName)
                || (statement.stores() && KnownExpressions.numbersRowsForMerge(expression));
    }

    private LogicalPlan pushAs(LogicalPlan node, List<Demand> demands, Map<ExprId, Expression> meanings) {
        return Scala.mapChildren(node, child -> push(child, substitute(demands, meanings)));
    }

    private static List<Demand> substitute(List<Demand> demands, Map<ExprId, Expression> meanings) {
        return demands.stream().map(demand -> demand.substitute(meanings)).toList();
    }

    /** No term has two columns in it. Such an alias becomes an unknown column, lest demands double in size at each node. */
    private static Map<ExprId, Expression> meanings(Seq<NamedExpression> projection) {
        Map<ExprId, Expression> meanings = new HashMap<>();
        for (NamedExpression named : Scala.list(projection)) {
            if (named instanceof Alias alias) {
                boolean simple = Scala.parts(alias.child())
                                .filter(Attribute.class::isInstance)
                                .count()
                        == 1;
                meanings.put(
                        alias.exprId(),
                        simple ? alias.child() : alias.toAttribute().newInstance());
            }
        }
        return meanings;
    }

    private static Map<ExprId, Expression> byPosition(Union union, LogicalPlan child) {
        Map<ExprId, Expression> meanings = new HashMap<>();
        Iterator<Attribute> theirs = Scala.list(child.output()).iterator();
        Scala.list(union.output()).forEach(ours -> meanings.putIfAbsent(ours.exprId(), theirs.next()));
        return meanings;
    }
}
