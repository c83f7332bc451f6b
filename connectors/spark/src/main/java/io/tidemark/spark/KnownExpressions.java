package io.tidemark.spark;

import java.util.List;
import java.util.Set;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.ArrayContains;
import org.apache.spark.sql.catalyst.expressions.ArrayExists;
import org.apache.spark.sql.catalyst.expressions.ArraysOverlap;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BinaryComparison;
import org.apache.spark.sql.catalyst.expressions.BloomFilterMightContain;
import org.apache.spark.sql.catalyst.expressions.CaseWhen;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.Coalesce;
import org.apache.spark.sql.catalyst.expressions.Concat;
import org.apache.spark.sql.catalyst.expressions.Explode;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GetArrayStructFields;
import org.apache.spark.sql.catalyst.expressions.GetStructField;
import org.apache.spark.sql.catalyst.expressions.If;
import org.apache.spark.sql.catalyst.expressions.In;
import org.apache.spark.sql.catalyst.expressions.InSet;
import org.apache.spark.sql.catalyst.expressions.InputFileName;
import org.apache.spark.sql.catalyst.expressions.IsNotNull;
import org.apache.spark.sql.catalyst.expressions.IsNull;
import org.apache.spark.sql.catalyst.expressions.KnownFloatingPointNormalized;
import org.apache.spark.sql.catalyst.expressions.LambdaFunction;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.Lower;
import org.apache.spark.sql.catalyst.expressions.MonotonicallyIncreasingID;
import org.apache.spark.sql.catalyst.expressions.NamedLambdaVariable;
import org.apache.spark.sql.catalyst.expressions.Nondeterministic;
import org.apache.spark.sql.catalyst.expressions.Not;
import org.apache.spark.sql.catalyst.expressions.Or;
import org.apache.spark.sql.catalyst.expressions.PlanExpression;
import org.apache.spark.sql.catalyst.expressions.Rand;
import org.apache.spark.sql.catalyst.expressions.RandStr;
import org.apache.spark.sql.catalyst.expressions.Randn;
import org.apache.spark.sql.catalyst.expressions.ScalaUDF;
import org.apache.spark.sql.catalyst.expressions.String2TrimExpression;
import org.apache.spark.sql.catalyst.expressions.StringPredicate;
import org.apache.spark.sql.catalyst.expressions.StringReplace;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.expressions.Substring;
import org.apache.spark.sql.catalyst.expressions.Upper;
import org.apache.spark.sql.catalyst.expressions.Uuid;
import org.apache.spark.sql.catalyst.expressions.XxHash64;
import org.apache.spark.sql.catalyst.optimizer.NormalizeNaNAndZero;

/** What is known of Spark's expressions. Of one that is not listed here, the worst is assumed. */
final class KnownExpressions {
    private static final String DELTA = "org.apache.spark.sql.delta.";

    /** Spark's and Delta's MERGE number the target's rows, only to notice one that is matched twice. */
    private static final Set<String> MERGE_ROW_NUMBERS = Set.of("__row_id", "_row_id_");

    private static final List<Class<?>> NEVER_FAIL = List.of(
            Attribute.class,
            Literal.class,
            Alias.class,
            And.class,
            Or.class,
            Not.class,
            BinaryComparison.class,
            In.class,
            InSet.class,
            IsNull.class,
            IsNotNull.class,
            Coalesce.class,
            If.class,
            CaseWhen.class,
            StringPredicate.class,
            Upper.class,
            Lower.class,
            String2TrimExpression.class,
            StringReplace.class,
            Concat.class,
            Substring.class,
            GetStructField.class,
            GetArrayStructFields.class,
            ArrayContains.class,
            ArraysOverlap.class,
            ArrayExists.class,
            LambdaFunction.class,
            NamedLambdaVariable.class,
            Explode.class,
            KnownFloatingPointNormalized.class,
            SubqueryExpression.class,
            BloomFilterMightContain.class,
            XxHash64.class,
            NormalizeNaNAndZero.class);

    private KnownExpressions() {}

    /** Whether this one call, given its arguments, has a value for every row. */
    static boolean neverFails(Expression call) {
        return call instanceof Cast cast
                ? cast.isTryCast()
                        || !cast.ansiEnabled()
                        || Cast.canUpCast(cast.child().dataType(), cast.dataType())
                : NEVER_FAIL.stream().anyMatch(kind -> kind.isInstance(call));
    }

    static boolean numbersRowsForMerge(Expression expression) {
        return expression instanceof Alias alias
                && alias.child() instanceof MonotonicallyIncreasingID
                && MERGE_ROW_NUMBERS.contains(alias.name());
    }

    /** Seeds and counters repeat their numbers only for the same partitions, and an index gives its rows in others. */
    static boolean ignoresPartitions(Expression expression) {
        return Scala.parts(expression)
                .filter(KnownExpressions::variesByItself)
                .allMatch(call -> call instanceof InputFileName || hasSparksSeed(call) || isDeltasOwn(call));
    }

    /** A subquery's plan is judged apart. */
    private static boolean variesByItself(Expression call) {
        return call instanceof Nondeterministic
                || (!call.deterministic()
                        && !(call instanceof PlanExpression)
                        && Scala.list(call.children()).stream().allMatch(Expression::deterministic));
    }

    private static boolean hasSparksSeed(Expression call) {
        // A MERGE often calls uuid(), which does not say who chose its seed. Spark's are random longs, so hardly ever
        // short.
        return (call instanceof Rand even && even.hideSeed())
                || (call instanceof Randn normal && normal.hideSeed())
                || (call instanceof RandStr text && text.hideSeed())
                || (call instanceof Uuid uuid
                        && Math.abs((Long) uuid.randomSeed().get()) >= 1L << 48);
    }

    /** Delta's commands count rows and note files as they pass. */
    private static boolean isDeltasOwn(Expression call) {
        Object code = call instanceof ScalaUDF function ? function.function() : call;
        return code.getClass().getName().startsWith(DELTA);
    }
}
