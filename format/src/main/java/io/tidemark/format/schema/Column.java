package io.tidemark.format.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column, or a field of a nested type. Ids are Parquet field ids, unique in a table and never reused.
 *
 * @param path for a field that {@link FieldPaths} has made stand by itself, the way to it from the table's column, with both
 */
public record Column(
        int id,
        String name,
        Type type,
        boolean required,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Step> path) {
    /** @param element it leads to each element of a list, and not to a field */
    public record Step(int id, String name, boolean element) {}

    public Column(int id, String name, Type type, boolean required) {
        this(id, name, type, required, null);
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
        return new Column(id, name, other, false, path);
    }
}
