package io.tidemark.spark;

import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GreaterThanOrEqual;
import org.apache.spark.sql.catalyst.expressions.IsNull;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.Murmur3Hash;
import org.apache.spark.sql.catalyst.plans.logical.DeleteFromTableWithFilters;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceData;
import org.apache.spark.sql.catalyst.plans.logical.RowLevelWrite;
import org.apache.spark.sql.catalyst.plans.logical.WriteDelta;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.write.RowLevelOperation;
import org.apache.spark.sql.types.DataTypes;

/**
 * A DELETE reads no row if the bounds say that each file matches wholly or not at all. Where an index has matches in a file that
 * they leave out, it is planned again as a change of rows.
 */
final class MetadataDeletes {
    private static final TreeNodeTag<RowLevelWrite> BY_ROWS = new TreeNodeTag<>("tidemark.deleteByRows");

    private MetadataDeletes() {}

    /** Before the optimizer, which keeps only the table of such a statement. */
    static void remember(LogicalPlan analyzed) {
        if (analyzed instanceof RowLevelWrite write
                && write.operation().command() == RowLevelOperation.Command.DELETE) {
            ((LogicalPlan) write.originalTable()).setTagValue(BY_ROWS, write);
        }
    }

    /** Empty unless this is such a statement, and it would miss rows. */
    static Optional<LogicalPlan> replanned(LogicalPlan plan) {
        if (!(plan instanceof DeleteFromTableWithFilters delete)
                || delete.table().getTagValue(BY_ROWS).isEmpty()) {
            return Optional.empty();
        }
        RowLevelWrite write = delete.table().getTagValue(BY_ROWS).get();
        return HiddenMatches.exist(write.condition(), delete.table())
                ? Optional.of(optimized(byRows(write)))
                : Optional.empty();
    }

    /** Spark deletes by metadata only if it can hand the source all of the condition, so that gets a true part which it cannot. */
    private static LogicalPlan byRows(RowLevelWrite write) {
        Expression hash = new Murmur3Hash(Scala.seq(List.<Expression>of(
                new IsNull(write.condition().references().toSeq().head()))));
        Expression condition = new And(
                write.condition(), new GreaterThanOrEqual(hash, new Literal(Integer.MIN_VALUE, DataTypes.IntegerType)));
        if (write instanceof ReplaceData copying) {
            return copying.copy(
                    copying.table(),
                    condition,
                    copying.query(),
                    copying.originalTable(),
                    copying.projections(),
                    copying.groupFilterCondition(),
                    copying.write());
        }
        WriteDelta marking = (WriteDelta) write;
        return marking.copy(
                marking.table(),
                condition,
                marking.query(),
                marking.originalTable(),
                marking.projections(),
                marking.write());
    }

    private static LogicalPlan optimized(LogicalPlan plan) {
        return SparkSession.active().sessionState().optimizer().execute(plan);
    }
}
