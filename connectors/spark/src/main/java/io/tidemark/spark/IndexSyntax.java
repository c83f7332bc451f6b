package io.tidemark.spark;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;
import org.apache.spark.sql.catalyst.parser.SqlBaseLexer;

/** The little that Spark's grammar lacks: {@code SHOW INDEXES}, and terms that are more than a name. Spark's lexer finds both. */
final class IndexSyntax {
    private final int[] text;
    private final SqlBaseLexer lexer;

    IndexSyntax(String statement) {
        text = statement.codePoints().toArray();
        int[] upper = IntStream.of(text).map(Character::toUpperCase).toArray();
        lexer = new SqlBaseLexer(CharStreams.fromString(new String(upper, 0, upper.length)));
        lexer.removeErrorListeners();
    }

    /** The table's name, if the statement is {@code SHOW INDEXES ON name}. */
    Optional<String> shownTable() {
        if (!beginsWith("SHOW", "INDEXES|INDEX", "ON|FROM|IN")) {
            return Optional.empty();
        }
        List<Token> name = tokens().filter(token -> !is(token, ";")).toList();
        return Optional.of(name.isEmpty() ? "" : between(name.get(0), name.get(name.size() - 1)));
    }

    /** The same statement, with each term of a {@code CREATE INDEX} that Spark cannot parse as a name in backquotes. */
    String withTermsQuoted() {
        if (!beginsWith("CREATE", "INDEX")) {
            return from(0, text.length);
        }
        List<Token> list = tokens().dropWhile(token -> !is(token, "\\(")).toList();
        StringBuilder quoted = new StringBuilder();
        int copied = 0;
        for (int at = 0, first = 1, depth = 0; at < list.size(); at++) {
            depth += is(list.get(at), "[(\\[]") ? 1 : is(list.get(at), "[)\\]]") ? -1 : 0;
            if (depth == 0 || (depth == 1 && is(list.get(at), ","))) {
                List<Token> term = list.subList(Math.min(first, at), at);
                if (isCompound(term)) {
                    quoted.append(from(copied, term.get(0).getStartIndex()))
                            .append('`')
                            .append(between(term.get(0), list.get(at - 1)).replace("`", "``"))
                            .append('`');
                    copied = list.get(at - 1).getStopIndex() + 1;
                }
                first = at + 1;
            }
            if (depth == 0) {
                break;
            }
        }
        return quoted + from(copied, text.length);
    }

    /** A column's own options are Spark's syntax, for other sources' indexes. */
    private static boolean isCompound(List<Token> term) {
        return term.stream().anyMatch(token -> is(token, "[(\\[]"))
                && IntStream.range(1, term.size())
                        .noneMatch(at -> is(term.get(at - 1), "OPTIONS") && is(term.get(at), "\\("));
    }

    private boolean beginsWith(String... words) {
        lexer.reset();
        List<Token> first = tokens().limit(words.length).toList();
        return first.size() == words.length
                && IntStream.range(0, words.length).allMatch(at -> is(first.get(at), words[at]));
    }

    /** Those that have not been taken yet, without comments and spaces. */
    private Stream<Token> tokens() {
        return Stream.generate(lexer::nextToken)
                .takeWhile(token -> token.getType() != Token.EOF)
                .filter(token -> token.getChannel() == Token.DEFAULT_CHANNEL);
    }

    private static boolean is(Token token, String pattern) {
        return token.getText().matches(pattern);
    }

    private String between(Token first, Token last) {
        return from(first.getStartIndex(), last.getStopIndex() + 1);
    }

    private String from(int start, int end) {
        return new String(text, start, end - start);
    }
}
