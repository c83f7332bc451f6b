package io.tidemark.node.access;

import io.tidemark.timeline.state.Names;
import java.util.List;
import java.util.stream.Stream;

/** The tables that a token holds for: those that match a pattern of each of its lines that has any. */
public record TablePatterns(List<List<String>> lines) {
    static final TablePatterns ALL = new TablePatterns(List.of());

    static TablePatterns parse(String text) {
        List<String> patterns = List.of(text.split("\\s*,\\s*", -1));
        if (!patterns.stream().allMatch(pattern -> Names.valid(pattern.replace('*', '_')))) {
            throw new IllegalArgumentException(
                    "after the token, write table names with commas between them, and * for any text");
        }
        return patterns.contains("*") ? ALL : new TablePatterns(List.of(patterns));
    }

    TablePatterns and(TablePatterns other) {
        return new TablePatterns(
                Stream.concat(lines.stream(), other.lines.stream()).toList());
    }

    boolean match(String table) {
        return lines.stream().allMatch(patterns -> patterns.stream().anyMatch(pattern -> matches(pattern, table)));
    }

    /** With no regular expression, which a long name could keep busy. */
    private static boolean matches(String pattern, String name) {
        String[] pieces = pattern.split("\\*", -1);
        if (pieces.length == 1) {
            return name.equals(pattern);
        }
        int end = pieces[0].length();
        for (int i = 1; i < pieces.length; i++) {
            int start = name.indexOf(pieces[i], end);
            if (start < 0) {
                return false;
            }
            end = start + pieces[i].length();
        }
        return name.startsWith(pieces[0]) && name.endsWith(pieces[pieces.length - 1]);
    }
}
