package io.tidemark.iceberg.read;

import io.tidemark.core.ErrorCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.And;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expression.Operation;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.expressions.NamedReference;
import org.apache.iceberg.expressions.Or;
import org.apache.iceberg.expressions.Projections;
import org.apache.iceberg.expressions.UnboundPredicate;
import org.apache.iceberg.expressions.UnboundTerm;
import org.apache.iceberg.expressions.UnboundTransform;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.Types.DecimalType;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * What a client's filter says of a followed table's files. A plan may have too many files, except that Spark does not
 * test again what partitions decide.
 *
 * @param theirs each schema that the client may be using
 * @param planned the schema in which the scan is planned
 * @param hidden the client gets no partitions for this filter, so it leaves no condition to them
 */
record SourceFilter(
        TableMetadata metadata,
        List<Schema> theirs,
        Schema planned,
        boolean caseSensitive,
        Dialect dialect,
        boolean hidden) {
    private static final Set<Operation> EQUALITIES =
            Set.of(Operation.EQ, Operation.IN, Operation.NOT_EQ, Operation.NOT_IN);

    private static final Set<Operation> MET_BY_NAN =
            Set.of(Operation.GT, Operation.GT_EQ, Operation.NOT_EQ, Operation.NOT_IN);

    /** Whether Iceberg Java orders values of the type otherwise than the statistics of files, or than engines. */
    static boolean isMisjudged(Type type) {
        return type.typeId() == TypeID.UUID || isFloating(type);
    }

    /** By a client that gets the files under the source's own specs. */
    static boolean mayBeLeftToPartitions(TableMetadata metadata, NestedField column) {
        return metadata.specs().stream()
                .allMatch(spec -> spec.getFieldsBySourceId(column.fieldId()).stream()
                        .anyMatch(part -> part.transform().preservesOrder()));
    }

    /** In the planned schema's names, and without the conditions whose name has meant several columns. */
    Expression certain(Expression filter) {
        return rewrite(filter, this::translate);
    }

    /** A certain filter as Iceberg's planner can be trusted with it. */
    Expression forPruning(Expression certain) {
        return rewrite(certain, predicate -> {
            Type type = typeOf(predicate);
            if (type == null || predicate.literals() == null || !isMisjudged(type)) {
                return Filters.trusted(predicate, planned, caseSensitive);
            }
            return isFloating(type)
                    ? rewrite(withZerosAndNan(predicate), each -> Filters.trusted(each, planned, caseSensitive))
                    : Expressions.alwaysTrue();
        });
    }

    /** Tests a file's partition by the conditions too that are no use with statistics. */
    Predicate<DataFile> ofPartitions(Expression certain) {
        Expression safe = forPruning(certain);
        Expression exact = rewrite(certain, this::forPartitions);
        return exact.toString().equals(safe.toString()) ? _ -> true : byPartitionAlone(certain);
    }

    /** For files that Iceberg's planner has not tested. */
    Predicate<DataFile> byPartitionAlone(Expression certain) {
        Expression exact = rewrite(certain, this::forPartitions);
        Map<Integer, Evaluator> bySpec = new HashMap<>();
        return file -> bySpec.computeIfAbsent(file.specId(), id -> {
                    PartitionSpec spec =
                            PartitionSpecParser.fromJson(planned, PartitionSpecParser.toJson(metadata.spec(id)));
                    return new Evaluator(
                            spec.partitionType(),
                            Projections.inclusive(spec, caseSensitive).project(exact),
                            caseSensitive);
                })
                .eval(file.partition());
    }

    private Expression forPartitions(UnboundPredicate<?> predicate) {
        Type type = typeOf(predicate);
        if (dialect == Dialect.JAVA
                && find(planned, predicate.ref().name()) instanceof NestedField column
                && (column.type().typeId() == TypeID.BINARY || column.type().typeId() == TypeID.FIXED)) {
            // Other clients spell bytes otherwise, and test every row themselves.
            return predicate;
        }
        if (type == null || type.typeId() != TypeID.UUID || predicate.literals() == null) {
            return forPruning(predicate);
        }
        if (EQUALITIES.contains(predicate.op())) {
            return Filters.trusted(predicate, planned, caseSensitive);
        }
        refuseIfLeftToPartitions(
                Stream.ofNullable(find(planned, predicate.ref().name())),
                predicate,
                "Iceberg Java would compare it as a signed number. Use = or IN.");
        return Expressions.alwaysTrue();
    }

    private Expression translate(UnboundPredicate<?> predicate) {
        List<NestedField> meant = theirs.stream()
                .flatMap(
                        schema -> Stream.ofNullable(find(schema, predicate.ref().name())))
                .toList();
        if (meant.stream().map(field -> meaning(field, predicate)).distinct().count() > 1) {
            refuseIfLeftToPartitions(
                    hidden ? Stream.empty() : meant.stream(),
                    predicate,
                    "that name has meant several columns since this snapshot, and the request does not say which it"
                            + " means. Read it through a catalog with warehouse=manifests, or from the source.");
            return Expressions.alwaysTrue();
        }
        NestedField now =
                meant.isEmpty() ? null : planned.findField(meant.getFirst().fieldId());
        if (now == null || !meaning(now, predicate).equals(meaning(meant.getFirst(), predicate))) {
            return Expressions.alwaysTrue();
        }
        String name = planned.findColumnName(now.fieldId());
        if (name.equals(predicate.ref().name())) {
            return predicate;
        }
        UnboundTerm<Object> term = predicate.term() instanceof UnboundTransform<?, ?> transformed
                ? transformOf(name, transformed)
                : Expressions.ref(name);
        return predicate.literals() == null
                ? Expressions.predicate(predicate.op(), term)
                : Expressions.predicate(
                        predicate.op(), term, valuesOf(predicate).toList());
    }

    @SuppressWarnings("unchecked")
    private static UnboundTerm<Object> transformOf(String name, UnboundTransform<?, ?> like) {
        return (UnboundTerm<Object>) Expressions.transform(name, like.transform());
    }

    private void refuseIfLeftToPartitions(Stream<NestedField> fields, UnboundPredicate<?> predicate, String why) {
        // A condition on a bucket can be left to them too.
        Predicate<NestedField> left = field -> predicate.term() instanceof UnboundTransform
                ? metadata.specs().stream()
                        .noneMatch(spec ->
                                spec.getFieldsBySourceId(field.fieldId()).isEmpty())
                : mayBeLeftToPartitions(metadata, field);
        if (dialect.filtersByPartitions() && fields.anyMatch(left)) {
            throw ErrorCode.INVALID.error("Cannot plan a filter on the partition column "
                    + predicate.ref().name() + ": " + why);
        }
    }

    /** Engines take -0 for 0 and put NaN above all numbers. Iceberg tells the zeros apart, and its bounds omit NaN. */
    private static Expression withZerosAndNan(UnboundPredicate<?> predicate) {
        String name = predicate.ref().name();
        boolean zero =
                valuesOf(predicate).anyMatch(value -> value instanceof Number number && number.floatValue() == 0);
        Expression widened = switch (predicate.op()) {
            case EQ, IN, LT_EQ, GT_EQ -> zero ? Expressions.or(predicate, Expressions.in(name, -0.0, 0.0)) : predicate;
            default -> predicate;
        };
        return MET_BY_NAN.contains(predicate.op()) ? Expressions.or(widened, Expressions.isNaN(name)) : widened;
    }

    private static Stream<Object> valuesOf(UnboundPredicate<?> predicate) {
        return predicate.literals().stream().<Object>map(Literal::value);
    }

    /** An int that becomes a long, or a decimal that gets more digits, is compared as before. So is a float that becomes a double, with numbers that both hold exactly. */
    private static List<Object> meaning(NestedField field, UnboundPredicate<?> predicate) {
        TypeID type = field.type().typeId();
        if (type == TypeID.FLOAT
                && (predicate.literals() == null
                        || valuesOf(predicate)
                                .allMatch(value -> value instanceof Number number
                                        && number.floatValue() == number.doubleValue()))) {
            type = TypeID.DOUBLE;
        }
        // A bucket depends on a decimal's scale.
        int scale = field.type() instanceof DecimalType decimal ? decimal.scale() : 0;
        return List.of(field.fieldId(), type == TypeID.INTEGER ? TypeID.LONG : type, scale);
    }

    /** Null for a condition on a transform, whose values are not the column's. */
    private @Nullable Type typeOf(UnboundPredicate<?> predicate) {
        boolean plain = predicate.term() instanceof NamedReference
                || (predicate.term() instanceof UnboundTransform<?, ?> term
                        && term.transform().isIdentity());
        return plain && find(planned, predicate.ref().name()) instanceof NestedField field ? field.type() : null;
    }

    private @Nullable NestedField find(Schema schema, String name) {
        return caseSensitive ? schema.findField(name) : schema.caseInsensitiveFindField(name);
    }

    static boolean isFloating(Type type) {
        return type.typeId() == TypeID.FLOAT || type.typeId() == TypeID.DOUBLE;
    }

    private static Expression rewrite(Expression filter, Function<UnboundPredicate<?>, Expression> leaf) {
        return switch (filter) {
            case And and -> Expressions.and(rewrite(and.left(), leaf), rewrite(and.right(), leaf));
            case Or or -> Expressions.or(rewrite(or.left(), leaf), rewrite(or.right(), leaf));
            case UnboundPredicate<?> predicate -> leaf.apply(predicate);
            default -> filter;
        };
    }
}
