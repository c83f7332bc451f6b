package io.tidemark.format.schema;

import io.tidemark.core.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** Makes valid schemas. Ids follow Iceberg's order: all the fields of one level, then those inside each of them. */
public final class Schemas {
    private static final int LONGEST_NAME = 10_000;

    private Schemas() {}

    /** Key columns become required. */
    public static Schema create(List<ColumnDefinition> definitions, List<String> key) {
        if (definitions.isEmpty()) {
            throw ErrorCode.INVALID.error("Invalid table: give it at least one column");
        }
        List<Column> columns = new ArrayList<>();
        NavigableSet<String> names = namesOf(columns);
        for (ColumnDefinition definition : definitions) {
            checkDefinition(definition, columns.size() + 1, names);
            boolean required = definition.required() || key.stream().anyMatch(definition.name()::equals);
            columns.add(new Column(0, definition.name(), Types.parse(definition.type()), required));
        }
        Schema keyless = new Schema(number(columns, new AtomicInteger()::incrementAndGet), List.of());
        List<Integer> keyIds = new ArrayList<>();
        for (String name : key) {
            Column column = keyless.column(name);
            if (column.type().nested()) {
                throw ErrorCode.INVALID.error("Invalid key column '" + name + "': a key cannot be nested");
            }
            if (keyIds.contains(column.id())) {
                throw ErrorCode.INVALID.error("Invalid key: it names column '" + name + "' twice");
            }
            keyIds.add(column.id());
        }
        return new Schema(keyless.columns(), keyIds);
    }

    public static Schema withColumn(Schema schema, ColumnDefinition definition) {
        checkDefinition(definition, schema.columns().size() + 1, namesOf(schema.columns()));
        if (definition.required()) {
            throw ErrorCode.INVALID.error("Cannot add '" + definition.name()
                    + "' as a required column: it is null in existing rows. Add it as optional.");
        }
        Column added = new Column(0, definition.name(), Types.parse(definition.type()), false);
        List<Column> columns = new ArrayList<>(schema.columns());
        columns.addAll(number(List.of(added), new AtomicInteger(schema.lastColumnId())::incrementAndGet));
        return schema.withColumns(columns);
    }

    public static Schema withLatestBy(Schema schema, String name) {
        Column column = schema.column(name);
        String invalid = "Invalid latest_by '" + name + "': ";
        if (!schema.keyed()) {
            throw ErrorCode.INVALID.error(invalid + "it chooses among the rows of a key, so the table needs a key");
        }
        if (schema.key().contains(column.id())) {
            throw ErrorCode.INVALID.error(
                    invalid + "it is part of the key, so all rows of a key have the same value there");
        }
        if (!Rank.existsFor(column.type())) {
            throw ErrorCode.INVALID.error(invalid + "it is a " + Types.name(column.type())
                    + ". Choose a timestamp, a date or a number, and a decimal only with up to 18 digits.");
        }
        return schema.withLatestBy(column.id());
    }

    /** Nested fields count too. */
    public static int highestId(List<Column> columns) {
        int highest = 0;
        for (Column column : columns) {
            highest = Math.max(highest, Math.max(column.id(), highestId(Types.children(column.type()))));
        }
        return highest;
    }

    /** Files and CSV headers are matched in any letter case. */
    private static NavigableSet<String> namesOf(List<Column> columns) {
        NavigableSet<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        columns.forEach(column -> names.add(column.name()));
        return names;
    }

    /** Adds its name to the names. */
    private static void checkDefinition(ColumnDefinition definition, int number, NavigableSet<String> names) {
        String name = definition.name();
        if (name == null || name.isBlank() || definition.type() == null) {
            throw ErrorCode.INVALID.error("Invalid column number " + number + ": give it a name and a type");
        }
        requireShortNames(name, Types.parse(definition.type()), number);
        Values.utf8(name);
        if (!names.add(name)) {
            throw ErrorCode.INVALID.error(
                    "Invalid column '" + name + "': the table already has a column '" + names.floor(name) + "'");
        }
    }

    private static void requireShortNames(String name, Type type, int number) {
        if (name.length() > LONGEST_NAME) {
            throw ErrorCode.INVALID.error(String.format(
                    Locale.ROOT,
                    "Invalid column number %d: the name of a column or field may have %,d characters",
                    number,
                    LONGEST_NAME));
        }
        Types.children(type).forEach(field -> requireShortNames(field.name(), field.type(), number));
    }

    private static List<Column> number(List<Column> fields, IntSupplier nextId) {
        int[] ids = IntStream.generate(nextId).limit(fields.size()).toArray();
        List<Column> numbered = new ArrayList<>();
        for (int i = 0; i < ids.length; i++) {
            Column field = fields.get(i);
            numbered.add(new Column(ids[i], field.name(), numberInside(field.type(), nextId), field.required()));
        }
        return List.copyOf(numbered);
    }

    private static Type numberInside(Type type, IntSupplier nextId) {
        List<Column> children = number(Types.children(type), nextId);
        if (type instanceof Type.ListOf) {
            return new Type.ListOf(children.get(0));
        }
        if (type instanceof Type.MapOf) {
            return new Type.MapOf(children.get(0), children.get(1));
        }
        return type instanceof Type.Struct ? new Type.Struct(children) : type;
    }
}
