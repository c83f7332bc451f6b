package io.tidemark.iceberg.metadata;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** The value of {@link ServedProperties#KEY}: names between commas. Quotes keep a name's own commas and outer spaces. */
public final class KeyProperty {
    private static final String COMMA_OUTSIDE_QUOTES = ",(?=(?:[^\"]*\"[^\"]*\")*[^\"]*$)";

    private KeyProperty() {}

    public static String of(List<String> names) {
        return names.stream()
                .map(name -> name.contains(",") || name.contains("\"") || !name.equals(name.strip())
                        ? '"' + name.replace("\"", "\"\"") + '"'
                        : name)
                .collect(Collectors.joining(","));
    }

    public static List<String> namesIn(String value) {
        return Arrays.stream(value.split(COMMA_OUTSIDE_QUOTES))
                .map(String::strip)
                .map(name -> name.matches("(?s)\".*\"")
                        ? name.substring(1, name.length() - 1).replace("\"\"", "\"")
                        : name)
                .toList();
    }
}
