package io.tidemark.format.parquet;

import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.format.parquet.footer.Meaning.Kind;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Finds times of day. A field is named by its path in lower case, with the parts of a list or map numbered. */
public final class TimesOfDay {
    public static final String MICROSECONDS = "microseconds";

    /** Stands in for the unit where an upload's times of day are announced beside its durations. */
    public static final String IN_UPLOAD = "time of day";

    private static final Map<Kind, String> UNITS =
            Map.of(Kind.TIME_MILLIS, "milliseconds", Kind.TIME_MICROS, MICROSECONDS, Kind.TIME_NANOS, "nanoseconds");

    private TimesOfDay() {}

    /** By field, the unit that the file stores. A column of only nulls has none. */
    public static Map<String, String> unitsIn(FileOutline file) {
        Map<String, String> units = unitsOf(file.fields());
        units.keySet().removeIf(field -> !file.mayHoldValuesOf(field));
        return units;
    }

    static Map<String, String> unitsOf(List<FileField> fields) {
        Map<String, String> units = new TreeMap<>();
        fields.forEach(field -> collect(field, lower(field.name()), units));
        return units;
    }

    /** The fields that are wide enough for times of more than one unit. */
    public static Set<String> possibleFields(List<Column> columns) {
        Set<String> fields = new HashSet<>();
        columns.forEach(column -> collect(column.type(), lower(column.name()), fields));
        return fields;
    }

    private static void collect(FileField field, String path, Map<String, String> units) {
        String unit = UNITS.get(field.firstLeaf().meaning().kind());
        if (field.shape() == FileField.Shape.FLAT && unit != null) {
            units.put(path, unit);
        }
        for (int i = 0; i < field.children().size(); i++) {
            FileField child = field.children().get(i);
            collect(child, path + "." + (field.shape() == FileField.Shape.STRUCT ? lower(child.name()) : i), units);
        }
    }

    private static void collect(Type type, String path, Set<String> fields) {
        if (type == Type.Primitive.LONG || type instanceof Type.Decimal) {
            fields.add(path);
        }
        List<Column> children = type.nested() ? Types.children(type) : List.of();
        for (int i = 0; i < children.size(); i++) {
            Column child = children.get(i);
            collect(child.type(), path + "." + (type instanceof Type.Struct ? lower(child.name()) : i), fields);
        }
    }

    private static String lower(String name) {
        return name.toLowerCase(Locale.ROOT);
    }
}
