package io.tidemark.format.parquet;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.format.parquet.read.Projection;
import io.tidemark.format.schema.Column;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How a file's fields map to its table's columns. A column that the file lacks is null.
 *
 * @param byFieldId match by field id, or else by name
 * @param constants by column id, as text: values that a partitioned table keeps outside its files
 * @param quirk why Iceberg readers would see other values in the file, if they would
 * @param displaced it has no field ids, and a reader that numbers its fields in order would take one for another
 * @param revision of the rules under which the file was taken in. Its index entries follow them, so its reads must too.
 * @param names stand in for the field ids of a file that has none
 * @param unchecked its footer left some values in doubt. Reads check those, and {@link MisreadFiles} looks for their quirks.
 * @param blank the file's columns that have no value, and a type that does not fit. They are read as if they had no type.
 */
public record Binding(
        boolean byFieldId,
        Map<Integer, String> constants,
        @Nullable String quirk,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean displaced,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int revision,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FieldNames names,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unchecked,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> blank) {

    /** Before this one, a time of day was a number in its file's unit, and fewer quirks were known. */
    public static final int REVISION = 1;

    public static final Binding BY_FIELD_ID = new Binding(true, Map.of());
    public static final Binding BY_NAME = new Binding(false, Map.of());

    public Binding {
        // A decoded empty map is an object of its own, and every file has a binding.
        constants = constants.isEmpty() ? Map.of() : constants;
    }

    public Binding(boolean byFieldId, Map<Integer, String> constants) {
        this(byFieldId, constants, null, false, 0, null);
    }

    public Binding(
            boolean byFieldId,
            Map<Integer, String> constants,
            @Nullable String quirk,
            boolean displaced,
            int revision,
            @Nullable FieldNames names) {
        this(byFieldId, constants, quirk, displaced, revision, names, false, null);
    }

    /** As for the files that users name or upload, and never those of another table format. */
    public boolean matchesByName() {
        return !byFieldId && names == null;
    }

    /** Whether it is a Delta table's file with Spark's legacy calendar. No other that has names is taken in unchecked. */
    @JsonIgnore
    public boolean isReadBySpark() {
        return unchecked && byFieldId && names != null;
    }

    /** For a read that must fail on a time which another engine may read otherwise. Its names alone find a file's fields. */
    public Binding checkingTimes() {
        return new Binding(byFieldId && names == null, constants, quirk, displaced, revision, names, true, blank);
    }

    public Binding withNames(@Nullable FieldNames mapped) {
        return new Binding(byFieldId, constants, quirk, displaced, revision, mapped, unchecked, blank);
    }

    public Binding withUnchecked(boolean inDoubt) {
        return new Binding(byFieldId, constants, quirk, displaced, revision, names, inDoubt, blank);
    }

    Binding inspected(@Nullable String foundQuirk, boolean foundDisplaced, boolean leftUnchecked) {
        return new Binding(byFieldId, constants, foundQuirk, foundDisplaced, REVISION, names, leftUnchecked, blank);
    }

    /** A data frame gives a column with no value any type, such as double. */
    public Binding sparingBlanks(FileOutline file, List<Column> columns) {
        List<String> misfits = IntStream.range(0, file.fields().size())
                .filter(position -> !file.filled().get(position))
                .mapToObj(file.fields()::get)
                .filter(field -> columns.stream()
                        .anyMatch(column -> column.name().equalsIgnoreCase(field.name()) && !fits(field, column)))
                .map(FileField::name)
                .toList();
        return misfits.isEmpty()
                ? this
                : new Binding(byFieldId, constants, quirk, displaced, revision, names, unchecked, misfits);
    }

    /** Whether its quirk is the type of a column with no value. */
    public boolean misleadsByNulls() {
        return blank != null || (quirk != null && quirk.endsWith(Quirks.NO_VALUES));
    }

    private static boolean fits(FileField field, Column column) {
        try {
            return new Projection("", List.of(field), BY_NAME.inspected(null, false, false), List.of(column))
                    .unusedFields()
                    .isEmpty();
        } catch (DamagedObjectException misfit) {
            return false;
        }
    }

    /** The file's fields as they are read. A value in a blank one is an error, whatever the footer said. */
    public List<FileField> typesOf(List<FileField> fields) {
        List<String> untyped = blank;
        return untyped == null
                ? fields
                : fields.stream()
                        .map(field -> untyped.contains(field.name()) ? field.withoutType() : field)
                        .toList();
    }
}
