package io.tidemark.cli.read;

import com.fasterxml.jackson.databind.util.RawValue;
import io.tidemark.client.Filter;
import io.tidemark.client.Match;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import net.sf.jsqlparser.expression.ArrayExpression;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.BooleanValue;
import net.sf.jsqlparser.expression.CastExpression;
import net.sf.jsqlparser.expression.DateTimeLiteralExpression;
import net.sf.jsqlparser.expression.DateUnitExpression;
import net.sf.jsqlparser.expression.DoubleValue;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.HexValue;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.expression.NotExpression;
import net.sf.jsqlparser.expression.NullValue;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.StringValue;
import net.sf.jsqlparser.expression.operators.conditional.AndExpression;
import net.sf.jsqlparser.expression.operators.conditional.OrExpression;
import net.sf.jsqlparser.expression.operators.relational.Between;
import net.sf.jsqlparser.expression.operators.relational.ComparisonOperator;
import net.sf.jsqlparser.expression.operators.relational.ExpressionList;
import net.sf.jsqlparser.expression.operators.relational.InExpression;
import net.sf.jsqlparser.expression.operators.relational.IsBooleanExpression;
import net.sf.jsqlparser.expression.operators.relational.IsNullExpression;
import net.sf.jsqlparser.expression.operators.relational.LikeExpression;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.schema.Column;

/** Turns what would follow WHERE into a filter. What it does not know it refuses, so that no part is left out. */
public final class SqlFilter {
    private static final Set<String> TYPED_TEXT = Set.of("DATE", "TIMESTAMP", "TIMESTAMPTZ", "UUID");

    private static final String PATTERNS =
            "a pattern may be 'text', 'text%' or '%text%'. For % and _ themselves, use ESCAPE.";

    private SqlFilter() {}

    public static Filter parse(String sql) {
        try {
            return filterOf(SqlText.parse(sql));
        } catch (StackOverflowError e) {
            // The parser takes a long sum with no recursion, but printing it for an error recurses.
            throw SqlText.tooLarge("such nesting");
        }
    }

    private static Filter filterOf(Expression sql) {
        return switch (bare(sql)) {
            case AndExpression and when !and.isUseOperator() -> Filter.and(partsOf(and));
            case OrExpression or -> Filter.or(partsOf(or));
            case NotExpression not when !not.isExclamationMark() -> Filter.not(filterOf(not.getExpression()));
            case ComparisonOperator comparison -> comparison(comparison);
            case Between between
            when !between.isUsingSymmetric() ->
                negatedIf(
                        between.isNot(),
                        Filter.of(
                                termOf(between.getLeftExpression()),
                                Match.through(
                                        valueOf(between.getBetweenExpressionStart()),
                                        valueOf(between.getBetweenExpressionEnd()))));
            case InExpression in
            when in.getRightExpression() instanceof ParenthesedExpressionList<?> list ->
                negatedIf(
                        in.isNot(),
                        Filter.of(
                                termOf(in.getLeftExpression()),
                                Match.in(list.stream()
                                        .map(value -> value instanceof NullValue ? null : valueOf(value))
                                        .toList())));
            case IsNullExpression isNull ->
                negatedIf(
                        isNull.isNot() || isNull.isUseNotNull(),
                        Filter.of(termOf(isNull.getLeftExpression()), Match.isNull()));
            case IsBooleanExpression is ->
                negatedIf(is.isNot(), isBoolean(termOf(is.getLeftExpression()), is.isTrue()));
            case LikeExpression like -> negatedIf(like.isNot(), like(like));
            case Function call
            when call.getName().equalsIgnoreCase("starts_with")
                    && argumentsOf(call).size() == 2 ->
                Filter.of(
                        termOf(argumentsOf(call).getFirst()),
                        Match.prefix(valueOf(argumentsOf(call).getLast())));
            case Function call
            when call.getName().equalsIgnoreCase("contains")
                    && argumentsOf(call).size() == 2 ->
                Filter.of(
                        termOf(argumentsOf(call).getFirst()),
                        Match.contains(valueOf(argumentsOf(call).getLast())));
            case BooleanValue constant -> constant.getValue() ? Filter.and() : Filter.or();
            case Column _, DateUnitExpression _ -> Filter.of(termOf(sql), Match.equalTo(new RawValue("true")));
            default ->
                throw invalid(sql, "a filter has =, <>, <, <=, >, >=, BETWEEN, IN, LIKE, IS NULL, AND, OR and NOT");
        };
    }

    /** A long chain leans to the left, and must not become as deep a filter. */
    private static List<Filter> partsOf(BinaryExpression chain) {
        Deque<Filter> parts = new ArrayDeque<>();
        Expression left = chain;
        for (; left.getClass() == chain.getClass(); left = ((BinaryExpression) left).getLeftExpression()) {
            parts.addFirst(filterOf(((BinaryExpression) left).getRightExpression()));
        }
        parts.addFirst(filterOf(left));
        return List.copyOf(parts);
    }

    private static Filter comparison(ComparisonOperator sql) {
        if (sql.getOldOracleJoinSyntax() != 0 || sql.getOraclePriorPosition() != 0) {
            throw invalid(sql, "a filter has no joins");
        }
        boolean flipped = !isTerm(sql.getLeftExpression()) && isTerm(sql.getRightExpression());
        String term = termOf(flipped ? sql.getRightExpression() : sql.getLeftExpression());
        Object value = valueOf(flipped ? sql.getLeftExpression() : sql.getRightExpression());
        String operator = sql.getStringExpression().replaceAll("\\s", "");
        if (flipped && operator.matches("[<>]=?")) {
            operator = (operator.startsWith("<") ? ">" : "<") + operator.substring(1);
        }
        return switch (operator) {
            case "=" -> Filter.of(term, Match.equalTo(value));
            case "<>", "!=" -> Filter.not(Filter.of(term, Match.equalTo(value)));
            case "<" -> Filter.of(term, Match.below(value));
            case "<=" -> Filter.of(term, Match.atMost(value));
            case ">" -> Filter.of(term, Match.above(value));
            case ">=" -> Filter.of(term, Match.atLeast(value));
            default -> throw invalid(sql, "a filter has no operator " + operator);
        };
    }

    /** Unlike a comparison, it is false for null. */
    private static Filter isBoolean(String term, boolean value) {
        return Filter.and(
                Filter.of(term, Match.equalTo(new RawValue(Boolean.toString(value)))),
                Filter.not(Filter.of(term, Match.isNull())));
    }

    private static Filter like(LikeExpression like) {
        boolean ignoresCase = like.getLikeKeyWord() == LikeExpression.KeyWord.ILIKE;
        if (!(ignoresCase || like.getLikeKeyWord() == LikeExpression.KeyWord.LIKE)
                || like.isUseBinary()
                || !(valueOf(like.getRightExpression()) instanceof String pattern)) {
            throw invalid(like, "a filter has only LIKE and ILIKE, with text on the right");
        }
        String escape = like.getEscape() == null ? "" : String.valueOf(valueOf(like.getEscape()));
        if (escape.length() > 1) {
            throw invalid(like, "ESCAPE takes one character");
        }
        StringBuilder text = new StringBuilder();
        boolean openStart = false;
        boolean openEnd = false;
        for (int i = 0; i < pattern.length(); i++) {
            char next = pattern.charAt(i);
            boolean escaped = escape.indexOf(next) == 0;
            if (!escaped && next == '%') {
                openStart |= text.isEmpty();
                openEnd = !text.isEmpty();
            } else if (openEnd || (escaped ? ++i == pattern.length() : next == '_')) {
                throw invalid(like, PATTERNS);
            } else {
                text.append(pattern.charAt(i));
            }
        }
        if (openStart && !openEnd && !text.isEmpty()) {
            throw invalid(like, PATTERNS);
        }
        String term = termOf(like.getLeftExpression());
        return Filter.of(
                ignoresCase && !term.matches("(?s)(lower|words)\\(.*") ? "lower(" + term + ")" : term,
                openStart && openEnd
                        ? Match.contains(text.toString())
                        : openStart || openEnd ? Match.prefix(text.toString()) : Match.equalTo(text.toString()));
    }

    private static boolean isTerm(Expression sql) {
        Expression bare = bare(sql);
        return bare instanceof Column
                || bare instanceof DateUnitExpression
                || bare instanceof Function
                || bare instanceof ArrayExpression;
    }

    private static String termOf(Expression sql) {
        return switch (bare(sql)) {
            case Column column when column.getArrayConstructor() == null -> nameOf(column);
            // The parser takes names such as day for units, and loses their letter case.
            case DateUnitExpression unit -> unit.getASTNode().jjtGetFirstToken().image;
            case Column map
            when map.getArrayConstructor().getExpressions().size() == 1 ->
                keyed(nameOf(map), map.getArrayConstructor().getExpressions().getFirst());
            case ArrayExpression map
            when map.getIndexExpression() != null -> keyed(termOf(map.getObjExpression()), map.getIndexExpression());
            case Function call
            when argumentsOf(call).size() == 1 ->
                call.getName().toLowerCase(Locale.ROOT) + "("
                        + termOf(argumentsOf(call).getFirst()) + ")";
            default -> throw invalid(sql, "expected a column, or a function of one");
        };
    }

    private static String keyed(String map, Expression key) {
        String text = key instanceof LongValue number
                ? number.getStringValue()
                : valueOf(key) instanceof String given ? given : null;
        if (text == null) {
            throw invalid(key, "expected a key in single quotes");
        }
        return map + "['" + text.replace("'", "''") + "']";
    }

    private static String nameOf(Column column) {
        List<String> parts = new ArrayList<>(
                column.getTable() == null
                        ? List.of()
                        : column.getTable().getNameParts().reversed());
        parts.add(column.getColumnName());
        return parts.stream()
                .map(part -> unquoted(Objects.requireNonNullElse(part, "")))
                .collect(Collectors.joining("."));
    }

    private static String unquoted(String name) {
        if (name.length() < 2 || !(name.startsWith("\"") || name.startsWith("`"))) {
            return name.replace(SqlText.ELEMENTS, "[]");
        }
        String quote = name.substring(0, 1);
        return SqlText.nameAsGiven(name.substring(1, name.length() - 1)).replace(quote + quote, quote);
    }

    /** None, if the call has more to it than its arguments. */
    private static List<? extends Expression> argumentsOf(Function call) {
        ExpressionList<?> arguments = call.getParameters();
        return arguments != null && call.toString().equals(call.getName() + "(" + arguments + ")")
                ? arguments
                : List.of();
    }

    /** The server reads it as a value of the term's type. A number stays one, so that it is not taken for text. */
    private static Object valueOf(Expression sql) {
        return switch (bare(sql)) {
            case StringValue text
            when text.getPrefix() == null && text.toString().startsWith("'") ->
                SqlText.withBackslashes(text.getValue()).replace("''", "'");
            case LongValue _, DoubleValue _ -> numberOf(sql, bare(sql).toString());
            case SignedExpression signed
            when signed.getSign() != '~'
                    && (signed.getExpression() instanceof LongValue || signed.getExpression() instanceof DoubleValue) ->
                numberOf(sql, signed.toString());
            case BooleanValue constant -> new RawValue(Boolean.toString(constant.getValue()));
            case HexValue hex
            when hex.getValue().matches("(?i)x'([0-9a-f]{2})*+'\\s*") ->
                HexFormat.of().parseHex(hex.getValue(), 2, hex.getValue().lastIndexOf('\''));
            case CastExpression cast
            when cast.getColDataType() != null
                    && TYPED_TEXT.contains(cast.getColDataType().toString().toUpperCase(Locale.ROOT))
                    && cast.isImplicitCast() -> valueOf(cast.getLeftExpression());
            case DateTimeLiteralExpression time -> new StringValue(time.getValue()).getValue();
            case NullValue _ -> throw invalid(sql, "no comparison matches null. Use IS NULL.");
            default -> throw invalid(sql, "expected a number, TRUE, FALSE, or text in single quotes");
        };
    }

    private static RawValue numberOf(Expression sql, String text) {
        try {
            return new RawValue(new BigDecimal(text).toString());
        } catch (NumberFormatException e) {
            throw invalid(sql, "it is no number");
        }
    }

    private static Expression bare(Expression sql) {
        return sql instanceof ParenthesedExpressionList<?> list && list.size() == 1 ? bare(list.getFirst()) : sql;
    }

    private static Filter negatedIf(boolean negated, Filter filter) {
        return negated ? Filter.not(filter) : filter;
    }

    private static TidemarkException invalid(Expression part, String why) {
        String place = part.getASTNode() == null
                ? ""
                : SqlText.placeOf(part.getASTNode().jjtGetFirstToken()) + ", ";
        return ErrorCode.INVALID.error("Invalid filter at " + place + SqlText.shown(part.toString()) + ": " + why);
    }
}
