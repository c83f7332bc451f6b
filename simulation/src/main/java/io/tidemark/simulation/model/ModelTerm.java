package io.tidemark.simulation.model;

import io.tidemark.format.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What the text of an index's term means for a row, stated without the product's paths and tables. */
public record ModelTerm(String text, int position) {
    private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{M}\\p{Nd}]+");

    static ModelTerm of(Schema schema, String text) {
        String column = text.replaceAll("\\w+\\(|[.\\[)].*", "");
        return new ModelTerm(text, schema.columns().indexOf(schema.column(column)));
    }

    boolean inList() {
        return text.contains("[]") || text.startsWith("words(");
    }

    /** One, unless it lies in a list. */
    List<@Nullable Object> valuesIn(List<@Nullable Object> row) {
        return valuesOf(text, position < row.size() ? row.get(position) : null);
    }

    private static List<@Nullable Object> valuesOf(String text, @Nullable Object cell) {
        List<@Nullable Object> values = new ArrayList<>();
        if (text.startsWith("words(")) {
            for (Object value : valuesOf(text.substring("words(".length(), text.length() - 1), cell)) {
                WORD.matcher(value == null ? "" : apply("lower", (String) value))
                        .results()
                        .forEach(word -> values.add(word.group()));
            }
        } else if (text.endsWith(")")) {
            int open = text.indexOf('(');
            for (Object value : valuesOf(text.substring(open + 1, text.length() - 1), cell)) {
                values.add(value == null ? null : apply(text.substring(0, open), (String) value));
            }
        } else if (text.endsWith("[]")) {
            for (Object list : valuesOf(text.substring(0, text.length() - 2), cell)) {
                values.addAll(list == null ? List.of() : (List<?>) list);
            }
        } else if (text.contains(".")) {
            int dot = text.lastIndexOf('.');
            for (Object struct : valuesOf(text.substring(0, dot), cell)) {
                values.add(struct == null ? null : ((Map<?, ?>) struct).get(text.substring(dot + 1)));
            }
        } else {
            values.add(cell);
        }
        return values;
    }

    /** A lookup's own value, under the same functions. */
    @Nullable
    Object asked(@Nullable Object value) {
        return !text.endsWith(")")
                ? value
                : valuesOf(text.replace("words(", "lower(").replaceAll("[.\\[][^)]*", ""), value)
                        .getFirst();
    }

    private static String apply(String function, String text) {
        return switch (function) {
            case "upper" -> text.toUpperCase(Locale.ROOT);
            case "lower" -> text.toLowerCase(Locale.ROOT);
            case "no_spaces" -> text.replace(" ", "");
            default -> throw new IllegalArgumentException("The model has no rule for " + function);
        };
    }
}
