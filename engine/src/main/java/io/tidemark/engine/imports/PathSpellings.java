package io.tidemark.engine.imports;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.commit.SharedInspection.Offer;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.format.schema.Values;
import io.tidemark.timeline.state.TableState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Keeps {@code account=007} from being taken for {@code account=7}, unless the user said that the column is a number. */
public final class PathSpellings {
    private static final List<Type> GUESSED_TYPES = List.of(Type.Primitive.LONG, Type.Primitive.DATE);

    private PathSpellings() {}

    /** A type that gives every value back exactly as it is written, so that 00501 stays text. */
    public static Type guessType(Set<String> texts) {
        return GUESSED_TYPES.stream()
                .filter(type -> !texts.isEmpty() && texts.stream().allMatch(text -> survives(type, text)))
                .findFirst()
                .orElse(Type.Primitive.STRING);
    }

    static void check(TableState table, List<Offer> files) {
        for (Column column : table.schema().columns()) {
            Map<String, String> filesByText = new HashMap<>();
            files.forEach(file -> Optional.ofNullable(file.binding().constants().get(column.id()))
                    .ifPresent(text -> filesByText.putIfAbsent(text, file.location())));
            if (column.type() != Type.Primitive.STRING && !filesByText.isEmpty()) {
                checkGuess(table, column, filesByText);
                checkKey(table, column, filesByText);
            }
        }
    }

    private static void checkGuess(TableState table, Column column, Map<String, String> filesByText) {
        Type type = column.type();
        if (!GUESSED_TYPES.contains(type)
                || PathColumns.isDeclared(table.header().properties(), column.id())) {
            return;
        }
        filesByText.keySet().stream()
                .filter(text -> !survives(type, text))
                .findFirst()
                // Earlier releases left no note of declared columns, but no type was ever guessed from such a value.
                .filter(_ -> textsIn(table, column).stream().allMatch(text -> survives(type, text)))
                .ifPresent(text -> {
                    throw PathValues.of(Objects.requireNonNull(filesByText.get(text)))
                            .refuse(column.name() + "=" + text + " would read as " + usual(type, text)
                                    + ", because the first folders made the column a " + Types.name(type)
                                    + ". Rename the folder if that is meant. Otherwise import all into a new table.");
                });
    }

    private static void checkKey(TableState table, Column column, Map<String, String> filesByText) {
        if (!table.schema().keyColumns().contains(column)) {
            return;
        }
        Map<String, String> spellings = new HashMap<>();
        Set<String> taken = textsIn(table, column);
        taken.forEach(text -> spellings.put(usual(column.type(), text), text));
        filesByText.forEach((text, file) -> {
            String other = spellings.putIfAbsent(usual(column.type(), text), text);
            if (other != null && !taken.contains(text)) {
                throw PathValues.of(file)
                        .refuse(column.name() + "=" + text + " and " + column.name() + "=" + other + " are one "
                                + Types.name(column.type()) + " in the key, so their rows would replace each other."
                                + " Spell them alike if that is meant. Otherwise the column must be a string.");
            }
        });
    }

    private static Set<String> textsIn(TableState table, Column column) {
        return table.retainedFiles()
                .map(file -> file.source().binding().constants().get(column.id()))
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
    }

    private static boolean survives(Type type, String text) {
        try {
            return usual(type, text).equals(text);
        } catch (TidemarkException notOfThisType) {
            return false;
        }
    }

    private static String usual(Type type, String text) {
        return Values.text(type, Values.parse(type, text));
    }
}
