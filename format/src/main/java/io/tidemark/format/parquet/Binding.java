package io.tidemark.format.parquet;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a file's fields map to its table's columns. A column that the file lacks is null.
 *
 * @param byFieldId match by field id, or else by name
 * @param constants by column id, as text: values that a partitioned table keeps outside its files
 * @param quirk why Iceberg readers would see other values in the file, if they would
 */
public record Binding(
        boolean byFieldId,
        Map<Integer, String> constants,
        @Nullable String quirk) {
    public static final Binding BY_FIELD_ID = new Binding(true, Map.of());
    public static final Binding BY_NAME = new Binding(false, Map.of());

    public Binding {
        // A decoded empty map is an object of its own, and every file has a binding.
        constants = constants.isEmpty() ? Map.of() : constants;
    }

    public Binding(boolean byFieldId, Map<Integer, String> constants) {
        this(byFieldId, constants, null);
    }
}
