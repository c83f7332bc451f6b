package io.tidemark.format.schema;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The names of types.
 *
 * <pre>
 * type = primitive | "decimal(" precision "," scale ")" | "list&lt;" type "&gt;" | "map&lt;" type "," type "&gt;"
 *      | "struct&lt;" name ":" type {"," name ":" type} "&gt;"
 * </pre>
 *
 * A name with other characters than letters, digits and underscores stands in backquotes, its own ones doubled.
 */
public final class Types {
    public static final int MAX_DECIMAL_PRECISION = 38;
    public static final int MAX_NESTING = 32;
    private static final Pattern PLAIN_NAME = Pattern.compile("\\w+");

    private Types() {}

    /** Nested fields have the id 0 until {@link Schemas} numbers them. */
    public static Type parse(String text) {
        return new TypeParser(text, false).parse();
    }

    /** As {@link #parse}, for a type that a server names. A followed table's struct may have lost all its fields. */
    public static Type parseServed(String text) {
        return new TypeParser(text, true).parse();
    }

    public static String name(Type type) {
        if (type instanceof Type.Decimal decimal) {
            return "decimal(" + decimal.precision() + "," + decimal.scale() + ")";
        }
        if (type instanceof Type.ListOf list) {
            return "list<" + name(list.element().type()) + ">";
        }
        if (type instanceof Type.MapOf map) {
            return "map<" + name(map.key().type()) + "," + name(map.value().type()) + ">";
        }
        if (type instanceof Type.Struct struct) {
            return struct.fields().stream()
                    .map(field -> quote(field.name()) + ":" + name(field.type()))
                    .collect(Collectors.joining(",", "struct<", ">"));
        }
        return ((Type.Primitive) type).name().toLowerCase(Locale.ROOT);
    }

    /** The fields directly inside a type. */
    public static List<Column> children(Type type) {
        if (type instanceof Type.ListOf list) {
            return List.of(list.element());
        }
        if (type instanceof Type.MapOf map) {
            return List.of(map.key(), map.value());
        }
        return type instanceof Type.Struct struct ? struct.fields() : List.of();
    }

    private static String quote(String name) {
        return PLAIN_NAME.matcher(name).matches() ? name : "`" + name.replace("`", "``") + "`";
    }
}
