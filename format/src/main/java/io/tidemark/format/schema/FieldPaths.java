package io.tidemark.format.schema;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a nested field a column of its own, under its id and a name such as {@code recipient.postcode} or
 * {@code parcels[].barcode}. It is null where a struct around it is.
 */
public final class FieldPaths {
    private static final int MOST_NAMES_SHOWN = 100;

    private FieldPaths() {}

    /** Names may have dots themselves, so the shortest path wins. */
    public static Optional<Column> named(Schema schema, String name) {
        return schema.columns().stream()
                .filter(column -> column.name().equals(name))
                .findFirst()
                .or(() -> near(schema, name)
                        .filter(field -> field.name().equals(name))
                        .min(Comparator.comparingInt(field -> stepsTo(field).size())));
    }

    public static Optional<Column> withId(Schema schema, int id) {
        return schema.columns().stream()
                .flatMap(column -> Stream.concat(Stream.of(column), within(column)))
                .filter(column -> column.id() == id)
                .findFirst();
    }

    /** A column or a struct's field, as a read names it. */
    public static Column readable(Schema schema, String name) {
        Column column = named(schema, name).orElseThrow(() -> unknown(schema, name));
        if (column.inList()) {
            throw ErrorCode.INVALID.error("Cannot return '" + name + "' by itself: it lies in a list. Name the list.");
        }
        return column;
    }

    /** The name of the nearest column or field that a read can return with it. */
    public static String nameOfReadable(Column field) {
        return stepsTo(field).stream()
                .takeWhile(step -> !step.element())
                .map(Column.Step::name)
                .collect(Collectors.joining("."));
    }

    public static TidemarkException unknown(Schema schema, String name) {
        return ErrorCode.INVALID.error("Unknown column '" + name + "'. The table has "
                + Stream.concat(schema.columns().stream(), near(schema, name).limit(MOST_NAMES_SHOWN))
                        .map(Column::name)
                        .collect(Collectors.joining(", ")));
    }

    /** What a reader is asked for. It gives all of a row's values of a field in lists as one list. */
    public static Column asRead(Column field) {
        return field.inList()
                ? field.asOptional(new Type.ListOf(new Column(field.id(), "element", field.type(), false)))
                : field;
    }

    /** The field {@linkplain #asRead as it would be read}, given the value of the table's column. */
    public static @Nullable Object valueIn(@Nullable Object root, Column field) {
        List<@Nullable Object> values = new ArrayList<>(1);
        collect(root, field, 1, values);
        return field.inList() ? values : values.get(0);
    }

    public static List<Integer> idsTo(Column field) {
        return stepsTo(field).stream().map(Column.Step::id).toList();
    }

    /** The ids of the elements on the way to it. Fields that have the same have as many values in each row. */
    public static List<Integer> listsAround(Column field) {
        return stepsTo(field).stream()
                .filter(Column.Step::element)
                .map(Column.Step::id)
                .toList();
    }

    private static void collect(@Nullable Object value, Column field, int depth, List<@Nullable Object> values) {
        List<Column.Step> path = stepsTo(field);
        if (depth == path.size()) {
            values.add(value);
        } else if (path.get(depth).element() && value instanceof List<?> elements) {
            elements.forEach(element -> collect(element, field, depth + 1, values));
        } else if (!path.get(depth).element() && value instanceof Map<?, ?> struct) {
            collect(struct.get(path.get(depth).name()), field, depth + 1, values);
        } else if (value != null) {
            throw ErrorCode.INVALID.error(
                    "Invalid value for '" + path.get(depth - 1).name() + "': it must be a "
                            + (path.get(depth).element() ? "List" : "Map") + ", not a "
                            + value.getClass().getSimpleName());
        } else if (!path.get(depth).element()) {
            collect(null, field, depth + 1, values);
        }
    }

    private static Stream<Column> near(Schema schema, String name) {
        return schema.columns().stream()
                .filter(column -> name.startsWith(column.name()))
                .flatMap(FieldPaths::within);
    }

    private static Stream<Column> within(Column parent) {
        boolean list = parent.type() instanceof Type.ListOf;
        List<Column> children = parent.type() instanceof Type.MapOf ? List.of() : Types.children(parent.type());
        return children.stream().flatMap(child -> {
            List<Column.Step> path = new ArrayList<>(stepsTo(parent));
            path.add(new Column.Step(child.id(), child.name(), list));
            String name = parent.name() + (list ? "[]" : "." + child.name());
            Column field = new Column(
                    child.id(), name, child.type(), false, List.copyOf(path), child.olderFiles(), child.variant());
            return Stream.concat(Stream.of(field), within(field));
        });
    }

    private static List<Column.Step> stepsTo(Column field) {
        List<Column.Step> path = field.path();
        return path == null ? List.of(new Column.Step(field.id(), field.name(), false)) : path;
    }
}
