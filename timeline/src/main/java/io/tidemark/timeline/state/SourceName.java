package io.tidemark.timeline.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.ErrorCode;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * An Iceberg table in one of the catalogs that the nodes were started with, or a Delta table, which has no catalog.
 *
 * @param table {@code namespace.name}, or the Delta table's URI
 */
public record SourceName(
        String catalog,
        String table,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean delta) {
    private static final Pattern LEVEL = Pattern.compile("`((?:[^`]|``)++)`|[^.`][^.]*");

    public SourceName(String catalog, String table) {
        this(catalog, table, false);
    }

    public static SourceName ofDelta(String uri) {
        return new SourceName("", uri, true);
    }

    /** The namespaces, and then the table's own name. As in Spark, one that has a dot is written in backquotes. */
    public List<String> levels() {
        List<MatchResult> found = LEVEL.matcher(table).results().toList();
        List<String> levels = found.stream()
                .map(level ->
                        level.group(1) == null ? level.group() : level.group(1).replace("``", "`"))
                .toList();
        if (levels.size() < 2
                || !found.stream()
                        .map(MatchResult::group)
                        .collect(Collectors.joining("."))
                        .equals(table)
                || levels.stream().anyMatch(level -> level.contains("/") || level.matches("\\.+"))) {
            throw ErrorCode.INVALID.error("Invalid source '" + table
                    + "': write it as namespace.name, with backquotes around a name that has a dot");
        }
        return levels;
    }

    @Override
    public String toString() {
        return delta ? table : catalog + "." + table;
    }
}
