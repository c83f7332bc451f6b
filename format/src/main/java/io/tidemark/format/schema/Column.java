package io.tidemark.format.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column, or a field of a nested type. Ids are Parquet field ids, unique in a table and never reused.
 *
 * @param path for a field that {@link FieldPaths} has made stand by itself, the way to it from the table's column, with both
 * @param olderFiles only a followed table's column has it
 * @param variant it is a followed table's variant, whose {@code string} is {@linkplain Variants its JSON}
 */
public record Column(
        int id,
        String name,
        Type type,
        boolean required,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Step> path,

        @Since(OlderFiles.FEATURE_LEVEL) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
        OlderFiles olderFiles,

        @Since(VARIANT_LEVEL) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean variant) {
    public static final int VARIANT_LEVEL = 6;

    /**
     * How a column is read from the files that were written before its source added or promoted it. It belongs to the column and not
     * to each file's binding, so that such a change leaves the files and the other indexes alone.
     *
     * @param constant as text, the value of a file that lacks the column
     * @param dates a day stands for its midnight
     */
    @Since(OlderFiles.FEATURE_LEVEL)
    public record OlderFiles(@Nullable String constant, boolean dates) {
        public static final int FEATURE_LEVEL = 6;
    }

    /** @param element it leads to each element of a list, and not to a field */
    public record Step(int id, String name, boolean element) {}

    public Column(int id, String name, Type type, boolean required) {
        this(id, name, type, required, null);
    }

    public Column(int id, String name, Type type, boolean required, @Nullable List<Step> path) {
        this(id, name, type, required, path, null);
    }

    public Column(
            int id,
            String name,
            Type type,
            boolean required,
            @Nullable List<Step> path,
            @Nullable OlderFiles olderFiles) {
        this(id, name, type, required, path, olderFiles, false);
    }

    public Column asVariant(boolean is) {
        return new Column(id, name, type, required, path, olderFiles, is);
    }

    /** Whether it is a variant, or has one in it. */
    public boolean holdsVariant() {
        return variant || Types.children(type).stream().anyMatch(Column::holdsVariant);
    }

    public Column with(@Nullable OlderFiles read) {
        return new Column(id, name, type, required, path, read, variant);
    }

    public @Nullable String defaultValue() {
        return olderFiles == null ? null : olderFiles.constant;
    }

    public boolean heldDates() {
        return olderFiles != null && olderFiles.dates;
    }

    /** The id of the table's column that it is or lies in. */
    public int rootId() {
        return path == null ? id : path.get(0).id();
    }

    /** Whether a row has any number of its values. */
    public boolean inList() {
        return path != null && path.stream().anyMatch(Step::element);
    }

    /** As it lies in a file that was written with it as a column. */
    public Column withoutPath() {
        return new Column(id, name, type, required);
    }

    public Column asOptional(Type other) {
        return new Column(id, name, other, false, path, olderFiles, variant);
    }
}
