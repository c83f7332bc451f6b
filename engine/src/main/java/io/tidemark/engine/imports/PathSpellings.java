package io.tidemark.engine.imports;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.columns.PathColumns;
import io.tidemark.engine.commit.SharedInspection.Offer;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.format.schema.Values;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.TableState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Keeps {@code account=007} from being taken for {@code account=7}, unless the user said that the column is a number. */
public final class PathSpellings {
    private static final List<Type> GUESSED_TYPES = List.of(Type.Primitive.LONG, Type.Primitive.DATE);

    /** Such numbers are padded only so that their folders sort, as in {@code month=01} or {@code event_hour=07}. */
    private static final Pattern PART_OF_A_TIME = Pattern.compile("(.*[^a-zA-Z]|.*[a-z](?=[A-Z]))?"
            + "(?i:year|quarter|month|week|day|hour|minute|second|yy|mm|dd|hh|mon|mo|wk|hr|min|doy|m|d|h)"
            + "(?i:_?of_?(year|month|week|day|hour))?(?i:_utc)?");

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

    /** Earlier releases left no note of declared columns, so a type that is not known to be declared may be a guess. */
    private static void checkGuess(TableState table, Column column, Map<String, String> filesByText) {
        Type type = column.type();
        if (!GUESSED_TYPES.contains(type)
                || PathColumns.isDeclared(table.header().properties(), column.id())
                || PART_OF_A_TIME.matcher(column.name()).matches()
                || filesByText.keySet().stream().allMatch(text -> survives(type, text))) {
            return;
        }
        // No type was ever guessed from such a value.
        if (textsIn(table, column).stream().anyMatch(text -> !survives(type, text))) {
            return;
        }
        filesByText.forEach((text, file) -> {
            if (!survives(type, text)) {
                throw PathValues.of(file)
                        .refuse(column.name() + "=" + text + " would read as " + usual(type, text) + " in this "
                                + Types.name(type) + " column, and nothing shows that its spelling does not matter."
                                + " Rename the folder if that is meant. Otherwise create a new table with the column as "
                                + Types.name(type)
                                + " to allow it, or as string to keep it, and import all into that.");
            }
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
        return table.retainedFiles(FileTrait.WITH_PATH_VALUES)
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
