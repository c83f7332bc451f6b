package io.tidemark.spark;

import io.tidemark.connector.IndexRequired;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.BindReferences;
import org.apache.spark.sql.catalyst.expressions.DynamicPruningExpression;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.IsNotNull;
import org.apache.spark.sql.catalyst.expressions.PlanExpression;
import org.apache.spark.sql.catalyst.expressions.UserDefinedExpression;
import org.apache.spark.sql.catalyst.expressions.package$;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.CollectMetrics;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.Generate;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.SerializeFromObject;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.execution.LogicalRDD;
import org.jspecify.annotations.Nullable;

/**
 * The side of a join whose keys are looked up. It is evaluated at most once, and only when an index could use them. If one does,
 * the join reads those very rows, so a side that would give others the second time cannot miss their matches.
 */
final class SmallSide {
    /** Spark's default for what it broadcasts. */
    private static final double ALWAYS_SMALL_BYTES = 10 << 20;
    /** This much of the large scan is the most that a vain attempt may read. */
    private static final double SHARE_OF_SCAN = 0.02;

    private static final double GUESSED_PARTITION_BYTES = 256 << 10;

    private final LogicalPlan plan;
    private @Nullable List<InternalRow> rows;
    private @Nullable String refusal;

    SmallSide(LogicalPlan plan) {
        this.plan = plan;
    }

    /** One that only tells a scan that has an index on its keys why it cannot have them. */
    static SmallSide useless(LogicalPlan plan, String reason) {
        SmallSide side = new SmallSide(plan);
        side.refusal = reason;
        return side;
    }

    /** Leaves of unknown size count for nothing. */
    static double bytesRead(LogicalPlan plan) {
        return leaves(plan).flatMapToDouble(leaf -> sizeOf(leaf).stream()).sum();
    }

    private static Stream<LogicalPlan> leaves(LogicalPlan plan) {
        return Scala.nodes(plan).filter(node -> node.children().isEmpty());
    }

    private static OptionalDouble sizeOf(LogicalPlan leaf) {
        double bytes = leaf.isStreaming()
                ? Double.MAX_VALUE
                : leaf.stats().sizeInBytes().toDouble();
        boolean known = bytes < (double) leaf.conf().defaultSizeInBytes();
        // A stream's batch has no size, and the source that Delta's MERGE has stored has that of its inputs.
        if (leaf instanceof LogicalRDD batch
                && (!known || batch.rdd().getStorageLevel().isValid())) {
            return OptionalDouble.of(Math.min(bytes, batch.rdd().getNumPartitions() * GUESSED_PARTITION_BYTES));
        }
        return known ? OptionalDouble.of(bytes) : OptionalDouble.empty();
    }

    /** The join computes the key again, and a user's function might then give another. */
    boolean gives(Expression key) {
        return key.references().subsetOf(plan.outputSet()) && isRepeatable(key);
    }

    private static boolean isRepeatable(Expression key) {
        return key.deterministic()
                && Scala.parts(key)
                        .noneMatch(part -> part instanceof UserDefinedExpression || part instanceof PlanExpression);
    }

    /** The key of each row, in Spark's internal form. */
    List<@Nullable Object> values(Expression key, double scanBytes, int maxRows) {
        if (refusal != null) {
            throw new NoIndex(refusal);
        }
        LogicalPlan core = plan;
        Expression meaning = key;
        for (; onlyCounts(core); core = core.children().head()) {
            meaning = Demand.substitute(
                    meaning,
                    Scala.list(core.expressions()).stream()
                            .filter(Alias.class::isInstance)
                            .map(Alias.class::cast)
                            .collect(Collectors.toMap(Alias::exprId, Alias::child, (first, same) -> first)));
        }
        if (!core.deterministic() || !isRepeatable(meaning)) {
            throw new NoIndex("the other side is not deterministic");
        }
        if (rows == null) {
            requireNoScan(core);
            refusal = "the other side is not small";
            rows = evaluate(RuntimeFilters.without(core), scanBytes, maxRows)
                    .orElseThrow(() -> new NoIndex("the other side is not small"));
            refusal = null;
        }
        Expression bound = BindReferences.bindReference(meaning, package$.MODULE$.AttributeSeq(core.output()), false);
        return rows.stream()
                .<@Nullable Object>map(row -> InternalRow.copyValue(bound.eval(row)))
                .toList();
    }

    /** That need not fail the query, since a filter or another join may yet narrow this side. */
    private static void requireNoScan(LogicalPlan core) {
        try {
            Requirement.check(core);
        } catch (IndexRequired e) {
            throw new NoIndex("the other side needs an index too. " + e.getMessage());
        }
    }

    private static Optional<List<InternalRow>> evaluate(LogicalPlan core, double scanBytes, int maxRows) {
        if (core.isStreaming() || Scala.nodes(core).anyMatch(SmallSide::needsItsQuery)) {
            throw new NoIndex("the other side cannot be evaluated by itself");
        }
        if (bytesRead(core) > Math.max(ALWAYS_SMALL_BYTES, scanBytes * SHARE_OF_SCAN) || knownRows(core) > maxRows) {
            return Optional.empty();
        }
        if (!leaves(core).allMatch(leaf -> sizeOf(leaf).isPresent())
                && !Scala.nodes(core).allMatch(SmallSide::streams)) {
            throw new NoIndex("the size of the other side is unknown");
        }
        return FewRows.of(core, maxRows);
    }

    private static boolean needsItsQuery(LogicalPlan node) {
        return node instanceof CTERelationRef
                || node instanceof CollectMetrics
                || Scala.parts(node).anyMatch(DynamicPruningExpression.class::isInstance);
    }

    /** Such nodes pass each row on at once, so their evaluation can be given up after its first rows. */
    static boolean streams(LogicalPlan node) {
        return node.children().isEmpty()
                || node instanceof Project
                || node instanceof Filter
                || node instanceof Union
                || node instanceof Generate
                || node instanceof SerializeFromObject;
    }

    /** Zero if unknown. Keys are taken to be mostly not null. */
    private static double knownRows(LogicalPlan node) {
        if (node instanceof Project
                || (node instanceof Filter filter
                        && Scala.conjuncts(filter.condition()).allMatch(IsNotNull.class::isInstance))) {
            return knownRows(node.children().head());
        }
        return node.children().isEmpty() && node.stats().rowCount().isDefined()
                ? node.stats().rowCount().get().toDouble()
                : 0;
    }

    /** Delta counts the rows of a MERGE's source as they pass. Those nodes stay in the plan, so that they count once. */
    private static boolean onlyCounts(LogicalPlan node) {
        return !node.deterministic()
                && (node instanceof Project || node instanceof Filter)
                && Scala.parts(node)
                        .filter(part -> !part.deterministic()
                                && Scala.list(part.children()).stream().allMatch(Expression::deterministic))
                        .allMatch(part -> part.prettyName().equals("increment_metric"));
    }

    /** What the join must read in place of this side. */
    LogicalPlan pinned() {
        return rows == null ? plan : pin(plan, rows);
    }

    private static LogicalPlan pin(LogicalPlan node, List<InternalRow> rows) {
        if (onlyCounts(node)) {
            return Scala.mapChildren(node, child -> pin(child, rows));
        }
        return Explanation.note(
                HeldRows.relation("small side", "", Scala.list(node.output()), List.of(new HeldRows.OfFile("", rows))),
                Explanation.linesOf(node));
    }
}
