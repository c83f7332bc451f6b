package io.tidemark.engine.columns;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.parquet.TimesOfDay;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.format.text.RowInput;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;

/** A duration is the number that its file stores, so a column keeps to one unit. A table property remembers which. */
public final class DurationUnits {
    public static final String PREFIX = "tidemark.duration-unit.";

    private static final List<String> UNITS =
            List.of("seconds", "milliseconds", "microseconds", "nanoseconds", "months", RowInput.EPOCH_NANOSECONDS);
    private static final Pattern PERIOD_OF_PANDAS = Pattern.compile("period\\[[\\w-]{1,32}]");

    private final Set<String> wideFields;
    private final Map<String, String> properties;
    private final Function<String, Optional<String>> earlier;
    private final Map<String, String> units = new TreeMap<>();
    private final Map<String, String> added = new TreeMap<>();

    /** For a new table. */
    public DurationUnits(Schema schema) {
        this(schema, Map.of(), _ -> Optional.empty());
    }

    /**
     * @param properties the table's
     * @param earlier the unit that the table's files show for a field that has no property
     */
    public DurationUnits(Schema schema, Map<String, String> properties, Function<String, Optional<String>> earlier) {
        this.wideFields = TimesOfDay.possibleFields(schema.columns());
        this.properties = properties;
        this.earlier = earlier;
    }

    public static boolean areRecorded(Map<String, String> properties, Set<String> fields) {
        return fields.stream().allMatch(field -> properties.containsKey(PREFIX + field));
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

    /**
     * Throws {@code invalid} if the table or an earlier file has another unit.
     *
     * @param unitsByField as {@link RowInput#unitsIn} gives them
     */
    public void add(String location, Map<String, String> unitsByField) {
        unitsByField.forEach((field, given) -> {
            String unit = asStored(field, given);
            if (!UNITS.contains(unit) && !PERIOD_OF_PANDAS.matcher(unit).matches()) {
                throw ErrorCode.INVALID.error("Invalid unit '" + unit + "': use " + String.join(", ", UNITS));
            }
            String known = units.computeIfAbsent(field, _ -> settle(field, unit));
            if (!unit.equals(known)) {
                throw ErrorCode.INVALID.error("Cannot use " + location + ": its "
                        + (unit.equals(given) ? "durations" : "times of day")
                        + " in '" + field + "' count " + unit + ", and the durations or times of other files " + known
                        + ". Write it as durations in " + known + ".");
            }
        });
    }

    /** A time of day becomes the duration since midnight, in the one unit that its column's type has for those. */
    private String asStored(String field, String unit) {
        if (!unit.equals(TimesOfDay.IN_UPLOAD)) {
            return unit;
        }
        return wideFields.contains(field) ? TimesOfDay.MICROSECONDS : "milliseconds";
    }

    private String settle(String field, String offered) {
        if (properties.get(PREFIX + field) instanceof String recorded) {
            return recorded;
        }
        String unit = earlier.apply(field).map(shown -> asStored(field, shown)).orElse(offered);
        added.put(PREFIX + field, unit);
        return unit;
    }

    /** The properties that the table must gain. */
    public Map<String, String> added() {
        return added;
    }
}
