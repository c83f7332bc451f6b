package io.tidemark.format.text;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Values;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The narrowest type that holds every value seen so far and would give each one back as it was written. */
final class TypeGuess {
    private static final Pattern CODE_NAME = Pattern.compile("(?i).*(zip|postal|plz|phone|code).*");
    private static final List<Type> FROM_TEXT =
            List.of(Type.Primitive.DATE, Type.Primitive.TIMESTAMP, Type.Primitive.TIMESTAMPTZ);

    private final String name;
    private final NumberGuess number = new NumberGuess();
    private final Set<Type> candidates = new LinkedHashSet<>(List.of(Type.Primitive.BOOLEAN));
    private final Map<String, TypeGuess> fields = new LinkedHashMap<>();
    private @Nullable TypeGuess element;
    private boolean flat;

    TypeGuess(String name) {
        this.name = name;
        candidates.addAll(FROM_TEXT);
    }

    static TypeGuess ofCells(String name) {
        TypeGuess guess = new TypeGuess(name);
        // This file's postcodes may all look like numbers, and the next one's start with a zero.
        if (CODE_NAME.matcher(name).matches()) {
            guess.number.exclude();
        }
        return guess;
    }

    void addCell(String cell) {
        String text = cell.strip();
        if (!text.isEmpty()) {
            flat = true;
            number.addCell(text);
            candidates.removeIf(type -> !fits(type, text));
        }
    }

    void addJson(JsonParser json) throws IOException {
        switch (json.currentToken()) {
            case START_OBJECT -> {
                for (String field = json.nextFieldName(); field != null; field = json.nextFieldName()) {
                    String stripped = field.strip();
                    json.nextToken();
                    fields.computeIfAbsent(stripped.toLowerCase(Locale.ROOT), key -> new TypeGuess(stripped))
                            .addJson(json);
                }
            }
            case START_ARRAY -> {
                element = element == null ? new TypeGuess("element") : element;
                while (json.nextToken() != JsonToken.END_ARRAY) {
                    element.addJson(json);
                }
            }
            case VALUE_STRING -> {
                String text = json.getText();
                if (number.addIfNotFinite(text)) {
                    flat = true;
                } else {
                    keep(FROM_TEXT);
                }
                candidates.removeIf(type -> !fits(type, text));
            }
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> {
                flat = true;
                candidates.clear();
                number.addJson(json.getText(), json.currentToken() == JsonToken.VALUE_NUMBER_INT);
            }
            case VALUE_TRUE, VALUE_FALSE -> keep(List.of(Type.Primitive.BOOLEAN));
            default -> {}
        }
    }

    Column column() {
        return new Column(0, name, type(), false);
    }

    void useAsKey(String field) {
        TypeGuess guess = fields.get(field.toLowerCase(Locale.ROOT));
        if (guess != null) {
            guess.number.excludeDoubles();
        }
    }

    List<Column> fields() {
        return fields.values().stream().map(TypeGuess::column).toList();
    }

    private Type type() {
        if (element != null) {
            return new Type.ListOf(element.column());
        }
        if (!fields.isEmpty()) {
            return new Type.Struct(fields());
        }
        if (!flat) {
            return Type.Primitive.STRING;
        }
        return Objects.requireNonNullElse(
                number.type(), candidates.stream().findFirst().orElse(Type.Primitive.STRING));
    }

    private void keep(List<Type> types) {
        flat = true;
        number.exclude();
        candidates.retainAll(types);
    }

    private static boolean fits(Type type, String text) {
        try {
            Values.parse(type, text);
            return true;
        } catch (TidemarkException e) {
            return false;
        }
    }
}
