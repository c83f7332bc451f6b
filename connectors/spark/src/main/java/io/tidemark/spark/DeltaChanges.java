package io.tidemark.spark;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Coalesce;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.Or;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.plans.logical.DeltaDelete;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.delta.commands.DeleteCommand;
import org.apache.spark.sql.delta.commands.MergeIntoCommand;
import org.apache.spark.sql.delta.commands.UpdateCommand;
import org.apache.spark.sql.types.DataTypes;
import scala.Option;

/**
 * Delta's DELETE, UPDATE and MERGE choose their files by the bounds in its log before they plan a scan. Where those would miss a
 * match, the conditions get a form by which Delta skips no file, and which Spark undoes when it plans the scan. Other statements
 * stay as they are, since one that has chosen more files conflicts with more commits.
 */
final class DeltaChanges {
    private DeltaChanges() {}

    static LogicalPlan withAllMatches(LogicalPlan plan) {
        if (plan instanceof DeltaDelete delete) {
            return doubting(plan, delete.child(), delete.condition(), List.of());
        }
        if (plan instanceof DeleteCommand delete) {
            return doubting(plan, delete.target(), delete.condition(), List.of());
        }
        if (plan instanceof UpdateCommand update) {
            return doubting(plan, update.target(), update.condition(), List.of());
        }
        if (plan instanceof MergeIntoCommand merge) {
            List<Option<Expression>> clauses = Scala.list(merge.matchedClauses()).stream()
                    .filter(clause -> merge.notMatchedClauses().isEmpty())
                    .map(clause -> clause.condition())
                    .toList();
            return doubting(plan, merge.target(), Option.apply(merge.condition()), clauses);
        }
        return plan;
    }

    /** @param clauses a row is changed only if it meets one of these too */
    private static LogicalPlan doubting(
            LogicalPlan change, LogicalPlan target, Option<Expression> condition, List<Option<Expression>> clauses) {
        DeltaScan scan = Scala.nodes(target)
                .flatMap(node -> SourceScan.of(node).stream())
                .filter(DeltaScan.class::isInstance)
                .map(DeltaScan.class::cast)
                .findFirst()
                .orElse(null);
        if (scan == null) {
            return change;
        }
        Set<Expression> byBounds = Collections.newSetFromMap(new IdentityHashMap<>());
        Stream.concat(Stream.of(condition), clauses.stream())
                .flatMap(whole -> about(target, whole))
                .filter(part -> !Scala.list(part.references().toSeq()).stream().allMatch(scan::isPartition))
                .forEach(byBounds::add);
        if (byBounds.isEmpty() || !scan.hasIndexes()) {
            return change;
        }
        Optional<Expression> anyClause =
                clauses.stream().map(clause -> allOf(about(target, clause))).reduce(Or::new);
        return HiddenMatches.exist(allOf(Stream.concat(about(target, condition), anyClause.stream())), target)
                ? Scala.rewrite(change, part -> byBounds.contains(part) ? new Coalesce(Scala.seq(List.of(part))) : part)
                : change;
    }

    /** The parts by which Delta chooses files. */
    private static Stream<Expression> about(LogicalPlan target, Option<Expression> condition) {
        return Scala.list(condition.toList()).stream()
                .flatMap(Scala::conjuncts)
                .filter(part -> part.deterministic()
                        && part.references().subsetOf(target.outputSet())
                        && !SubqueryExpression.hasSubquery(part));
    }

    private static Expression allOf(Stream<Expression> conditions) {
        return conditions.reduce(And::new).orElse(new Literal(true, DataTypes.BooleanType));
    }
}
