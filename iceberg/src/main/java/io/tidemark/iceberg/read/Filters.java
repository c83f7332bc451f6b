package io.tidemark.iceberg.read;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.plan.Filter;
import io.tidemark.engine.plan.Filter.Comparison;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.FieldPaths;
import io.tidemark.format.schema.RawText;
import io.tidemark.format.schema.Type;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.iceberg.metadata.IcebergView;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.expressions.And;
import org.apache.iceberg.expressions.BoundPredicate;
import org.apache.iceberg.expressions.BoundReference;
import org.apache.iceberg.expressions.BoundTerm;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Or;
import org.apache.iceberg.expressions.UnboundPredicate;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.Types.TimestampType;
import org.jspecify.annotations.Nullable;

/**
 * Translates a client's filter for the planner. The result matches every row that the client's own evaluation would, and
 * where engines disagree it matches more.
 */
final class Filters {
    private Filters() {}

    static Filter of(Expression filter, IcebergView view, boolean caseSensitive) {
        return switch (filter) {
            case And and ->
                new Filter.AllOf(List.of(of(and.left(), view, caseSensitive), of(and.right(), view, caseSensitive)));
            case Or or ->
                new Filter.AnyOf(List.of(of(or.left(), view, caseSensitive), of(or.right(), view, caseSensitive)));
            case UnboundPredicate<?> predicate ->
                onColumn(predicate, view, caseSensitive).map(Filter.class::cast).orElse(Filter.EVERY_ROW);
            default -> filter.op() == Expression.Operation.FALSE ? Filter.NO_ROW : Filter.EVERY_ROW;
        };
    }

    /** Empty for a predicate that no index can be trusted with. */
    static Optional<Comparison> onColumn(UnboundPredicate<?> unbound, IcebergView view, boolean caseSensitive) {
        if (!(bind(unbound, view.icebergSchema(), caseSensitive) instanceof BoundPredicate<?> predicate)
                || !(predicate.term() instanceof BoundReference<?> reference)) {
            return Optional.empty();
        }
        return FieldPaths.withId(view.schema(), reference.fieldId())
                .filter(column ->
                        !column.inList() && unambiguous(reference.type().typeId(), unbound))
                .flatMap(column -> Optional.ofNullable(of(column, predicate)));
    }

    /** The predicate as Iceberg can prune by it, or true if clients mean different things by it. */
    static Expression trusted(UnboundPredicate<?> unbound, org.apache.iceberg.Schema schema, boolean caseSensitive) {
        Expression result = bind(unbound, schema, caseSensitive);
        if (!(result instanceof BoundPredicate<?> bound)) {
            return result.op() == Expression.Operation.FALSE ? result : Expressions.alwaysTrue();
        }

        if (!unambiguous(bound.term().type().typeId(), unbound)) {
            return Expressions.alwaysTrue();
        }
        return zoned(bound.term(), unbound) ? inUtc(unbound) : unbound;
    }

    private static boolean zoned(BoundTerm<?> term, UnboundPredicate<?> unbound) {
        return term.type().equals(TimestampType.withZone())
                && term instanceof BoundReference
                && unbound.literals() != null;
    }

    private static Expression bind(
            UnboundPredicate<?> unbound, org.apache.iceberg.Schema schema, boolean caseSensitive) {
        try {
            BoundTerm<?> term = unbound.term().bind(schema.asStruct(), caseSensitive);
            return (zoned(term, unbound) ? inUtc(unbound) : unbound).bind(schema.asStruct(), caseSensitive);
        } catch (RuntimeException e) {
            // Such as a filter on _file. The client applies the whole filter itself, or reports its fault.
            return unbound;
        }
    }

    /** PyIceberg sends a point in time as UTC with no offset. */
    private static UnboundPredicate<?> inUtc(UnboundPredicate<?> unbound) {
        List<Object> values = unbound.literals().stream()
                .<Object>map(literal -> literal.value() instanceof CharSequence text
                        ? text.toString().replaceFirst("T[0-9:.]+$", "$0+00:00")
                        : literal.value())
                .toList();
        return Expressions.predicate(unbound.op(), Expressions.ref(unbound.ref().name()), values);
    }

    /** Clients disagree on how to write bytes in JSON, and a decimal that came as a double may have lost digits. */
    private static boolean unambiguous(TypeID type, UnboundPredicate<?> unbound) {
        return unbound.literals() == null
                || (type != TypeID.BINARY
                        && type != TypeID.FIXED
                        && unbound.literals().stream()
                                .noneMatch(literal -> type == TypeID.FLOAT || type == TypeID.DOUBLE
                                        ? FloatComparisons.isMisread(literal.value())
                                        : literal.value() instanceof Double));
    }

    /** Engines differ in how they round a value that the column cannot hold. Bytes that are not UTF-8 reach us replaced. */
    private static boolean fits(Column column, Object value) {
        if (value instanceof String text && text.indexOf(RawText.REPLACEMENT) >= 0) {
            return false;
        }
        try {
            new KeyEncoder(List.of(column)).encode(new Object[] {value});
            return true;
        } catch (TidemarkException e) {
            return false;
        }
    }

    private static @Nullable Comparison of(Column column, BoundPredicate<?> predicate) {
        if (column.type().nested()) {
            return null;
        }
        IndexTerms term = IndexTerms.of(List.of(column));
        if (predicate.isUnaryPredicate()) {
            return predicate.op() == Expression.Operation.IS_NULL ? Comparison.isNull(term) : null;
        }
        if (predicate.isSetPredicate()) {
            List<Object> values = predicate.asSetPredicate().literalSet().stream()
                    .map(value -> IcebergSchemas.fromInternal(column.type(), value))
                    .toList();
            boolean usable =
                    predicate.op() == Expression.Operation.IN && values.stream().allMatch(value -> fits(column, value));
            return usable ? Comparison.oneOf(term, values) : null;
        }
        Object value = IcebergSchemas.fromInternal(
                column.type(), predicate.asLiteralPredicate().literal().value());
        if (!fits(column, value)) {
            return null;
        }
        // Java orders UUIDs as signed numbers and -0 before 0. Indexes and other engines do neither.
        boolean ordered = column.type() != Type.Primitive.UUID;
        boolean floating = IcebergSchemas.floating(column);
        return switch (predicate.op()) {
            case EQ -> Comparison.oneOf(term, List.of(value));
            case STARTS_WITH -> value instanceof String start ? Comparison.prefix(term, start) : null;
            case GT -> ordered ? Comparison.from(term, value, floating) : null;
            case GT_EQ -> ordered ? Comparison.from(term, value, true) : null;
            case LT -> ordered ? Comparison.to(term, value, floating) : null;
            case LT_EQ -> ordered ? Comparison.to(term, value, true) : null;
            default -> null;
        };
    }
}
