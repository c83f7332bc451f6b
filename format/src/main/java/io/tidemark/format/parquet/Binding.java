package io.tidemark.format.parquet;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Since;
import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.format.parquet.read.Projection;
import io.tidemark.format.schema.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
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
 * @param otherNumbers it has integers where the table has doubles, or the other way round, and each value fits exactly
 */
public record Binding(
        boolean byFieldId,
        Map<Integer, String> constants,
        @Nullable String quirk,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean displaced,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int revision,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FieldNames names,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unchecked,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> blank,

        @Since(Binding.LEVEL_OF_FITTING_BY_VALUES) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean otherNumbers) {

    /** Earlier releases neither convert such numbers nor look for values in a column that is called blank. */
    static final int LEVEL_OF_FITTING_BY_VALUES = 6;

    /** Before this one, a time of day was a number in its file's unit, and fewer quirks were known. */
    public static final int REVISION = 1;

    /** The quirk of a file that has no other. It misleads Arrow, which filters by the uncut times, and Trino, which rounds them. */
    public static final String CUT_TIMES = "it has INT96 times with nanoseconds";

    /** The quirk of any file during one read, and never stored. */
    private static final String ROUNDED_TIMES = "its reader would round nanoseconds";

    /** Likewise. */
    private static final String WHOLE_TIMES = "its reader keeps nanoseconds";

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
        this(byFieldId, constants, quirk, displaced, revision, names, false, null, false);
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
        return new Binding(
                byFieldId && names == null,
                constants,
                ROUNDED_TIMES,
                displaced,
                revision,
                names,
                true,
                blank,
                otherNumbers);
    }

    /** Whether it comes from {@link #checkingTimes}. */
    public boolean refusesNanoseconds() {
        return ROUNDED_TIMES.equals(quirk);
    }

    /** For a rewrite, whose timestamps must keep the nanoseconds that the table's reads cut. */
    public Binding keepingTimes() {
        return new Binding(
                byFieldId, constants, WHOLE_TIMES, displaced, revision, names, unchecked, blank, otherNumbers);
    }

    /** Whether it comes from {@link #keepingTimes}. */
    public boolean keepsNanoseconds() {
        return WHOLE_TIMES.equals(quirk);
    }

    public Binding withNames(@Nullable FieldNames mapped) {
        return new Binding(byFieldId, constants, quirk, displaced, revision, mapped, unchecked, blank, otherNumbers);
    }

    public Binding withUnchecked(boolean inDoubt) {
        return new Binding(byFieldId, constants, quirk, displaced, revision, names, inDoubt, blank, otherNumbers);
    }

    Binding inspected(@Nullable String foundQuirk, boolean foundDisplaced, boolean leftUnchecked) {
        return new Binding(
                byFieldId, constants, foundQuirk, foundDisplaced, REVISION, names, leftUnchecked, blank, otherNumbers);
    }

    /**
     * A data frame gives a column with no value any type, and makes integers double if one is missing. This only proposes how
     * such columns may fit, and the file's inspection holds their values to it.
     *
     * @param level the table's, if the file is to be read in place
     */
    public Binding fittedTo(FileOutline file, List<Column> columns, int level) {
        List<String> untyped = new ArrayList<>();
        boolean converts = false;
        for (int position = 0; position < file.fields().size(); position++) {
            FileField field = file.fields().get(position);
            boolean filled = file.filled().get(position);
            Column column = columns.stream()
                    .filter(named -> named.name().equalsIgnoreCase(field.name()))
                    .findFirst()
                    .orElse(null);
            if (column == null || fits(field, column) || (filled && level < LEVEL_OF_FITTING_BY_VALUES)) {
                continue;
            }
            if (filled && BY_NAME.fitted(null, true).reads(field, column)) {
                converts = true;
            } else if (!filled || fits(field.withoutType(), column)) {
                untyped.add(field.name());
            }
        }
        return untyped.isEmpty() && !converts ? this : fitted(untyped.isEmpty() ? null : untyped, converts);
    }

    Binding keepingBlank(Predicate<String> isEmpty) {
        if (blank == null) {
            return this;
        }
        List<String> empty = blank.stream().filter(isEmpty).toList();
        return fitted(empty.isEmpty() ? null : empty, otherNumbers);
    }

    private Binding fitted(@Nullable List<String> untyped, boolean converts) {
        return new Binding(byFieldId, constants, quirk, displaced, revision, names, unchecked, untyped, converts);
    }

    /** Whether its quirk is the type that a data frame gives a column with missing values. */
    @JsonIgnore
    public boolean isMistyped() {
        return blank != null || otherNumbers || (quirk != null && quirk.endsWith(Quirks.NO_VALUES));
    }

    /** By their types alone. */
    public static boolean fits(FileField field, Column column) {
        return BY_NAME.reads(field, column);
    }

    private boolean reads(FileField field, Column column) {
        try {
            return new Projection("", List.of(field), inspected(null, false, false), List.of(column))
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
