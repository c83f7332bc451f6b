package io.tidemark.engine.columns;

import io.tidemark.format.parquet.Binding;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The sets of columns that a table's files keep in their paths. A table property lists their ids, as in {@code 3,4;3}. */
public final class PathColumns {
    public static final String PROPERTY = "tidemark.path-columns";

    /** The ids of those that the table had before any path named them, so that their types are no guess. */
    public static final String DECLARED = "tidemark.declared-path-columns";

    private PathColumns() {}

    public static boolean isDeclared(Map<String, String> properties, int id) {
        return List.of(properties.getOrDefault(DECLARED, "").split(",")).contains(String.valueOf(id))
                || of(properties).stream().noneMatch(ids -> ids.contains(id));
    }

    /** The properties that change when these files are added to a table that exists. */
    public static Map<String, String> changes(Map<String, String> properties, List<Binding> bindings) {
        String before = properties.getOrDefault(PROPERTY, "");
        String after = adding(before, bindings.stream());
        if (after.equals(before)) {
            return Map.of();
        }
        String declared = of(Map.of(PROPERTY, after)).stream()
                .flatMap(List::stream)
                .distinct()
                .filter(id -> isDeclared(properties, id))
                .map(String::valueOf)
                .collect(Collectors.joining(","));
        return declared.isEmpty() ? Map.of(PROPERTY, after) : Map.of(PROPERTY, after, DECLARED, declared);
    }

    public static List<List<Integer>> of(Map<String, String> properties) {
        return Arrays.stream(properties.getOrDefault(PROPERTY, "").split(";"))
                .filter(ids -> !ids.isEmpty())
                .map(ids -> Arrays.stream(ids.split(",")).map(Integer::valueOf).toList())
                .toList();
    }

    /** The property's value once these files are added. */
    public static String adding(String before, Stream<Binding> bindings) {
        Stream<String> added = bindings.map(binding -> binding.constants().keySet().stream()
                .sorted()
                .map(String::valueOf)
                .collect(Collectors.joining(",")));
        return Stream.concat(Arrays.stream(before.split(";")), added)
                .filter(ids -> !ids.isEmpty())
                .distinct()
                .collect(Collectors.joining(";"));
    }
}
