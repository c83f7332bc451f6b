package io.tidemark.engine.imports;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A duration is the number that its file stores, so a column keeps to one unit. A table property remembers which. */
public final class DurationUnits {
    public static final String PREFIX = "tidemark.duration-unit.";

    private static final List<String> UNITS = List.of("seconds", "milliseconds", "microseconds", "nanoseconds");

    private final Map<String, String> properties;
    private final Function<String, Earlier> earlier;
    private final Map<String, String> units = new TreeMap<>();
    private final Map<String, String> added = new TreeMap<>();

    /** What a table with no property for a field already holds in it. */
    record Earlier(boolean values, @Nullable String unit) {
        static final Earlier NOTHING = new Earlier(false, null);
        static final Earlier UNKNOWN = new Earlier(true, null);
    }

    /** For a new table. */
    public DurationUnits() {
        this(Map.of(), _ -> Earlier.NOTHING);
    }

    /** @param properties the table's */
    DurationUnits(Map<String, String> properties, Function<String, Earlier> earlier) {
        this.properties = properties;
        this.earlier = earlier;
    }

    /** Throws {@code invalid} unless the table could hold numbers in this field. */
    public static void checkField(Schema schema, String field) {
        if (!holdsNumbers(schema.columns(), field)) {
            throw ErrorCode.INVALID.error("Invalid field '" + field
                    + "': name a column of integers or decimals, or a path to one, in lower case");
        }
    }

    /** Writers name the insides of lists and maps as they like. */
    private static boolean holdsNumbers(List<Column> columns, String field) {
        return columns.stream().anyMatch(column -> {
            String name = column.name().toLowerCase(Locale.ROOT);
            Type type = column.type();
            if (!type.nested()) {
                return field.equals(name)
                        && (type == Type.Primitive.LONG || type == Type.Primitive.INT || type instanceof Type.Decimal);
            }
            return field.startsWith(name + ".")
                    && (!(type instanceof Type.Struct)
                            || holdsNumbers(Types.children(type), field.substring(name.length() + 1)));
        });
    }

    /** Throws {@code invalid} if the table or an earlier file has another unit. */
    public void add(String location, Map<String, String> unitsByField) {
        unitsByField.forEach((field, unit) -> {
            if (!UNITS.contains(unit)) {
                throw ErrorCode.INVALID.error("Invalid unit '" + unit + "': use " + String.join(", ", UNITS));
            }
            String known = units.computeIfAbsent(field, _ -> settle(field, unit));
            if (!unit.equals(known)) {
                throw ErrorCode.INVALID.error("Cannot use " + location + ": its durations in '" + field + "' count "
                        + unit + ", and those of other files " + known + ". Write it in " + known + ".");
            }
        });
    }

    /** Beside values of an unknown unit nothing is recorded, since that could shut out the files that match them. */
    private String settle(String field, String offered) {
        if (properties.get(PREFIX + field) instanceof String recorded) {
            return recorded;
        }
        Earlier before = earlier.apply(field);
        String unit = Objects.requireNonNullElse(before.unit, offered);
        if (before.unit != null || !before.values) {
            added.put(PREFIX + field, unit);
        }
        return unit;
    }

    /** The properties that the table must gain. */
    public Map<String, String> added() {
        return added;
    }
}
