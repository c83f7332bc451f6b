package io.tidemark.format.parquet.footer;

import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A field of a file, with Parquet's several spellings of lists and maps reduced to one.
 *
 * @param definition the level from which it is not null; a list or map has entries from the next level on
 * @param repetition the level of the innermost list or map around it
 * @param firstLeaf its own column, or the first one inside it
 */
public record FileField(
        String name,
        @Nullable Integer id,
        Shape shape,
        boolean required,
        int definition,
        int repetition,
        List<FileField> children,
        Leaf firstLeaf) {
    public enum Shape {
        FLAT,
        LIST,
        MAP,
        STRUCT
    }

    /** As if each stored column in it had Arrow's null type. */
    public FileField withoutType() {
        return new FileField(
                name,
                id,
                shape,
                required,
                definition,
                repetition,
                children.stream().map(FileField::withoutType).toList(),
                firstLeaf.withoutType());
    }

    /** The table type that holds this field. */
    public Type type() {
        List<Column> inner = children.stream()
                .map(child -> new Column(0, child.name(), child.type(), child.required()))
                .toList();
        return switch (shape) {
            case FLAT -> firstLeaf.meaning().type();
            case LIST -> new Type.ListOf(inner.get(0));
            case MAP -> new Type.MapOf(inner.get(0), inner.get(1));
            case STRUCT -> new Type.Struct(inner);
        };
    }
}
