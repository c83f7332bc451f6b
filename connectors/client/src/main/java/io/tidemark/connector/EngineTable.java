package io.tidemark.connector;

import io.tidemark.core.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The table that a statement on indexes names.
 *
 * @param levels its namespaces and its own name, without the engine's name for the catalog
 * @param fields the paths of its columns, and of their fields at any depth. A list adds no step.
 */
public record EngineTable(Source source, List<String> levels, Set<List<String>> fields) {
    private static final Pattern PLAIN_NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.-]{0,127}");

    private static final String WORD = "[^\\s.,()\\[\\]'`]++";

    /** A map's key, a name in backquotes, or words with the bracket that makes them a function. */
    private static final Pattern TOKEN =
            Pattern.compile("'(?:[^']|'')*+'|`((?:[^`]|``)++)`|(" + WORD + "(?:\\s++" + WORD + ")*+)(\\s*+\\()?|\\s++");

    /** As {@code follow} takes it. */
    String quotedName() {
        return levels.stream()
                .map(level -> level.contains(".") || level.contains("`") ? "`" + level.replace("`", "``") + "`" : level)
                .collect(Collectors.joining("."));
    }

    String nameInTidemark() {
        String name = String.join(".", levels);
        if (!PLAIN_NAME.matcher(name).matches()) {
            throw ErrorCode.INVALID.error("Cannot follow this table as '" + name
                    + "', which is no valid name in Tidemark. Give it one with `tidemark follow` first.");
        }
        return name;
    }

    /** SQL ignores the case of names and the spaces between them, and index terms do not. */
    List<String> spelled(List<String> terms) {
        return terms.stream().map(this::spelled).toList();
    }

    private String spelled(String term) {
        String column = nameWithin(List.of(), term);
        if (fields.contains(List.of(column))) {
            return column;
        }
        List<String> path = new ArrayList<>();
        return TOKEN.matcher(term).replaceAll(token -> Matcher.quoteReplacement(spelled(token, path)));
    }

    /** Adds a name to the path, of which a term has only one. */
    private String spelled(MatchResult token, List<String> path) {
        if (token.group(3) != null) {
            return token.group(2).toLowerCase(Locale.ROOT) + "(";
        }
        String name = token.group(1) == null ? token.group(2) : token.group(1).replace("``", "`");
        if (name == null) {
            return token.group().strip();
        }
        String known = nameWithin(path, name);
        path.add(known);
        return known;
    }

    private String nameWithin(List<String> parent, String name) {
        List<String> alike = fields.stream()
                .filter(field -> field.subList(0, field.size() - 1).equals(parent))
                .map(field -> field.get(parent.size()))
                .filter(name::equalsIgnoreCase)
                .toList();
        return alike.size() == 1 ? alike.get(0) : name;
    }
}
