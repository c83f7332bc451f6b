package io.tidemark.trino;

import static io.trino.spi.expression.StandardFunctions.AND_FUNCTION_NAME;
import static io.trino.spi.expression.StandardFunctions.ARRAY_CONSTRUCTOR_FUNCTION_NAME;
import static io.trino.spi.expression.StandardFunctions.OR_FUNCTION_NAME;

import com.google.common.base.Utf8;
import io.airlift.slice.Slice;
import io.tidemark.connector.Filter;
import io.tidemark.connector.Term;
import io.trino.plugin.iceberg.IcebergColumnHandle;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.expression.Call;
import io.trino.spi.expression.ConnectorExpression;
import io.trino.spi.expression.Constant;
import io.trino.spi.expression.Variable;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.Range;
import io.trino.spi.predicate.ValueSet;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarcharType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Reads the expression that Trino offers beside its domains. What it does not know holds for every row. */
record Clauses(Map<String, ColumnHandle> assignments) {
    static final Clause EVERY_ROW = new Clause.All(List.of());

    private static final Set<String> FUNCTIONS = Set.of("lower", "upper");

    private static final Map<String, BiFunction<Type, Object, Range>> RANGES = Map.of(
            "$less_than", Range::lessThan,
            "$less_than_or_equal", Range::lessThanOrEqual,
            "$greater_than", Range::greaterThan,
            "$greater_than_or_equal", Range::greaterThanOrEqual);

    /** Each doubles the texts that are sought. */
    private static final int MOST_LETTERS_I = 6;

    Clause of(ConnectorExpression expression) {
        if (!(expression instanceof Call call)
                || call.getFunctionName().getCatalogSchema().isPresent()) {
            return EVERY_ROW;
        }
        if (call.getFunctionName().equals(AND_FUNCTION_NAME)) {
            return Clause.allOf(call.getArguments().stream().map(this::of));
        }
        if (call.getFunctionName().equals(OR_FUNCTION_NAME)) {
            List<Clause> alternatives =
                    call.getArguments().stream().map(this::of).toList();
            return alternatives.contains(EVERY_ROW) ? EVERY_ROW : new Clause.Any(alternatives);
        }
        return call.getArguments().stream()
                .findFirst()
                .flatMap(this::termOf)
                .flatMap(term -> condition(term, call.getFunctionName().getName(), call.getArguments()))
                .orElse(EVERY_ROW);
    }

    private Optional<Term> termOf(ConnectorExpression subject) {
        if (subject instanceof Variable variable
                && assignments.get(variable.getName()) instanceof IcebergColumnHandle column) {
            return ColumnTerms.of(column).filter(_ -> ScanFilter.canCompare(column));
        }
        if (subject instanceof Call call
                && call.getFunctionName().getCatalogSchema().isEmpty()
                && FUNCTIONS.contains(call.getFunctionName().getName())
                && call.getArguments().size() == 1
                && call.getArguments().getFirst() instanceof Variable text
                && text.getType().equals(VarcharType.VARCHAR)) {
            return termOf(text)
                    .map(term ->
                            new Term(term.field().under(call.getFunctionName().getName()), term.type()));
        }
        return Optional.empty();
    }

    private static Optional<Clause> condition(Term term, String operator, List<ConnectorExpression> arguments) {
        Type type = arguments.getFirst().getType();
        boolean plain = term.field().functions().isEmpty();
        if (operator.equals("$is_null") && plain) {
            return Optional.of(new Clause.On(term.field(), Clause.Need.VALUES, Filter.isNull(term)));
        }
        if (arguments.size() != 2) {
            return Optional.empty();
        }
        List<ConnectorExpression> operands = operator.equals("$in")
                        && arguments.get(1) instanceof Call list
                        && list.getFunctionName().equals(ARRAY_CONSTRUCTOR_FUNCTION_NAME)
                ? list.getArguments()
                : arguments.subList(1, 2);
        if (!operands.stream().allMatch(operand -> isValueOf(type, operand))) {
            return Optional.empty();
        }
        List<Object> values = operands.stream()
                .map(operand -> ((Constant) operand).getValue())
                .toList();
        return Optional.ofNullable(
                switch (operator) {
                    case "$equal", "$in" ->
                        plain
                                ? within(term, Clause.Need.VALUES, ValueSet.copyOf(type, values))
                                : new Clause.Any(values.stream()
                                        .map(value -> matching(term, ((Slice) value).toStringUtf8(), true))
                                        .toList());
                    case "$like" ->
                        matching(
                                term, ((Slice) values.getFirst()).toStringUtf8().split("[%_]", 2)[0], false);
                    case "starts_with" -> matching(term, ((Slice) values.getFirst()).toStringUtf8(), false);
                    default ->
                        plain && RANGES.get(operator) instanceof BiFunction<Type, Object, Range> range
                                ? within(
                                        term,
                                        Clause.Need.ORDER,
                                        ValueSet.ofRanges(range.apply(type, values.getFirst())))
                                : null;
                });
    }

    private static boolean isValueOf(Type type, ConnectorExpression operand) {
        return operand instanceof Constant constant
                && (type instanceof VarcharType
                        ? constant.getType() instanceof VarcharType
                                && constant.getValue() instanceof Slice text
                                && Utf8.isWellFormed(text.getBytes())
                        : constant.getType().equals(type) && constant.getValue() != null);
    }

    private static Clause within(Term term, Clause.Need need, ValueSet values) {
        return new Clause.On(term.field(), need, ScanFilter.filterOf(term, Domain.create(values, false)));
    }

    /** Trino lowers a dotted capital I to a plain i, and an index keeps the dot. For every other letter an index joins what Trino does. */
    private static Clause matching(Term term, String text, boolean whole) {
        List<String> texts = List.of("");
        int place = 0;
        for (int letters = 0; term.field().functions().contains("lower") && text.indexOf('i', place) >= 0; letters++) {
            String before = text.substring(place, text.indexOf('i', place));
            if (letters == MOST_LETTERS_I) {
                return matching(term, text.substring(0, place + before.length()), false);
            }
            texts = texts.stream()
                    .flatMap(start -> Stream.of(start + before + "i", start + before + "\u0130"))
                    .toList();
            place += before.length() + 1;
        }
        String rest = text.substring(place);
        List<String> all = texts.stream().map(start -> start + rest).toList();
        if (whole) {
            return new Clause.On(term.field(), Clause.Need.VALUES, Filter.in(term, all));
        }
        return text.isEmpty()
                ? EVERY_ROW
                : new Clause.On(
                        term.field(),
                        Clause.Need.PREFIX,
                        Filter.or(all.stream()
                                .map(start -> Filter.prefix(term, start))
                                .toList()));
    }
}
