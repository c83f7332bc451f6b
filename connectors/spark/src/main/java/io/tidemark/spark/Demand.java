package io.tidemark.spark;

import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.ArrayContains;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BinaryComparison;
import org.apache.spark.sql.catalyst.expressions.EqualNullSafe;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.jspecify.annotations.Nullable;

/**
 * Something that a row must meet to have any effect on the result.
 *
 * @param subject a condition, or with {@code keys} a value that must be among them
 * @param fresh whether the scans below have yet to be asked about it
 */
record Demand(Expression subject, @Nullable Keys keys, boolean fresh) {
    record Keys(SmallSide side, Expression key, boolean nullMatches) {}

    /** What a conjunct of a join's condition demands of the rows of {@code large}. */
    static Stream<Demand> ofJoin(Expression conjunct, LogicalPlan large, SmallSide small) {
        if (conjunct instanceof ArrayContains contains) {
            return between(Subject.elementOf(contains.left()), contains.right(), false, large, small);
        }
        if (conjunct instanceof EqualTo || conjunct instanceof EqualNullSafe) {
            BinaryComparison equal = (BinaryComparison) conjunct;
            boolean nullMatches = conjunct instanceof EqualNullSafe;
            return Stream.concat(
                    between(equal.left(), equal.right(), nullMatches, large, small),
                    between(equal.right(), equal.left(), nullMatches, large, small));
        }
        return Stream.empty();
    }

    private static Stream<Demand> between(
            Expression subject, Expression key, boolean nullMatches, LogicalPlan large, SmallSide small) {
        return Stream.of(new Demand(subject, new Keys(small, key, nullMatches), true))
                .filter(demand -> demand.isAbout(large) && small.gives(key));
    }

    boolean isAbout(LogicalPlan plan) {
        return subject.references().nonEmpty() && subject.references().subsetOf(plan.outputSet());
    }

    Demand substitute(Map<ExprId, Expression> meanings) {
        return new Demand(substitute(subject, meanings), keys, fresh);
    }

    static Expression substitute(Expression expression, Map<ExprId, Expression> meanings) {
        return Scala.rewrite(
                expression,
                part -> part instanceof Attribute named ? meanings.getOrDefault(named.exprId(), part) : part);
    }
}
