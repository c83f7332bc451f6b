package io.tidemark.spark;

import io.tidemark.connector.Filter;
import io.tidemark.connector.Indexes;
import io.tidemark.connector.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.ArrayContains;
import org.apache.spark.sql.catalyst.expressions.ArrayExists;
import org.apache.spark.sql.catalyst.expressions.ArraysOverlap;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BinaryComparison;
import org.apache.spark.sql.catalyst.expressions.EqualNullSafe;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GreaterThan;
import org.apache.spark.sql.catalyst.expressions.GreaterThanOrEqual;
import org.apache.spark.sql.catalyst.expressions.In;
import org.apache.spark.sql.catalyst.expressions.InSet;
import org.apache.spark.sql.catalyst.expressions.IsNull;
import org.apache.spark.sql.catalyst.expressions.LambdaFunction;
import org.apache.spark.sql.catalyst.expressions.LessThanOrEqual;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.NamedLambdaVariable;
import org.apache.spark.sql.catalyst.expressions.Or;
import org.apache.spark.sql.catalyst.expressions.StartsWith;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.types.ArrayType;
import org.jspecify.annotations.Nullable;
import scala.jdk.javaapi.CollectionConverters;

/** Says a scan's demands as one filter that holds wherever they all do. What no index could use is left out. */
final class Conditions {
    private static final int MAX_ALTERNATIVES = 10_000;

    /** A filter with the subjects that it names. */
    record Said(Filter filter, List<Subject> subjects) {
        boolean namesAllOf(Column column) {
            return column.leaves()
                    .allMatch(leaf -> subjects.stream()
                            .anyMatch(subject -> subject.column().field().equals(leaf.field())));
        }

        boolean onElements() {
            return subjects.stream().anyMatch(Subject::element);
        }
    }

    private record Keyed(Subject subject, Demand.Keys keys) {}

    private final SourceScan<?> scan;
    private final Indexes indexes;

    Conditions(SourceScan<?> scan, Indexes indexes) {
        this.scan = scan;
        this.indexes = indexes;
    }

    /** Empty if no fresh demand could help. */
    Optional<Said> of(List<Demand> demands) {
        List<Said> said = new ArrayList<>();
        List<Keyed> keyed = new ArrayList<>();
        boolean fresh = false;
        for (Demand demand : demands) {
            Demand.Keys keys = demand.keys();
            if (keys == null) {
                Optional<Said> condition = condition(demand.subject());
                condition.ifPresent(said::add);
                fresh |= demand.fresh() && condition.isPresent();
            } else {
                subject(demand.subject())
                        .filter(subject -> subject.keepsNulls() || !keys.nullMatches())
                        .ifPresent(subject -> keyed.add(new Keyed(subject, keys)));
            }
        }
        boolean leads = Stream.concat(
                        keyed.stream().map(Keyed::subject), said.stream().flatMap(one -> one.subjects().stream()))
                .anyMatch(subject -> indexes.list().stream()
                        .anyMatch(index -> subject.liesWithin(index.fields().get(0))));
        if (!leads || (!fresh && keyed.isEmpty())) {
            return Optional.empty();
        }
        if (!keyed.isEmpty()) {
            said.add(0, keys(keyed));
        }
        return Optional.of(all(said));
    }

    private Said keys(List<Keyed> keyed) {
        List<List<@Nullable Object>> columns = keyed.stream()
                .map(one -> one.keys().side().values(one.keys().key(), scan.bytes(), scan.maxKeys()))
                .toList();
        int rows = columns.get(0).size();
        if (!shareAnIndex(keyed) || rows == 0 || rows > MAX_ALTERNATIVES) {
            return keys(keyed, columns, 0, rows);
        }
        // A list for each column would ask for every pairing of their values.
        return any(IntStream.range(0, rows)
                .mapToObj(row -> keys(keyed, columns, row, row + 1))
                .toList());
    }

    private static Said keys(List<Keyed> keyed, List<List<@Nullable Object>> columns, int from, int to) {
        return all(IntStream.range(0, keyed.size())
                .mapToObj(i -> among(
                        keyed.get(i).subject(),
                        columns.get(i).subList(from, to),
                        keyed.get(i).keys().nullMatches()))
                .toList());
    }

    private boolean shareAnIndex(List<Keyed> keyed) {
        return indexes.list().stream()
                .anyMatch(index ->
                        keyed.stream().filter(one -> has(index, one.subject())).count() > 1);
    }

    private static boolean has(Indexes.Index index, Subject subject) {
        return index.fields().stream().anyMatch(subject::liesWithin);
    }

    private Optional<Subject> subject(Expression expression) {
        return Subject.of(expression, this::column)
                .filter(subject -> indexes.list().stream().anyMatch(index -> has(index, subject)));
    }

    /** A condition has the column's name as the query wrote it, perhaps in another case. */
    private Optional<Column> column(Attribute named) {
        return Scala.list(scan.leaf().output()).stream()
                .filter(own -> own.exprId().equals(named.exprId()))
                .findFirst()
                .flatMap(scan::column);
    }

    private Optional<Said> condition(Expression condition) {
        if (condition instanceof And) {
            List<Said> parts = Scala.conjuncts(condition)
                    .flatMap(part -> condition(part).stream())
                    .toList();
            return parts.isEmpty() ? Optional.empty() : Optional.of(all(parts));
        }
        if (condition instanceof Or) {
            List<Optional<Said>> parts =
                    alternatives(condition).map(this::condition).toList();
            return parts.contains(Optional.<Said>empty())
                    ? Optional.empty()
                    : Optional.of(any(parts.stream().map(Optional::orElseThrow).toList()));
        }
        if (condition instanceof BinaryComparison comparison) {
            return comparison(comparison);
        }
        if (condition instanceof In in && in.inSetConvertible()) {
            return equalsOneOf(
                    in.value(),
                    Scala.list(in.list()).stream()
                            .map(literal -> ((Literal) literal).value())
                            .toList());
        }
        if (condition instanceof InSet in) {
            return equalsOneOf(in.child(), CollectionConverters.asJava(in.hset()));
        }
        if (condition instanceof IsNull isNull) {
            return subject(isNull.child())
                    .filter(Subject::keepsNulls)
                    .map(subject -> new Said(Filter.isNull(subject.term()), List.of(subject)));
        }
        if (condition instanceof StartsWith starts) {
            return bound(
                    starts.left(),
                    starts.right(),
                    Subject::keepsPrefixes,
                    (term, value) -> Filter.prefix(term, (String) value));
        }
        return onList(condition);
    }

    /** Empty unless an index has that order, and the scan is of the whole table. */
    Optional<Said> of(TopRows top) {
        return subject(top.column())
                .filter(unused -> scan.hasAllRows() && !scan.skipsBadFiles())
                .flatMap(subject -> top.as(subject)
                        .filter(first -> !first.servedBy(indexes).isEmpty())
                        .map(first -> new Said(Filter.first(first), List.of(subject))));
    }

    private static Stream<Expression> alternatives(Expression condition) {
        return condition instanceof Or or
                ? Stream.of(or.left(), or.right()).flatMap(Conditions::alternatives)
                : Stream.of(condition);
    }

    private Optional<Said> onList(Expression condition) {
        if (condition instanceof ArrayContains contains) {
            return comparison(new EqualTo(Subject.elementOf(contains.left()), contains.right()));
        }
        if (condition instanceof ArraysOverlap overlap) {
            boolean flipped = overlap.left() instanceof Literal;
            return (flipped ? overlap.left() : overlap.right()) instanceof Literal literal
                            && literal.value() instanceof ArrayData values
                    ? equalsOneOf(
                            Subject.elementOf(flipped ? overlap.right() : overlap.left()),
                            Arrays.asList(values.toObjectArray(((ArrayType) literal.dataType()).elementType())))
                    : Optional.empty();
        }
        if (condition instanceof ArrayExists exists && exists.function() instanceof LambdaFunction lambda) {
            ExprId variable = lambda.arguments().head().exprId();
            return condition(Scala.rewrite(
                    lambda.function(),
                    part -> part instanceof NamedLambdaVariable named
                                    && named.exprId().equals(variable)
                            ? Subject.elementOf(exists.argument())
                            : part));
        }
        return Optional.empty();
    }

    private Optional<Said> comparison(BinaryComparison comparison) {
        boolean flipped = comparison.left() instanceof Literal;
        Expression subject = flipped ? comparison.right() : comparison.left();
        if (!((flipped ? comparison.left() : comparison.right()) instanceof Literal literal)
                || literal.value() == null) {
            return Optional.empty();
        }
        if (comparison instanceof EqualTo || comparison instanceof EqualNullSafe) {
            return equalsOneOf(subject, List.of(literal.value()));
        }
        boolean greater = comparison instanceof GreaterThan || comparison instanceof GreaterThanOrEqual;
        boolean inclusive = comparison instanceof GreaterThanOrEqual || comparison instanceof LessThanOrEqual;
        return bound(
                subject,
                literal,
                Subject::keepsOrder,
                (term, value) ->
                        greater != flipped ? Filter.from(term, value, inclusive) : Filter.to(term, value, inclusive));
    }

    private Optional<Said> bound(
            Expression expression, Expression limit, Predicate<Subject> fits, BiFunction<Term, Object, Filter> filter) {
        if (!(limit instanceof Literal literal) || literal.value() == null || isZeroOrNaN(literal.value())) {
            return Optional.empty();
        }
        return subject(expression)
                .filter(fits)
                .flatMap(subject -> subject.valueOf(literal.value())
                        .map(value -> new Said(filter.apply(subject.term(), value), List.of(subject))));
    }

    private Optional<Said> equalsOneOf(Expression expression, Collection<?> literals) {
        return subject(expression)
                .filter(subject -> literals.stream().noneMatch(Conditions::isZeroOrNaN))
                .map(subject -> among(subject, literals, false));
    }

    /** With such a literal the sources' readers skip rows that SQL would match, and an index must not change the answer. */
    private static boolean isZeroOrNaN(@Nullable Object literal) {
        return (literal instanceof Double || literal instanceof Float)
                && !(Math.abs(((Number) literal).doubleValue()) > 0);
    }

    private static Said among(Subject subject, Collection<?> values, boolean nullMatches) {
        Filter in = Filter.in(
                subject.term(),
                values.stream()
                        .filter(Objects::nonNull)
                        .flatMap(value -> subject.valueOf(value).stream())
                        .distinct()
                        .toList());
        boolean orNull = nullMatches && values.stream().anyMatch(Objects::isNull);
        return new Said(orNull ? Filter.or(List.of(in, Filter.isNull(subject.term()))) : in, List.of(subject));
    }

    /** Only one part may be about elements, because each could be met by another element. */
    private static Said all(List<Said> parts) {
        return combine(
                Filter::and,
                Stream.concat(
                                parts.stream().filter(part -> !part.onElements()),
                                parts.stream().filter(Said::onElements).limit(1))
                        .toList());
    }

    private static Said any(List<Said> parts) {
        return combine(Filter::or, parts);
    }

    private static Said combine(Function<List<Filter>, Filter> operator, List<Said> parts) {
        return parts.size() == 1
                ? parts.get(0)
                : new Said(
                        operator.apply(parts.stream().map(Said::filter).toList()),
                        parts.stream()
                                .flatMap(part -> part.subjects().stream())
                                .distinct()
                                .toList());
    }
}
