package io.tidemark.engine.imports;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.columns.InputProperties;
import io.tidemark.engine.columns.PathColumns;
import io.tidemark.engine.columns.PathValues;
import io.tidemark.engine.commit.SharedInspection.Offer;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.format.schema.Values;
import io.tidemark.format.text.InputRules;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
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

    /** Earlier releases left no note of declared columns, so a type that is not known to be declared may be a guess. */
    private static void checkGuess(TableState table, Column column, Map<String, String> filesByText) {
        Type type = column.type();
        if (!GUESSED_TYPES.contains(type)
                || (PathColumns.isDeclared(table.header().properties(), column.id())
                        && InputProperties.guessed(table.header()).noneMatch(column::equals))
                || InputRules.namesPartOfATime(column.name())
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
                        .refuse(
                                column.name() + "=" + text + " would read as " + usual(type, text) + " in this "
                                        + Types.name(type)
                                        + " column, and nothing shows that its spelling does not matter."
                                        + " If it does not, say so once with `tidemark table input " + table.name()
                                        + " --declare " + column.name()
                                        + "`. Otherwise create a new table with the column as string, and import all into that.");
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
        return table.retainedFiles(FileQuery.with(FileTrait.WITH_PATH_VALUES).and(FileQuery.ofEachBinding()))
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
