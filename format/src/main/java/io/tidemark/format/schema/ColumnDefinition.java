package io.tidemark.format.schema;

/** A column as a user states it, with its type as text. */
public record ColumnDefinition(String name, String type, boolean required) {
    public static ColumnDefinition of(Column column) {
        return new ColumnDefinition(column.name(), Types.name(column.type()), column.required());
    }
}
