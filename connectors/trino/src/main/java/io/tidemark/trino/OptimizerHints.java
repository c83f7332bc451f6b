package io.tidemark.trino;

import io.tidemark.connector.FirstRows;
import io.trino.plugin.iceberg.IcebergColumnHandle;
import io.trino.spi.connector.Constraint;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.UuidType;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the optimizer has said of a scan's rows, and Iceberg's handle does not keep. Trino still tests and sorts the rows itself.
 *
 * @param uuids Iceberg takes no domain of that type
 * @param first set if only the first rows of the whole table are wanted
 */
record OptimizerHints(
        TupleDomain<IcebergColumnHandle> uuids,
        Clause clause,
        @Nullable FirstRows first) {
    static final OptimizerHints NONE = new OptimizerHints(TupleDomain.all(), Clauses.EVERY_ROW, null);

    /** The first rows that meet a filter may lie anywhere in the table's order. */
    OptimizerHints and(Constraint constraint) {
        return new OptimizerHints(
                uuids.intersect(constraint
                        .getSummary()
                        .transformKeys(IcebergColumnHandle.class::cast)
                        .filter((column, _) -> column.getType().equals(UuidType.UUID))),
                Clause.allOf(
                        Stream.of(clause, new Clauses(constraint.getAssignments()).of(constraint.getExpression()))),
                null);
    }
}
