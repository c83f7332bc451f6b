package io.tidemark.cli.read;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.schema.Values;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.parser.CCJSqlParser;
import net.sf.jsqlparser.parser.CCJSqlParserConstants;
import net.sf.jsqlparser.parser.ParseException;
import net.sf.jsqlparser.parser.StringProvider;
import net.sf.jsqlparser.parser.Token;
import net.sf.jsqlparser.parser.TokenMgrException;

/** Parses a filter's SQL in bounded time, and says where it is at fault. */
final class SqlText {
    /** Stands for {@code []}, which SQL lacks. It is as long, and may be part of a name. */
    static final String ELEMENTS = "#$";

    /** Stands for a backslash, which the parser sometimes takes for an escape. No argument of a command can hold it. */
    private static final char BACKSLASH = '\0';

    /** Stands for a dot in a quoted name, at which the parser would split that name. */
    private static final char DOT = '\1';

    /** The parser's time grows steeply with it. */
    private static final int MOST_DEPTH = 16;

    private static final int MOST_CHARACTERS = 1 << 20;
    private static final int MOST_WORDS_THAT_JOIN = 2048;
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final Pattern MARKS =
            Pattern.compile("'[^']*+'|(?<name>\"[^\"]*+\"|`[^`]*+`)|(?<comment>--[^\\r\\n]*+|(?s:/\\*.*?\\*/))|/[/*]"
                    + "|\\[\\]|[()\\[\\]]|(?i:\\b(?:and|or|not)\\b)");

    private SqlText() {}

    static Expression parse(String sql) {
        if (sql.isBlank()) {
            throw ErrorCode.INVALID.error("Invalid filter: it is empty. For all rows, leave it out.");
        }
        CCJSqlParser parser = new CCJSqlParser(new StringProvider(prepared(sql))).withAllowComplexParsing(false);
        CompletableFuture<Void> timer = CompletableFuture.runAsync(
                () -> parser.interrupted = true,
                CompletableFuture.delayedExecutor(PATIENCE.toMillis(), TimeUnit.MILLISECONDS));
        try {
            Expression filter = parser.Expression();
            if (parser.getToken(1).kind != CCJSqlParserConstants.EOF) {
                throw unexpected(parser.getToken(1));
            }
            return filter;
        } catch (ParseException e) {
            if (parser.interrupted) {
                throw tooLarge("such nesting");
            }
            throw unexpected(e.currentToken == null ? parser.getToken(1) : e.currentToken.next);
        } catch (TokenMgrException e) {
            throw ErrorCode.INVALID.error("Invalid filter after " + placeOf(parser.token)
                    + ": a quote is not closed, or a character is not SQL");
        } catch (IllegalArgumentException | IndexOutOfBoundsException | NullPointerException | ClassCastException e) {
            throw unexpected(parser.token);
        } finally {
            timer.cancel(false);
        }
    }

    static String placeOf(Token token) {
        return (token.beginLine > 1 ? "line " + token.beginLine + ", " : "") + "character "
                + Math.max(1, token.beginColumn);
    }

    /** What lay between the quotes of a name. */
    static String nameAsGiven(String parsed) {
        return withBackslashes(parsed).replace(DOT, '.');
    }

    /** Text in quotes, as it was given. */
    static String withBackslashes(String parsed) {
        return parsed.replace(BACKSLASH, '\\');
    }

    /** A part of the filter, for an error. */
    static String shown(String parsed) {
        return Values.abbreviate(nameAsGiven(parsed).replace(ELEMENTS, "[]"));
    }

    /** The parser must find the same quotes as this does, so it gets no comments. Every character keeps its place. */
    private static String prepared(String sql) {
        if (sql.length() > MOST_CHARACTERS) {
            throw tooLarge("more than " + MOST_CHARACTERS + " characters");
        }
        if (sql.indexOf(BACKSLASH) >= 0) {
            throw ErrorCode.INVALID.error("Invalid filter: it has a NUL character");
        }
        StringBuilder prepared = new StringBuilder(sql.replace('\\', BACKSLASH));
        int depth = 0;
        int joins = 0;
        for (Matcher mark = MARKS.matcher(sql); mark.find(); ) {
            if (mark.group("comment") != null) {
                IntStream.range(mark.start(), mark.end())
                        .filter(place -> sql.charAt(place) != '\n')
                        .forEach(place -> prepared.setCharAt(place, ' '));
                continue;
            }
            if (mark.group("name") != null) {
                hideDots(prepared, mark.start(), mark.end());
                continue;
            }
            switch (mark.group()) {
                case "//", "/*" ->
                    throw ErrorCode.INVALID.error("Invalid filter at character " + (mark.start() + 1)
                            + ": a comment begins with --, or lies between /* and */");
                case "[]" -> prepared.replace(mark.start(), mark.end(), ELEMENTS);
                case "(", "[" -> depth++;
                case ")", "]" -> depth--;
                default -> joins += Character.isLetter(sql.charAt(mark.start())) ? 1 : 0;
            }
            if (depth > MOST_DEPTH) {
                throw tooLarge("more than " + MOST_DEPTH + " levels of brackets");
            }
            if (joins > MOST_WORDS_THAT_JOIN) {
                throw tooLarge("more than " + MOST_WORDS_THAT_JOIN + " of AND, OR and NOT. Use IN.");
            }
        }
        return prepared.toString();
    }

    private static void hideDots(StringBuilder sql, int start, int end) {
        for (int place = start; place < end; place++) {
            if (sql.charAt(place) == DOT) {
                throw ErrorCode.INVALID.error(
                        "Invalid filter at character " + (place + 1) + ": a name has the control character U+0001");
            }
            if (sql.charAt(place) == '.') {
                sql.setCharAt(place, DOT);
            }
        }
    }

    private static TidemarkException unexpected(Token token) {
        return ErrorCode.INVALID.error(
                token.kind == CCJSqlParserConstants.EOF
                        ? "Invalid filter: it ends too early, at " + placeOf(token)
                        : "Invalid filter at " + placeOf(token) + ": cannot go on with "
                                + shown(token.image)
                                + ". Text goes in single quotes, and a name that is a word of SQL in double quotes.");
    }

    static TidemarkException tooLarge(String what) {
        return ErrorCode.TOO_LARGE.error("Cannot take a filter with " + what);
    }
}
