package io.tidemark.spark;

import io.tidemark.connector.Field;
import io.tidemark.connector.Term;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GetArrayItem;
import org.apache.spark.sql.catalyst.expressions.GetArrayStructFields;
import org.apache.spark.sql.catalyst.expressions.GetStructField;
import org.apache.spark.sql.catalyst.expressions.KnownFloatingPointNormalized;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.optimizer.NormalizeNaNAndZero;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.unsafe.types.UTF8String;

/**
 * An expression that an index's term can stand for.
 *
 * @param functions of text, in Tidemark's names, the innermost first
 * @param element whether it is some element of a list
 * @param widened whether the query casts it to a larger type of number
 */
record Subject(Column column, List<String> functions, boolean element, boolean widened) {
    private static final Pattern UUID_TEXT = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

    /** Stands for any element: what holds for the one at some place holds for some element, and no more is made of it. */
    static Expression elementOf(Expression list) {
        return new GetArrayItem(list, new Literal(0, DataTypes.IntegerType), false);
    }

    static Optional<Subject> of(Expression expression, Function<Attribute, Optional<Column>> columns) {
        return Column.comparesAsIndexed(expression.dataType())
                ? resolve(expression, columns).filter(subject -> subject.column.canBeServed())
                : Optional.empty();
    }

    private static Optional<Subject> resolve(Expression expression, Function<Attribute, Optional<Column>> columns) {
        if (expression instanceof Attribute attribute) {
            return columns.apply(attribute).map(column -> new Subject(column, List.of(), false, false));
        }
        return expression.children().isEmpty()
                ? Optional.empty()
                : resolve(expression.children().head(), columns).flatMap(inner -> inner.within(expression));
    }

    /** @param outer has this as its first child */
    private Optional<Subject> within(Expression outer) {
        if (column.type().equals(Column.UNSUPPORTED)) {
            return Optional.empty();
        }
        if (outer instanceof GetStructField get) {
            return Optional.of(new Subject(column.children().get(get.ordinal()), functions, element, false));
        }
        if (outer instanceof GetArrayStructFields get) {
            Column field = column.children().get(0).children().get(get.ordinal());
            return Optional.of(new Subject(
                    Column.of(column.field(), outer.dataType(), List.of(field)), functions, element, false));
        }
        if (outer instanceof GetArrayItem) {
            return Optional.of(new Subject(column.children().get(0), functions, true, false));
        }
        if (outer instanceof KnownFloatingPointNormalized || outer instanceof NormalizeNaNAndZero) {
            return Optional.of(this);
        }
        if (outer instanceof Cast cast) {
            return isWidening(cast.child().dataType(), cast.dataType())
                    ? Optional.of(new Subject(column, functions, element, true))
                    : Optional.empty();
        }
        return TextFunctions.nameOf(outer)
                .filter(name -> column.type().equals("string") && TextFunctions.mayFollow(functions, name))
                .map(name -> new Subject(
                        column,
                        Stream.concat(functions.stream(), Stream.of(name))
                                .distinct()
                                .toList(),
                        element,
                        false));
    }

    private static boolean isWidening(DataType from, DataType to) {
        return Stream.of(from, to).allMatch(type -> type instanceof IntegralType || type instanceof DecimalType)
                && Cast.canUpCast(from, to);
    }

    /** Whether Spark's order of the expression is the index's. */
    boolean keepsOrder() {
        return functions.isEmpty() && !element && !widened && !column.type().equals(Column.UUID);
    }

    /** An index's functions replace one character at a time. */
    boolean keepsPrefixes() {
        return !element && column.type().equals("string");
    }

    /** A missing element is null too, and has no entry. */
    boolean keepsNulls() {
        return !element && functions.isEmpty();
    }

    Term term() {
        return new Term(new Field(column.field().id(), functions), column.type());
    }

    /** Whether an index's term gives equal values wherever this does. */
    boolean liesWithin(Field term) {
        return term.id() == column.field().id() && term.functions().containsAll(functions);
    }

    /**
     * One of Spark's values as a request has it.
     *
     * @return empty if the column cannot hold it
     * @throws NoIndex if a request cannot say it
     */
    Optional<Object> valueOf(Object value) {
        if (value instanceof UTF8String text) {
            // Spark's functions of text turn bytes that are not UTF-8 into U+FFFD, and an index's do not.
            if (!text.isValid() || (!functions.isEmpty() && text.toString().indexOf('\uFFFD') >= 0)) {
                throw new NoIndex("a value is not UTF-8");
            }
            return column.type().equals(Column.UUID)
                    ? Optional.of(text.toString())
                            .filter(UUID_TEXT.asMatchPredicate())
                            .map(UUID::fromString)
                    : Optional.of(text.toString());
        }
        if (value instanceof Decimal decimal) {
            return narrow(decimal.toJavaBigDecimal());
        }
        return column.sparkType() instanceof IntegralType
                ? narrow(BigDecimal.valueOf(((Number) value).longValue()))
                : Optional.of(value);
    }

    private Optional<Object> narrow(BigDecimal number) {
        try {
            if (column.sparkType() instanceof DecimalType type) {
                BigDecimal scaled = number.setScale(type.scale(), RoundingMode.UNNECESSARY);
                return scaled.precision() <= type.precision() ? Optional.of(scaled) : Optional.empty();
            }
            return column.type().equals("long")
                    ? Optional.of(number.longValueExact())
                    : Optional.of(number.intValueExact());
        } catch (ArithmeticException doesNotFit) {
            return Optional.empty();
        }
    }
}
