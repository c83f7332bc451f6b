package io.tidemark.engine.columns;

import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.text.InputRules;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Keeps a table's {@link InputRules} among its properties. */
public final class InputProperties {
    private InputProperties() {}

    /** A table with no rows has none that a file could replace. */
    public static InputRules rulesOf(TableState table) {
        return new InputRules(
                table.name(),
                guessed(table.header()).map(Column::name).collect(Collectors.toSet()),
                table.files().live().rows() == 0
                        ? 0
                        : expectedColumns(table.header()).orElse(0));
    }

    /** Programs leave columns out on purpose, as JSON writers do their nulls. They may unless the owner has said otherwise. */
    public static InputRules rulesForPrograms(TableState table) {
        boolean strict = Boolean.parseBoolean(table.header().properties().get(InputRules.STRICT_PROPERTY));
        return strict ? rulesOf(table) : rulesOf(table).allowingMissingColumns();
    }

    /** Empty for a table of an earlier release, which kept no note of the columns that it began with. */
    public static Optional<Integer> expectedColumns(TableHeader table) {
        return Optional.ofNullable(table.properties().get(InputRules.EXPECTED_PROPERTY))
                .map(Integer::valueOf);
    }

    public static TableHeader forNewTable(TableHeader table) {
        return table.schema().keyed()
                ? table.withProperties(table.properties()
                        .plus(
                                InputRules.EXPECTED_PROPERTY,
                                Integer.toString(table.schema().columns().size())))
                : table;
    }

    public static Map<String, String> expecting(TableHeader table, boolean presentColumns) {
        int count = presentColumns && table.schema().keyed()
                ? table.schema().columns().size()
                : 0;
        return Map.of(
                InputRules.EXPECTED_PROPERTY,
                Integer.toString(count),
                InputRules.STRICT_PROPERTY,
                Boolean.toString(presentColumns));
    }

    /** Those that were guessed from a file's values or from the names of folders. */
    public static Stream<Column> guessed(TableHeader table) {
        List<String> ids = List.of(
                table.properties().getOrDefault(InputRules.GUESSED_PROPERTY, "").split(","));
        return table.schema().columns().stream()
                .filter(column -> ids.contains(Integer.toString(column.id()))
                        || (column.type() == Type.Primitive.LONG
                                && !PathColumns.isDeclared(table.properties(), column.id())));
    }

    public static Map<String, String> guessing(Collection<Column> columns) {
        return Map.of(InputRules.GUESSED_PROPERTY, idsOf(columns.stream()));
    }

    public static Map<String, String> declaring(TableHeader table, Collection<Column> declared) {
        Stream<Column> noGuessFromPaths = table.schema().columns().stream()
                .filter(column -> declared.contains(column) || PathColumns.isDeclared(table.properties(), column.id()));
        return Map.of(
                InputRules.GUESSED_PROPERTY,
                idsOf(guessed(table).filter(column -> !declared.contains(column))),
                PathColumns.DECLARED,
                idsOf(noGuessFromPaths));
    }

    private static String idsOf(Stream<Column> columns) {
        return columns.map(column -> Integer.toString(column.id())).collect(Collectors.joining(","));
    }
}
